package change

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// readySnapshot is SnapshotFor, for a disk that is to be made of it.
func (ed *Editor) readySnapshot(ref model.SnapshotRef) (*model.DiskSnapshot, *model.Error) {
	found, err := ed.base.SnapshotFor(ed.scope, ed.Tenant.ID, ref)
	if err == nil && found.State != model.SnapshotReady {
		return nil, model.Refuse(model.CodeConflict, "snapshot", "snapshot %s is %s, and only one that is ready can be used", found.Name, found.State)
	}
	return found, err
}

// checkOriginInScope is for a VM that is to get a blank disk. That of a clone holds its snapshot's data, whatever groups the clone is in now.
func (ed *Editor) checkOriginInScope(v *model.VM) *model.Error {
	if v.Snapshot == 0 {
		return nil
	}
	return model.Refusal(ed.readySnapshot(model.SnapshotRef{ID: v.Snapshot}))
}

// covers judges a change by its effect. A VM that is also in another group is out of reach,
// or the token could open any VM by adding it to a group of its own.
func covers(s model.Scope, e *Effect) *model.Error {
	if len(s.Groups) == 0 {
		return nil
	}
	for _, d := range e.Groups {
		if !slices.Contains(s.Groups, d.Before.ID) {
			return model.Refuse(model.CodeForbidden, "", "this token is limited to some groups, and %s is not among them", d.Before.Name)
		}
		if d.Before.Name != d.After.Name {
			return model.Refuse(model.CodeForbidden, "name", "this token is limited to some groups, and cannot rename them")
		}
	}
	for _, d := range e.VMs {
		if !s.Handles(d.Before) || !s.Handles(d.After) {
			return model.Refuse(model.CodeForbidden, "", "this token is limited to some groups, so VM %s must be in one of those and in no other, before and after", d.Either().Name)
		}
	}
	return nil
}
