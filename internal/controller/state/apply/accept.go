package apply

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// acceptDisk takes the operator's word that a VM is to go on with what its host has of its disk, though something later may exist.
// The disk's generation does not fall for that. Its host raises the old copy above it, so every other copy stays old.
func (w *write) acceptDisk(target id.Disk) *model.Error {
	d := w.Disk(target)
	if d == nil {
		return store.NoSuchDisk(target)
	}
	if err := w.CheckAcceptable(d); err != nil || d.Accepted {
		return err
	}
	accepted := *d
	accepted.Accepted, accepted.Reclaimed = d.Signs.Has(vm.OldCopy), true
	w.putDisk(&accepted)
	w.trustDisk(w.Disk(target))
	w.record(id.Fleet, fmt.Sprintf("accept disk %s of %s as host %s has it, without any later writes", d.ID, d.VM, w.HostEntry(d.Host).Name))
	return nil
}

// forgetAcceptances comes with the acceptance of a store. The operator's word on a disk was about what the host had before.
func (w *write) forgetAcceptances(h *store.HostEntry) {
	for _, d := range h.Disks() {
		plain := *d
		plain.Accepted = false
		w.putDisk(&plain)
	}
}
