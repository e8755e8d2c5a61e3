package state

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Role says what a token may do.
type Role string

// The roles of tokens.
const (
	RoleOperator       Role = "operator"
	RoleTenant         Role = "tenant"
	RoleJoinHost       Role = "join-host"
	RoleJoinController Role = "join-controller"
)

// firstOperator is the name of the token with which a cluster starts.
const firstOperator = "first-operator"

// Joins reports whether the role is that of a join token.
func (r Role) Joins() bool { return r == RoleJoinHost || r == RoleJoinController }

// Token is a credential. Only the hash of its secret is kept.
type Token struct {
	ID      TokenID   `cbor:"1,keyasint"`
	Name    string    `cbor:"2,keyasint,omitempty"`
	Role    Role      `cbor:"3,keyasint"`
	Tenant  id.Tenant `cbor:"4,keyasint,omitempty"` // id.Fleet unless Role is RoleTenant
	Hash    [32]byte  `cbor:"5,keyasint"`
	Created Time      `cbor:"6,keyasint"`
	Expires Time      `cbor:"7,keyasint,omitempty"`
	Uses    int       `cbor:"8,keyasint,omitempty"` // left, for a join token
	// Maker made it, and may be gone. It is zero if no token did, or a release before 0.6 may have forgotten which.
	Maker TokenID `cbor:"1181,keyasint,omitempty"`
	// Parent made it, or made the revoked or expired token that did. Releases before 0.3.0 did not record one.
	Parent TokenID `cbor:"9,keyasint,omitempty"`
	Scope  `cbor:"10,keyasint,omitzero"`
	// Independent says that it does not descend from Parent: it may outlive that token, and is not revoked with it.
	Independent bool `cbor:"11,keyasint,omitempty"`
	// Suspended says that it may have been revoked, and does nothing until the operator resumes it.
	Suspended bool `cbor:"12,keyasint,omitempty"`
	// MakerUnknown says that an old release recorded no Parent, and that the operator has yet to keep the token.
	MakerUnknown bool `cbor:"13,keyasint,omitempty"`
	// Sessions are in the order in which their links were made.
	Sessions []Session `cbor:"480,keyasint,omitempty"`
}

// HashToken returns what is stored of a secret. Secrets are long and random,
// so a fast hash is enough.
func HashToken(secret string) [32]byte { return sha256.Sum256([]byte(secret)) }

// Authenticate returns the token whose secret has the hash, or nil if there is
// none, or it has expired or is suspended. A join token with no uses left still authenticates,
// so that its holder can repeat an enrolment whose answer was lost.
func (s *fleet) Authenticate(hash [32]byte, now Time) *Token {
	if t := s.tokenHashes.Get(hash); t != nil && !t.Expired(now) && !t.Suspended && t.answersTo(hash, now) {
		return t
	}
	return nil
}

// TokenWithHash returns the token whose secret has the hash, whether or not it works.
func (s *fleet) TokenWithHash(hash [32]byte) *Token { return s.tokenHashes.Get(hash) }

// Expired reports whether the token's life is over at a time.
func (t *Token) Expired(now Time) bool { return t.Expires != 0 && now >= t.Expires }

// Caps returns the end of a token that t makes. Otherwise one lent for an hour could be traded for one that never ends.
func (t *Token) Caps(wanted Time) Time {
	if t.Expires != 0 && (wanted == 0 || wanted > t.Expires) {
		return t.Expires
	}
	return wanted
}

func (t *Token) String() string {
	if t.Name == "" {
		return fmt.Sprintf("%s token %s", t.Role, t.ID)
	}
	return fmt.Sprintf("%s token %s (%s)", t.Role, t.ID, t.Name)
}

// authorise returns the command's actor, if it may issue that kind of command.
// Handlers check that a tenant's token touches only its own tenant.
func (s *State) authorise(c *Command, now Time) (*Token, *Error) {
	kinds := set(c.Change != nil, c.CreateToken != nil, c.RevokeToken != nil, c.EnrolHost != nil, c.PutController != nil,
		c.RemoveController != nil, c.CreateTenant != nil, c.SetQuotas != nil, c.DeleteTenant != nil, c.CordonHost != nil,
		c.UpdateHost != nil, c.UpdateController != nil, c.DeleteDisk != nil, c.SetRepository != nil, c.DefaultLimits != nil, c.CreateSnapshot != nil, c.DeleteSnapshot != nil,
		c.DrainHost != nil, c.RevokeHost != nil, c.DeclareHostOff != nil, c.RemoveHost != nil, c.AddPool != nil, c.RemovePool != nil,
		c.DecideNetwork != nil, c.SetNetwork != nil, c.DefaultBlocks != nil, c.OpenConsole != nil, c.CutPowerOnDisk != 0, c.AcceptDisk != 0,
		c.AddImage != nil, c.RemoveImage != nil, c.SetAPICertificate != nil, c.StartClock != 0, c.Settle != nil, c.RootToken != nil, c.SessionStep != nil, c.Resume != nil)
	if kinds != 1 {
		return nil, refuse(CodeInvalid, "", "a command must ask for one thing, and this asks for %d", kinds)
	}
	if c.Actor == 0 && (c.PutController != nil || c.RemoveController != nil || c.RootToken != nil) {
		return nil, nil
	}
	t := s.Token(c.Actor)
	if t != nil && t.Expires != 0 && s.checkClock() != nil {
		return nil, s.checkClock()
	}
	if t == nil || t.Expired(now) || t.Suspended {
		return nil, refuse(CodeUnauthenticated, "", "the token is unknown, revoked or expired; ask for a new one")
	}
	// A suspended tenant can still shut out a token that has leaked, and sign in to read.
	if err := s.CheckNotSuspended(t); err != nil && c.Settle == nil && c.RevokeToken == nil && c.SessionStep == nil {
		return t, err
	}
	switch {
	case c.RootToken != nil:
		return nil, refuse(CodeForbidden, "", "only root on a controller can do this")
	case t.Role == RoleOperator, c.Settle != nil,
		t.Role == RoleTenant && (c.Change != nil || c.OpenConsole != nil || c.CreateToken != nil || c.RevokeToken != nil),
		t.Role == RoleTenant && (c.CreateSnapshot != nil || c.DeleteSnapshot != nil || c.DeleteDisk != nil && c.DeleteDisk.Tenant != 0 || c.SessionStep != nil),
		t.Role == RoleJoinHost && c.EnrolHost != nil,
		t.Role == RoleJoinController && c.PutController != nil:
		return t, t.permits(c)
	}
	return nil, refuse(CodeForbidden, "", "a %s token cannot do this; use an operator's", t.Role)
}

func (t *Token) reaches(tenant id.Tenant) bool {
	return t.Role == RoleOperator || (t.Role == RoleTenant && t.Tenant == tenant)
}

func (w *write) createToken(c *CreateToken) *Error {
	name, err := cleanText("name", c.Name, MaxNameLength)
	expires := c.Expires
	if c.Life != 0 {
		expires = w.at + Time(c.Life.Milliseconds())
		if !c.ExactLife {
			expires = w.actor.Caps(expires)
		}
	}
	switch {
	case err != nil:
		return err
	case c.Role != RoleOperator && c.Role != RoleTenant && !c.Role.Joins():
		return refuse(CodeInvalid, "role", "the role must be %s, %s, %s or %s", RoleOperator, RoleTenant, RoleJoinHost, RoleJoinController)
	case c.Role != RoleTenant && w.actor.Role != RoleOperator:
		return refuse(CodeForbidden, "role", "only an operator can create a token of role %s", c.Role)
	case (c.Role == RoleTenant) != (c.Tenant != id.Fleet):
		return refuse(CodeInvalid, "tenant", "a token of role %s needs a tenant, and no other can have one", RoleTenant)
	case c.Role == RoleTenant && (w.tenants.Get(c.Tenant) == nil || !w.actor.reaches(c.Tenant)):
		return noTenant(c.Tenant)
	case c.Role == RoleTenant && w.tenants.Get(c.Tenant).isBeingDeleted():
		return beingDeleted(w.tenants.Get(c.Tenant).Name)
	case c.Independent && (c.Role != RoleTenant || w.actor.Role != RoleOperator):
		return refuse(CodeForbidden, "independent", "only an operator can make a token that does not descend from its maker, and only for a tenant")
	case expires != 0 && w.checkClock() != nil:
		return w.checkClock()
	case c.ExactLife && !c.Independent && w.actor.Caps(expires) != expires:
		return w.actor.cannotMakeLonger(c.Role, w.Calendar())
	case expires != 0 && expires <= w.at:
		return refuse(CodeInvalid, "expires", "the token would have expired already")
	case c.Role.Joins() && expires == 0:
		return refuse(CodeInvalid, "expires", "a join token must expire")
	case c.Uses < 0 || c.Role.Joins() != (c.Uses > 0):
		return refuse(CodeInvalid, "uses", "a join token needs at least one use, and no other token counts uses")
	}

	if err := w.checkNewSecret(c.Tenant, c.Hash); err != nil {
		return err
	}
	if err := w.checkScope(c); err != nil {
		return err
	}
	held, limit := w.tokensOwnedBy(c.Tenant), MaxTokens
	if c.Tenant == id.Fleet {
		limit = MaxFleetTokens
	}
	expired := slices.DeleteFunc(slices.Clone(held), func(t *Token) bool { return !t.Expired(w.at) })
	if len(held)-len(expired) >= limit {
		return refuse(CodeQuota, "", "there are %d tokens already, which is the limit; revoke one first", limit)
	}
	t := w.mintToken(Token{Name: name, Role: c.Role, Tenant: c.Tenant, Hash: c.Hash, Expires: expires, Uses: c.Uses, Maker: c.Parent, Parent: c.Parent, Scope: c.Scope, Independent: c.Independent})
	what := "create " + t.String()
	if t.Independent {
		what += ", which does not descend from its maker"
	}
	w.record(t.Tenant, what)
	return nil
}

func (s *fleet) checkNewSecret(owner id.Tenant, hash [32]byte) *Error {
	switch {
	case s.tokenHashes.Get(hash) != nil:
		return refuse(CodeConflict, "", "a token with that secret exists")
	case slices.Contains(s.retired.Get(owner), markOf(hash)):
		return refuse(CodeConflict, "", "a revoked token had that secret; make a new one")
	}
	return nil
}

func (t *Token) cannotMakeLonger(role Role, cal Calendar) *Error {
	remedy := "ask for a shorter life, or for none to get one that ends with it"
	if t.Role == RoleOperator && role == RoleTenant {
		remedy = "ask for a shorter life, or for an independent token"
	}
	return refuse(CodeForbidden, "ttl_seconds", "the token that you are using expires at %s, and those that descend from it cannot last longer; %s", cal.Until(t.Expires), remedy)
}

// RootToken makes an operator's token for root on a controller, who needs no token to ask for it.
type RootToken struct {
	Name string   `cbor:"1,keyasint,omitempty"`
	Hash [32]byte `cbor:"2,keyasint"`
	// Controller is the name of the machine, for the trail.
	Controller string `cbor:"3,keyasint"`
}

// createRootToken ignores the limit on tokens, since root may have no other way to revoke one.
func (w *write) createRootToken(c *RootToken) *Error {
	name, err := cleanText("name", c.Name, MaxNameLength)
	if err != nil {
		return err
	}
	t := w.tokenHashes.Get(c.Hash)
	switch {
	case t == nil:
		t = w.mintToken(Token{Name: name, Role: RoleOperator, Hash: c.Hash})
		w.record(id.Fleet, fmt.Sprintf("create %s for root on controller %s", t, shown(c.Controller)))
	case t.Role != RoleOperator || t.Parent != 0 || t.Name != name: // else this is a retry
		return refuse(CodeConflict, "", "a token with that secret exists")
	}
	w.result.Token = t.ID
	return nil
}

func (w *write) mintToken(t Token) *Token {
	t.ID = issue(w.State, &w.issued.Tokens, id.APITokenBits, func(t TokenID) bool { return w.Token(t) != nil })
	t.Created = w.at
	w.storeToken(&t)
	w.result.Token = t.ID
	return &t
}

// spendJoinToken takes one use from the actor, if that is a join token. It must be a handler's last check.
func (w *write) spendJoinToken() *Error {
	if w.actor == nil || !w.actor.Role.Joins() {
		return nil
	}
	if w.actor.Uses == 0 {
		return refuse(CodeUnauthenticated, "", "the join token is used up; ask for a new one")
	}
	spent := *w.actor
	spent.Uses--
	w.storeToken(&spent)
	return nil
}

func (s *fleet) tokensOwnedBy(t id.Tenant) []*Token {
	tokens := s.tokensOf.Get(t)
	return tokens.Values()
}
