package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// originWithheld is why a clone that has left its disk behind gets no blank one without a reset of its own.
const originWithheld = "a token that is limited to its groups may not read the snapshot that it was created from; " +
	"reset its disk to start from that snapshot all the same, or restore another, or import a disk"

// originFor returns the snapshot of which a VM's blank disk may be made, if it is to have one. Only a create or a reset asks
// for that, and each checks the token's scope. A VM that is placed anew keeps what its unmade disk had.
func (w *write) originFor(was, now *model.VM) id.Snapshot {
	switch {
	case now != nil && now.Recovering != 0:
		return now.Recovering
	case now == nil || now.Snapshot == 0 || now.Disk != 0 || now.DiskLost || !w.HasOrigin(now):
		return 0
	case was == nil || was.Host == now.Host:
		return now.Snapshot
	}
	return w.Disk(was.Disk).Snapshot
}

// followGroupsInCapture adds a VM's new groups to the snapshot that is being taken of it, whose instant may be still to come.
func (w *write) followGroupsInCapture(was, now *model.VM) {
	if was == nil || now == nil {
		return
	}
	s := w.Capturing(now.ID)
	if s == nil || slices.Equal(was.Groups, now.Groups) {
		return
	}
	narrowed := *s
	narrowed.Groups = model.SortedSet(slices.Concat(s.Groups, now.Groups))
	if len(s.Groups) == 0 || len(now.Groups) == 0 { // No limited token handles a VM that is in no group.
		narrowed.Groups = nil
	}
	w.StoreSnapshot(model.Diff[model.DiskSnapshot]{Before: s, After: &narrowed})
}
