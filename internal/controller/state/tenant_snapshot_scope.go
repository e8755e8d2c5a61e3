package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A token that is limited to groups reaches a snapshot's data only if it could have read that from the snapshot's VM.

// snapshotFor returns one of a tenant's snapshots, if a token may use it.
func (s *tenancy) snapshotFor(scope Scope, owner id.Tenant, ref SnapshotRef) (*DiskSnapshot, *Error) {
	switch found := s.DiskSnapshot(owner, ref); {
	case found == nil:
		return nil, ref.missing()
	case !scope.Handles(&VM{Groups: found.Groups}):
		return nil, refuse(CodeForbidden, "snapshot", "this token is limited to some groups, and the VM of snapshot %s was not in those alone", found.Name)
	default:
		return found, nil
	}
}

// readySnapshot is snapshotFor, for a disk that is to be made of it.
func (ed *editor) readySnapshot(ref SnapshotRef) (*DiskSnapshot, *Error) {
	found, err := ed.base.snapshotFor(ed.scope, ed.tenant.ID, ref)
	if err == nil && found.State != SnapshotReady {
		return nil, refuse(CodeConflict, "snapshot", "snapshot %s is %s, and only one that is ready can be used", found.Name, found.State)
	}
	return found, err
}

// checkOriginInScope is for a VM that is to get a blank disk. That of a clone holds its snapshot's data, whatever groups the clone is in now.
func (ed *editor) checkOriginInScope(v *VM) *Error {
	if v.Snapshot == 0 {
		return nil
	}
	return refusal(ed.readySnapshot(SnapshotRef{ID: v.Snapshot}))
}

// originWithheld is why a clone that has left its disk behind gets no blank one without a reset of its own.
const originWithheld = "a token that is limited to its groups may not read the snapshot that it was created from; " +
	"reset its disk to start from that snapshot all the same, or restore another, or import a disk"

// originFor returns the snapshot of which a VM's blank disk may be made, if it is to have one. Only a create or a reset asks
// for that, and each checks the token's scope. A VM that is placed anew keeps what its unmade disk had.
func (w *write) originFor(was, now *VM) id.Snapshot {
	switch {
	case now == nil || now.Snapshot == 0 || now.Disk != 0 || now.DiskLost || !w.hasOrigin(now):
		return 0
	case was == nil || was.Host == now.Host:
		return now.Snapshot
	}
	return w.Disk(was.Disk).Snapshot
}

// followGroupsInCapture adds a VM's new groups to the snapshot that is being taken of it, whose instant may be still to come.
func (w *write) followGroupsInCapture(was, now *VM) {
	if was == nil || now == nil {
		return
	}
	s := w.capturing(now.ID)
	if s == nil || slices.Equal(was.Groups, now.Groups) {
		return
	}
	narrowed := *s
	narrowed.Groups = sortedSet(slices.Concat(s.Groups, now.Groups))
	if len(s.Groups) == 0 || len(now.Groups) == 0 { // No limited token handles a VM that is in no group.
		narrowed.Groups = nil
	}
	w.storeSnapshot(Diff[DiskSnapshot]{s, &narrowed})
}
