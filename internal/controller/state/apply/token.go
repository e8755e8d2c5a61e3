package apply

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// firstOperator is the name of the token with which a cluster starts.
const firstOperator = "first-operator"

// Authorise returns the command's actor, if it may issue that kind of command.
// Handlers check that a tenant's token touches only its own tenant.
func Authorise(s *store.View, c *Command, now model.Time) (*model.Token, *model.Error) {
	kinds := model.CountTrue(c.Change != nil, c.CreateToken != nil, c.RevokeToken != nil, c.EnrolHost != nil, c.PutController != nil,
		c.RemoveController != nil, c.CreateTenant != nil, c.SetQuotas != nil, c.LabelTenant != nil, c.DefaultQuotas != nil, c.DeleteTenant != nil, c.CordonHost != nil,
		c.UpdateHost != nil, c.UpdateController != nil, c.DeleteDisk != nil, c.SetRepository != nil, c.DefaultLimits != nil, c.CreateSnapshot != nil, c.DeleteSnapshot != nil,
		c.DrainHost != nil, c.RevokeHost != nil, c.DeclareHostOff != nil, c.RemoveHost != nil, c.AddPool != nil, c.RemovePool != nil,
		c.DecideNetwork != nil, c.SetNetwork != nil, c.DefaultBlocks != nil, c.OpenConsole != nil, c.CutPowerOnDisk != 0, c.AcceptDisk != 0,
		c.AddImage != nil, c.RemoveImage != nil, c.SetAPICertificate != nil, c.StartClock != 0, c.Settle != nil, c.RootToken != nil, c.SessionStep != nil, c.Resume != nil, c.SignIn != nil)
	if kinds != 1 {
		return nil, model.Refuse(model.CodeInvalid, "", "a command must ask for one thing, and this asks for %d", kinds)
	}
	if c.Actor == 0 && (c.PutController != nil || c.RemoveController != nil || c.RootToken != nil) {
		return nil, nil
	}
	t := s.Token(c.Actor)
	if t != nil && t.Expires != 0 && s.CheckClock() != nil {
		return nil, s.CheckClock()
	}
	if t == nil || t.Expired(now) || t.Suspended {
		return nil, model.Refuse(model.CodeUnauthenticated, "", "the token is unknown, revoked or expired; ask for a new one")
	}
	// A suspended tenant can still shut out a token that has leaked, and sign in to read.
	if err := s.CheckNotSuspended(t); err != nil && c.Settle == nil && c.RevokeToken == nil && c.SessionStep == nil && c.SignIn == nil {
		return t, err
	}
	switch {
	case c.RootToken != nil:
		return nil, model.Refuse(model.CodeForbidden, "", "only root on a controller can do this")
	case (c.SignIn != nil) != (t.SignIn != nil):
		return nil, model.Refuse(model.CodeForbidden, "", "only a sign-in rule signs anybody in, and it does nothing else")
	case c.SignIn != nil:
		return t, nil
	case t.Role == model.RoleOperator, c.Settle != nil,
		t.Role == model.RoleTenant && (c.Change != nil || c.OpenConsole != nil || c.CreateToken != nil || c.RevokeToken != nil),
		t.Role == model.RoleTenant && (c.CreateSnapshot != nil || c.DeleteSnapshot != nil || c.DeleteDisk != nil && c.DeleteDisk.Tenant != 0 || c.SessionStep != nil),
		t.Role == model.RoleJoinHost && c.EnrolHost != nil,
		t.Role == model.RoleJoinController && c.PutController != nil:
		return t, permits(t, c)
	}
	return nil, model.Refuse(model.CodeForbidden, "", "a %s token cannot do this; use an operator's", t.Role)
}

func (w *write) createToken(c *CreateToken) *model.Error {
	name, err := model.CleanText("name", c.Name, model.MaxNameLength)
	expires := c.Expires
	if c.Life != 0 {
		expires = w.at + model.Time(c.Life.Milliseconds())
		if !c.ExactLife {
			expires = w.actor.Caps(expires)
		}
	}
	switch {
	case err != nil:
		return err
	case c.Role != model.RoleOperator && c.Role != model.RoleTenant && !c.Role.Joins():
		return model.Refuse(model.CodeInvalid, "role", "the role must be %s, %s, %s or %s", model.RoleOperator, model.RoleTenant, model.RoleJoinHost, model.RoleJoinController)
	case c.Role != model.RoleTenant && w.actor.Role != model.RoleOperator:
		return model.Refuse(model.CodeForbidden, "role", "only an operator can create a token of role %s", c.Role)
	case (c.Role == model.RoleTenant) != (c.Tenant != id.Fleet):
		return model.Refuse(model.CodeInvalid, "tenant", "a token of role %s needs a tenant, and no other can have one", model.RoleTenant)
	case c.Role == model.RoleTenant && (w.TenantEntry(c.Tenant) == nil || !w.actor.Reaches(c.Tenant)):
		return change.NoTenant(c.Tenant)
	case c.Role == model.RoleTenant && w.TenantEntry(c.Tenant).IsBeingDeleted():
		return change.BeingDeleted(w.TenantEntry(c.Tenant).Name)
	case c.Independent && (c.Role != model.RoleTenant || w.actor.Role != model.RoleOperator):
		return model.Refuse(model.CodeForbidden, "independent", "only an operator can make a token that does not descend from its maker, and only for a tenant")
	case expires != 0 && w.CheckClock() != nil:
		return w.CheckClock()
	case c.ExactLife && !c.Independent && w.actor.Caps(expires) != expires:
		return w.actor.CannotMakeLonger(c.Role, w.Calendar())
	case expires != 0 && expires <= w.at:
		return model.Refuse(model.CodeInvalid, "expires", "the token would have expired already")
	case c.Role.Joins() && expires == 0:
		return model.Refuse(model.CodeInvalid, "expires", "a join token must expire")
	case c.Uses < 0 || c.Role.Joins() != (c.Uses > 0):
		return model.Refuse(model.CodeInvalid, "uses", "a join token needs at least one use, and no other token counts uses")
	}

	if err := cmp.Or(w.checkScope(c), w.checkSignInRule(c, name), w.checkRoomForToken(c.Tenant, c.Hash)); err != nil {
		return err
	}
	t := w.mintToken(model.Token{Name: name, Role: c.Role, Tenant: c.Tenant, Hash: c.Hash, Expires: expires, Uses: c.Uses, Maker: c.Parent, Parent: c.Parent, Scope: c.Scope, Independent: c.Independent, SignIn: c.SignIn})
	what := "create " + t.String()
	if t.Independent {
		what += ", which does not descend from its maker"
	}
	w.record(t.Tenant, what)
	return nil
}

func (w *write) checkRoomForToken(owner id.Tenant, hash [32]byte) *model.Error {
	if err := w.CheckNewSecret(owner, hash); err != nil {
		return err
	}
	limit := model.MaxTokens
	if owner == id.Fleet {
		limit = model.MaxFleetTokens
	}
	if working := slices.DeleteFunc(w.TokensOwnedBy(owner), func(t *model.Token) bool { return t.Expired(w.at) }); len(working) >= limit {
		return model.Refuse(model.CodeQuota, "", "there are %d tokens already, which is the limit; revoke one first", limit)
	}
	return nil
}

// RootToken makes an operator's token for root on a controller, who needs no token to ask for it.
type RootToken struct {
	Name string   `cbor:"1,keyasint,omitempty"`
	Hash [32]byte `cbor:"2,keyasint"`
	// Controller is the name of the machine, for the trail.
	Controller string `cbor:"3,keyasint"`
}

// createRootToken ignores the limit on tokens, since root may have no other way to revoke one.
func (w *write) createRootToken(c *RootToken) *model.Error {
	name, err := model.CleanText("name", c.Name, model.MaxNameLength)
	if err != nil {
		return err
	}
	t := w.TokenWithHash(c.Hash)
	switch {
	case t == nil:
		t = w.mintToken(model.Token{Name: name, Role: model.RoleOperator, Hash: c.Hash})
		w.record(id.Fleet, fmt.Sprintf("create %s for root on controller %s", t, model.Shown(c.Controller)))
	case t.Role != model.RoleOperator || t.Parent != 0 || t.SignIn != nil || t.Name != name: // else this is a retry
		return model.Refuse(model.CodeConflict, "", "a token with that secret exists")
	}
	w.result.Token = t.ID
	return nil
}

func (w *write) mintToken(t model.Token) *model.Token {
	t.ID = change.Issue(w.View, &w.Settings().Issued.Tokens, id.APITokenBits, func(t model.TokenID) bool { return w.Token(t) != nil })
	t.Created = w.at
	w.StoreToken(&t)
	w.result.Token = t.ID
	return &t
}

// spendJoinToken takes one use from the actor, if that is a join token. It must be a handler's last check.
func (w *write) spendJoinToken() *model.Error {
	if w.actor == nil || !w.actor.Role.Joins() {
		return nil
	}
	if w.actor.Uses == 0 {
		return model.Refuse(model.CodeUnauthenticated, "", "the join token is used up; ask for a new one")
	}
	spent := *w.actor
	spent.Uses--
	w.StoreToken(&spent)
	return nil
}
