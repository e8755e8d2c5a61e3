package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// originWithheld is why a clone that has left its disk behind gets no blank one without a reset of its own.
const originWithheld = "a token that is limited to its groups may not read the snapshot that it was created from; " +
	"reset its disk to start from that snapshot all the same, or restore another, or import a disk"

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
