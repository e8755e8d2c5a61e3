package state

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// acceptDisk takes the operator's word that a VM is to go on with what its host has of its disk, though something later may exist.
// The disk's generation does not fall for that. Its host raises the old copy above it, so every other copy stays old.
func (w *write) acceptDisk(target id.Disk) *Error {
	d := w.Disk(target)
	if d == nil {
		return noSuchDisk(target)
	}
	if err := w.checkAcceptable(d); err != nil || d.Accepted {
		return err
	}
	accepted := *d
	accepted.Accepted, accepted.Reclaimed = d.Signs.Has(vm.OldCopy), true
	w.putDisk(&accepted)
	w.trustDisk(w.Disk(target))
	w.record(id.Fleet, fmt.Sprintf("accept disk %s of %s as host %s has it, without any later writes", d.ID, d.VM, w.hosts.Get(d.Host).Name))
	return nil
}

// checkAcceptable overrules no handover that the log still follows, and no later disk that is kept, or that a census may yet find.
func (s *State) checkAcceptable(d *Disk) *Error {
	h := s.hosts.Get(d.Host)
	switch later, _ := s.laterThan(d); {
	case !d.InUse():
		return refuse(CodeConflict, "disk", "no VM boots from disk %s; a kept disk can be exported or imported as it is", d.ID)
	case !h.reachesStore() || h.Store.Adopt != 0:
		return refuse(CodeConflict, "disk", "host %s is down, lacks its store, or has yet to report the one that was accepted; try again once it has", h.Name)
	case d.AwaitsCensus:
		return refuse(CodeConflict, "disk", "the cluster has been restored, and a host may have a later disk than %s; try again once every host has reported its disks, or is declared off", d.ID)
	case later != nil:
		return refuse(CodeConflict, "disk", "the VM has since gone on with disk %s, which is kept; import that, or delete it first", later[0].Disk)
	case s.FindVM(d.VM).mayHaveLeft():
		return refuse(CodeConflict, "disk", "the guest of disk %s may have been handed to another host; wait for its move to end", d.ID)
	case !d.Signs.Has(vm.OldCopy) && !d.Doubted && !d.Signs.Has(vm.LeftBehind):
		return refuse(CodeConflict, "disk", "host %s has not found disk %s to be an old copy, so there is nothing to accept", h.Name, d.ID)
	}
	return nil
}

// forgetAcceptances comes with the acceptance of a store. The operator's word on a disk was about what the host had before.
func (w *write) forgetAcceptances(h *host) {
	for _, d := range h.disks.Values() {
		plain := *d
		plain.Accepted = false
		w.putDisk(&plain)
	}
}
