package state

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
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
	// Parent made it, or made the revoked token that did. Releases before 0.3.0 did not record one.
	Parent TokenID `cbor:"9,keyasint,omitempty"`
	Scope  `cbor:"10,keyasint,omitzero"`
}

// HashToken returns what is stored of a secret. Secrets are long and random,
// so a fast hash is enough.
func HashToken(secret string) [32]byte { return sha256.Sum256([]byte(secret)) }

// Authenticate returns the token whose secret has the hash, or nil if there is
// none or it has expired. A join token with no uses left still authenticates,
// so that its holder can repeat an enrolment whose answer was lost.
func (s *fleet) Authenticate(hash [32]byte, now Time) *Token {
	if t := s.tokenHashes.Get(hash); t != nil && !t.expired(now) {
		return t
	}
	return nil
}

func (t *Token) expired(now Time) bool { return t.Expires != 0 && now >= t.Expires }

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
func (s *fleet) authorise(c *Command) (*Token, *Error) {
	kinds := set(c.Change != nil, c.CreateToken != nil, c.RevokeToken != nil, c.EnrolHost != nil, c.PutController != nil,
		c.RemoveController != nil, c.CreateTenant != nil, c.SetQuotas != nil, c.DeleteTenant != nil, c.CordonHost != nil,
		c.DrainHost != nil, c.RevokeHost != nil, c.DeclareHostOff != nil, c.RemoveHost != nil, c.AddPool != nil, c.RemovePool != nil,
		c.AddImage != nil, c.RemoveImage != nil, c.Settle != nil)
	if kinds != 1 {
		return nil, refuse(CodeInvalid, "", "a command must ask for one thing, and this asks for %d", kinds)
	}
	if c.Actor == 0 && (c.PutController != nil || c.RemoveController != nil) {
		return nil, nil
	}
	t := s.Token(c.Actor)
	if t == nil || t.expired(c.At) {
		return nil, refuse(CodeUnauthenticated, "", "the token is unknown, revoked or expired; ask for a new one")
	}
	switch {
	case t.Role == RoleOperator, c.Settle != nil,
		t.Role == RoleTenant && (c.Change != nil || c.CreateToken != nil || c.RevokeToken != nil),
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
	if c.Life != 0 && w.holds(revision.LoggedExpiry) {
		expires = w.actor.Caps(w.at + Time(c.Life.Milliseconds()))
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
	case expires != 0 && expires <= w.at:
		return refuse(CodeInvalid, "expires", "the token would have expired already")
	case c.Role.Joins() && expires == 0:
		return refuse(CodeInvalid, "expires", "a join token must expire")
	case c.Uses < 0 || c.Role.Joins() != (c.Uses > 0):
		return refuse(CodeInvalid, "uses", "a join token needs at least one use, and no other token counts uses")
	case w.tokenHashes.Get(c.Hash) != nil:
		return refuse(CodeConflict, "", "a token with that secret exists")
	case slices.Contains(w.retired.Get(c.Tenant), markOf(c.Hash)):
		return refuse(CodeConflict, "", "a revoked token had that secret; make a new one")
	}

	if err := w.checkScope(c); err != nil {
		return err
	}
	held, limit := w.tokensOwnedBy(c.Tenant), MaxTokens
	if c.Tenant == id.Fleet {
		limit = MaxFleetTokens
	}
	expired := slices.DeleteFunc(slices.Clone(held), func(t *Token) bool { return !t.expired(w.at) })
	if len(held)-len(expired) >= limit {
		return refuse(CodeQuota, "", "there are %d tokens already, which is the limit; revoke one first", limit)
	}
	if !w.holds(revision.LoggedExpiry) { // since then, one command's time deletes nothing: see expireTokens
		for _, t := range expired {
			w.dropToken(t)
		}
	}
	t := w.mintToken(Token{Name: name, Role: c.Role, Tenant: c.Tenant, Hash: c.Hash, Expires: expires, Uses: c.Uses, Parent: c.Parent, Scope: c.Scope})
	w.record(t.Tenant, "create "+t.String())
	return nil
}

// ExpiringTokens lists the tokens that have an end, in no order.
func (s *fleet) ExpiringTokens() []*Token {
	return slices.Collect(s.expiring.Values())
}

// expireTokens deletes tokens whose time the leader has seen run out, and their descendants, which cannot outlive them.
func (w *write) expireTokens(ended []TokenID) {
	children := byParent(byKey(&w.expiring))
	var gone []*Token
	for queue := slices.Clone(ended); len(queue) > 0; queue = queue[1:] {
		if t := w.expiring.Get(queue[0]); t != nil {
			w.dropToken(t)
			gone = append(gone, t)
			for _, child := range children[t.ID] {
				queue = append(queue, child.ID)
			}
		}
	}
	w.recordTokens("delete the expired ", gone)
}

// recordTokens names each token in its owner's trail.
func (w *write) recordTokens(what string, tokens []*Token) {
	names := map[id.Tenant][]string{}
	for _, t := range tokens {
		names[t.Tenant] = append(names[t.Tenant], t.String())
	}
	for _, t := range tokens {
		if some := names[t.Tenant]; some != nil {
			w.record(t.Tenant, what+strings.Join(some, ", "))
			delete(names, t.Tenant)
		}
	}
}

func (w *write) mintToken(t Token) *Token {
	t.ID = issue(w.State, &w.issued.Tokens, tokenBits, func(t TokenID) bool { return w.Token(t) != nil })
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
