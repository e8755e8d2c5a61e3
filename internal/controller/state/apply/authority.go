package apply

import "github.com/palisade-cloud/palisade/internal/controller/state/model"

// permits judges a command by its kind. Any token may revoke itself.
func permits(t *model.Token, c *Command) *model.Error {
	switch {
	case !t.Limited(), c.Settle != nil, c.SessionStep != nil, c.RevokeToken != nil && c.RevokeToken.Token == t.ID:
		return nil
	case t.ReadOnly:
		return model.Refuse(model.CodeForbidden, "", "this token is read-only; use one that may write")
	case c.OpenConsole != nil: // CheckConsole judges the VM.
		return nil
	case c.CreateSnapshot != nil, c.DeleteSnapshot != nil, c.DeleteDisk != nil && c.DeleteDisk.Tenant != 0: // These are judged by the groups of their VM.
		return nil
	case c.Change == nil:
		return model.Refuse(model.CodeForbidden, "", "this token is limited to some groups, and can only edit those and their VMs")
	}
	for i := range c.Change.Edits {
		if !c.Change.Edits[i].InScope() {
			return &model.Error{Code: model.CodeForbidden, Edit: i + 1, Message: "this token is limited to some groups, and can only edit their rules and their VMs"}
		}
	}
	return nil
}

func (w *write) checkScope(c *CreateToken) *model.Error {
	switch {
	case c.Scope.ReadOnly && (c.Role.Joins() || len(c.Scope.Groups) > 0):
		return model.Refuse(model.CodeInvalid, "read_only", "a read-only token reads all that its role can: it cannot be a join token, or be limited to groups")
	case len(c.Scope.Groups) > 0 && c.Role != model.RoleTenant:
		return model.Refuse(model.CodeInvalid, "groups", "only a tenant's token can be limited to groups")
	}
	for _, g := range c.Scope.Groups {
		if w.Group(c.Tenant, model.GroupRef{ID: g}) == nil {
			return model.Missing("groups", "group", g, "")
		}
	}
	return nil
}
