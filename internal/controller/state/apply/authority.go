package apply

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// permits judges a command by its kind. Any token may revoke itself.
func permits(t *model.Token, c *Command) *model.Error {
	switch {
	case !t.Limited(), c.Settle != nil, c.SessionStep != nil, c.RevokeToken != nil && c.RevokeToken.Token == t.ID:
		return nil
	case t.ReadOnly:
		return model.Refuse(model.CodeForbidden, "", "this token is read-only; use one that may write")
	}
	return cmp.Or(permitsByTasks(t.Scope, c), permitsByGroups(t.Scope, c))
}

func permitsByTasks(s model.Scope, c *Command) *model.Error {
	switch {
	case s.Tasks == 0:
		return nil
	case c.CreateSnapshot != nil:
		return s.CheckTask(model.TaskSnapshot | model.TaskSnapshotCreate)
	case c.DeleteSnapshot != nil:
		return s.CheckTask(model.TaskSnapshot)
	case c.Change == nil:
		return s.CheckTask(0)
	}
	for i := range c.Change.Edits {
		if err := s.CheckTask(c.Change.Edits[i].Tasks()); err != nil {
			err.Edit = i + 1
			return err
		}
	}
	return nil
}

func permitsByGroups(s model.Scope, c *Command) *model.Error {
	switch {
	case len(s.Groups) == 0:
		return nil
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
	case c.Scope.Tasks != 0 && c.Role != model.RoleTenant:
		return model.Refuse(model.CodeInvalid, "allow", "only a tenant's token can be limited to tasks")
	case c.Scope.Tasks != 0 && c.Scope.ReadOnly:
		return model.Refuse(model.CodeInvalid, "allow", "a read-only token does no task: ask for one limit or the other")
	case c.Scope.Tasks&(model.TaskFloating|model.TaskFloatingAttach) != 0 && len(c.Scope.Groups) > 0:
		return model.Refuse(model.CodeInvalid, "allow", "floating addresses belong to the whole tenant, so a token that is limited to groups cannot be allowed them")
	}
	for _, g := range c.Scope.Groups {
		if w.Group(c.Tenant, model.GroupRef{ID: g}) == nil {
			return model.Missing("groups", "group", g, "")
		}
	}
	return nil
}
