package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Before revision.DiskRecords a disk was a few flags of its VM, and an order to delete one was part of its host.
// This file replays those rules, and converts what they left.

// Agents of release 0.3.1 reported these steps in the life of a disk as phases of its VM.
const (
	phaseClaimed   vm.Phase = 5
	phaseDiscarded vm.Phase = 6
)

// discard is an order to delete a disk.
type discard struct {
	VM       id.VM       `cbor:"1,keyasint"`
	Instance vm.Instance `cbor:"2,keyasint"`
	LastBoot uint32      `cbor:"130,keyasint"`
}

// claimsFirst reports whether the host's agent waited with a VM that was Unclaimed.
func (h *Host) claimsFirst() bool { return h.Release != "" && h.Release != "0.3.0" }

func (w *write) mayHaveRunByFlags(v *VM) bool {
	return v.HasRun || w.holds(revision.NamedDisks) && v.Image != "" && (!v.Unclaimed || !w.hosts.Get(v.Host).claimsFirst())
}

func (w *write) followDiskFlags(d *draft, was, now *VM) {
	placed := now != nil && now.Placed == w.version
	if was != nil && was.Image != "" && (now == nil || placed) && !d.unasked {
		h := w.editHost(was.Host)
		h.Discards = append(h.Discards, discard{was.ID, was.Instance(), was.Boot})
	}
	if placed {
		now.Unclaimed, now.DiskRestored = now.Image != "" && w.hosts.Get(now.Host).claimsFirst(), false
	}
	if was != nil && now != nil && was.Image != "" && was.Reported == vm.Crashed && now.Boot != was.Boot {
		now.LastCrash = now.Boot - 1
	}
}

func answeredBy(report vm.Status) func(discard) bool {
	return func(order discard) bool { return order.VM == report.ID && order.Instance == report.Instance }
}

func (s *State) endsDiscard(r VMReport) bool {
	h := s.hosts.Get(r.Host)
	return h != nil && slices.ContainsFunc(h.Discards, answeredBy(r.Status))
}

func (w *write) discarded(h *host, report vm.Status) {
	h.Discards = slices.DeleteFunc(slices.Clone(h.Discards), answeredBy(report))
	w.reassign(h)
}

// noteFirstRun tells a host that the spec of a VM which has now run says that it has a disk.
func (w *write) noteFirstRun(h *host, v *VM, hadRun bool) {
	if !w.holds(revision.DiskRecords) && v.HasRun && (v.Unclaimed || !hadRun && v.Image != "" && w.holds(revision.NamedDisks)) {
		v.Unclaimed = false
		w.reassign(h)
	}
}

// migrateDisks gives each guest a record of its disk, and has each host adopt the folder that it has.
// Sizes and generations are zero until the hosts report them.
func (w *write) migrateDisks() {
	for _, target := range w.hostNames.Values() {
		h := w.editHost(target)
		for _, v := range w.vmsOn(h) {
			if v.Image != "" {
				w.migrateGuest(v)
			}
		}
		for _, order := range h.Discards {
			disk := &Disk{
				ID: vm.InheritedDisk(order.VM, order.Instance.Serial), Host: h.ID, Tenant: order.Instance.Tenant, VM: order.VM,
				State: vm.DiskDeleting, Created: w.at,
			}
			if w.FindVM(order.VM) != nil { // it was moved off a host that has not returned, and this is the only copy of its data
				disk.State = vm.DiskKept
			}
			if w.Disk(disk.ID) == nil {
				w.putDisk(disk)
			}
		}
		h.Discards, h.Kept, h.Store.Adopt = nil, 0, vm.AdoptEarlier
		w.reassign(h)
	}
}

func (w *write) migrateGuest(was *VM) {
	disk := &Disk{
		ID: vm.InheritedDisk(was.ID, was.Instance().Serial), Host: was.Host, Tenant: was.Tenant, VM: was.ID, VMName: was.Name,
		State: vm.DiskNew, Created: was.Created, Inherited: w.mayHaveRunByFlags(was),
	}
	switch {
	case was.DiskRestored:
		disk.State = vm.DiskReady
	case was.HasRun: // that was set by the claim, so the disk may be still to make
		disk.State = vm.DiskClaimed
	}
	now := *was
	now.Disk, now.Serial = disk.ID, uint64(disk.ID)
	now.Unclaimed, now.DiskRestored, now.LastCrash = false, false, 0
	w.putDisk(disk)
	w.storeVM(Diff[VM]{was, &now})
}
