package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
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
	case !t.Limited(), c.Settle != nil, c.SessionStep != nil, c.RevokeToken != nil && c.RevokeToken.Token == t.ID:
		return nil
	case t.ReadOnly:
		return refuse(CodeForbidden, "", "this token is read-only; use one that may write")
	case c.OpenConsole != nil: // CheckConsole judges the VM.
		return nil
	case c.CreateSnapshot != nil, c.DeleteSnapshot != nil, c.DeleteDisk != nil && c.DeleteDisk.Tenant != 0: // These are judged by the groups of their VM.
		return nil
	case c.Change == nil:
		return refuse(CodeForbidden, "", "this token is limited to some groups, and can only edit those and their VMs")
	}
	for i := range c.Change.Edits {
		e := &c.Change.Edits[i]
		if set(e.UpdateGroup != nil, e.AddRule != nil, e.RemoveRule != nil, e.SetRules != nil, e.PutRuleSet != nil, e.DeleteRuleSet != nil,
			e.AddMember != nil, e.RemoveMember != nil,
			e.CreateVM != nil, e.UpdateVM != nil, e.StartVM != nil, e.StopVM != nil, e.RebootVM != nil, e.DeleteVM != nil,
			e.RescueVM != nil, e.UnrescueVM != nil, e.ResetDisk != nil, e.ImportDisk != nil) == 0 {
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
