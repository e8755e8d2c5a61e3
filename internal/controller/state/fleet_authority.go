package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// Scope narrows what a token's role lets it change. It can read all that the role can.
type Scope struct {
	ReadOnly bool `cbor:"1,keyasint,omitempty"`
	// Groups, if any, are the only ones whose rules it may edit. It may also handle the VMs that are in those alone.
	Groups []id.Group `cbor:"2,keyasint,omitempty"`
}

// Limited reports whether the scope takes anything away.
func (s Scope) Limited() bool { return s.ReadOnly || len(s.Groups) > 0 }

// Handles reports whether a VM is within the scope's groups.
func (s Scope) Handles(v *VM) bool {
	outside := func(g id.Group) bool { return !slices.Contains(s.Groups, g) }
	return len(s.Groups) == 0 || v == nil || len(v.Groups) > 0 && !slices.ContainsFunc(v.Groups, outside)
}

// permits judges a command by its kind. Any token may revoke itself.
func (t *Token) permits(c *Command) *Error {
	switch {
	case !t.Limited(), c.Settle != nil, c.RevokeToken != nil && c.RevokeToken.Token == t.ID:
		return nil
	case t.ReadOnly:
		return refuse(CodeForbidden, "", "this token is read-only; use one that may write")
	case c.Change == nil:
		return refuse(CodeForbidden, "", "this token is limited to some groups, and can only edit those and their VMs")
	}
	for i := range c.Change.Edits {
		e := &c.Change.Edits[i]
		if set(e.UpdateGroup != nil, e.AddRule != nil, e.RemoveRule != nil, e.SetRules != nil, e.PutRuleSet != nil, e.DeleteRuleSet != nil,
			e.AddMember != nil, e.RemoveMember != nil,
			e.CreateVM != nil, e.UpdateVM != nil, e.StartVM != nil, e.StopVM != nil, e.RebootVM != nil, e.DeleteVM != nil) == 0 {
			return &Error{Code: CodeForbidden, Edit: i + 1, Message: "this token is limited to some groups, and can only edit their rules and their VMs"}
		}
	}
	return nil
}

// covers judges a change by its effect. A VM that is also in another group is out of reach,
// or the token could open any VM by adding it to a group of its own.
func (s Scope) covers(e *effect) *Error {
	if len(s.Groups) == 0 {
		return nil
	}
	for _, d := range e.groups {
		if !slices.Contains(s.Groups, d.Before.ID) {
			return refuse(CodeForbidden, "", "this token is limited to some groups, and %s is not among them", d.Before.Name)
		}
		if d.Before.Name != d.After.Name {
			return refuse(CodeForbidden, "name", "this token is limited to some groups, and cannot rename them")
		}
	}
	for _, d := range e.vms {
		if !s.Handles(d.Before) || !s.Handles(d.After) {
			return refuse(CodeForbidden, "", "this token is limited to some groups, so VM %s must be in one of those and in no other, before and after", d.either().Name)
		}
	}
	return nil
}

func (w *write) checkScope(c *CreateToken) *Error {
	switch {
	case c.Scope.ReadOnly && (c.Role.Joins() || len(c.Scope.Groups) > 0):
		return refuse(CodeInvalid, "read_only", "a read-only token reads all that its role can: it cannot be a join token, or be limited to groups")
	case len(c.Scope.Groups) > 0 && c.Role != RoleTenant:
		return refuse(CodeInvalid, "groups", "only a tenant's token can be limited to groups")
	}
	for _, g := range c.Scope.Groups {
		if w.Group(c.Tenant, GroupRef{ID: g}) == nil {
			return missing("groups", "group", g, "")
		}
	}
	return nil
}

// Children says what becomes of the tokens that a revoked token made, and of those that they made.
type Children uint8

// Releases before 0.3.0 logged the zero value, which also skips the check that the actor lasts as long as the token.
const (
	RevokeChildren Children = iota + 1
	KeepChildren
)

// Revoked is a token that a command took away.
type Revoked struct {
	_    struct{} `cbor:",toarray"`
	ID   TokenID
	Name string
}

// secretMark stands for the secret of a token that was revoked with its children kept. No token gets that
// secret again: a child could then take its maker's place unnoticed, and outlive the revocation of that.
type secretMark uint64

const maxRetired = 10_000 // for one tenant

func markOf(hash [32]byte) secretMark { return secretMark(binary.BigEndian.Uint64(hash[:])) }

func (w *write) revokeToken(c *RevokeToken) *Error {
	t := w.Token(c.Token)
	if t == nil || !w.actor.reaches(t.Tenant) {
		return refuse(CodeNotFound, "token", "there is no token %s", c.Token)
	}
	if own := w.actor.Expires; c.Children != 0 && own != 0 && (t.Expires == 0 || t.Expires > own) {
		return refuse(CodeForbidden, "token", "%s lasts longer than the token that you are using, which therefore cannot revoke it", t.ID)
	}
	children, gone := w.childrenIn(t), []*Token{t}
	for i := 0; i < len(gone) && c.Children == RevokeChildren; i++ {
		gone = append(gone, children[gone[i].ID]...)
	}
	if t != w.actor && slices.Contains(gone, w.actor) {
		return refuse(CodeConflict, "token", "the token that you are using was made by %s, and would go with it; ask to keep its children, or use it to revoke itself", t.ID)
	}
	lasting := func(other *Token) bool {
		return other.Role == RoleOperator && other.Expires == 0 && !other.Limited() && !slices.Contains(gone, other)
	}
	if t.Role == RoleOperator && !slices.ContainsFunc(w.tokensOwnedBy(id.Fleet), lasting) {
		if len(gone) > 1 {
			return refuse(CodeConflict, "token", "%s and the tokens that it made include every operator token that never expires; create another, and keep the children", t.ID)
		}
		return refuse(CodeConflict, "token", "%s is the last operator token that never expires; create another first", t.ID)
	}
	kept := children[t.ID]
	keeps := c.Children == KeepChildren && len(kept) > 0
	if keeps && w.holds(revision.RetiredTokens) {
		if len(w.retired.Get(t.Tenant)) >= maxRetired && w.actor.Role != RoleOperator {
			return refuse(CodeQuota, "", "%d tokens have been revoked with their children kept, which is the limit; ask the operator", maxRetired)
		}
		w.retired.Set(w.gen, t.Tenant, append(w.retired.Get(t.Tenant), markOf(t.Hash)))
	}
	// Those that are kept pass to the token's own maker, or a leaked token could cut its children loose.
	for _, child := range kept {
		adopted := *child
		adopted.Parent = t.Parent
		w.storeToken(&adopted)
	}
	for _, t := range gone {
		w.dropToken(t)
		if c.Children != 0 {
			w.result.Revoked = append(w.result.Revoked, Revoked{ID: t.ID, Name: t.Name})
		}
	}
	if keeps {
		w.record(t.Tenant, fmt.Sprintf("revoke %s, and keep the tokens that it made (%d)", t, len(kept)))
	} else {
		w.recordTokens("revoke ", gone)
	}
	return nil
}

// childrenIn lists, by their maker, all tokens that could descend from t.
func (s *fleet) childrenIn(t *Token) map[TokenID][]*Token {
	if t.Role == RoleOperator {
		return byParent(byKey(&s.tokens))
	}
	return byParent(s.tokensOwnedBy(t.Tenant))
}

func byParent(tokens []*Token) map[TokenID][]*Token {
	children := map[TokenID][]*Token{}
	for _, child := range tokens {
		children[child.Parent] = append(children[child.Parent], child)
	}
	return children
}
