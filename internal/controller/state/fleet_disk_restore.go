package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A backup names a disk that its VM may have left since. That disk's own host need not know: it may have died before it heard of the switch.
// But the host of the later disk does. So a restore takes a census: each host reports the disks that the backup lacks, and no disk of the
// backup boots or is copied until all have, or are declared off. One whose VM has run on such a stray stays off while that is kept.
// The later disk's host may not be there to ask. So a host also notes the heir of each disk that it copies or is told to keep,
// and a disk whose heir the census does not find stays off too.

// restoreDisks lets VMs keep the disks that they boot from. Each may have run since the backup, so none is made blank.
// A staged one may have come into use since, so it is neither filled nor deleted, and its host reports it as a stray.
func (w *write) restoreDisks(h *host) {
	seeks := w.holds(revision.RestoresSeekLaterDisks)
	if seeks && (h.Kind == vm.Guests || h.Kind == 0 && w.disks.Len() > 0) { // A host that had yet to start may have taken guests since.
		h.Store.Census = w.version
	}
	for _, d := range h.disks.Values() {
		restored := *d
		switch {
		case d.InUse():
			restored.State, restored.Refusal = vm.DiskReady, ""
			restored.Doubted, restored.AwaitsCensus = seeks, seeks
			restored.Reclaimed = !w.holds(revision.GivenUpDisksStayOff)
		case !seeks || d.State == vm.DiskStaged:
			w.dropDisk(d)
			continue
		case d.State == vm.DiskDeleting: // As a stray it would pass for a later disk.
			restored.State, restored.Discarded = vm.DiskKept, true
		}
		restored.Force, restored.Accepted = false, false
		w.putDisk(&restored)
	}
	if h.Store.Adopt == vm.AdoptAnything { // the operator's word was about what the host had then
		h.Store.Adopt = 0
	}
}

func (s *State) owesCensus(h *host) bool {
	return h.Store.Census != 0 && (h.Kind == 0 || h.Kind == vm.Guests) && !s.ledger.Host(h.ID).Off
}

// followCensus comes after a host that may have owed its census has ceased to.
func (w *write) followCensus() {
	for h := range w.hosts.Values() {
		if w.owesCensus(h) {
			return
		}
	}
	for _, d := range w.disks.Values() {
		if d.AwaitsCensus {
			counted := *d
			counted.AwaitsCensus = false
			w.putDisk(&counted)
		}
	}
}

// censusTrouble says what a VM's disk waits for, if that may never come.
func (s *State) censusTrouble(v *VM) string {
	if d := s.Disk(v.Disk); d == nil || !d.AwaitsCensus {
		return ""
	}
	for h := range s.hosts.Values() {
		if s.owesCensus(h) && s.isDown(h.ID) {
			return "VM " + v.Name + " waits for a host that is down or lacks its store, and that may have a later disk of it than the restored backup names"
		}
	}
	return ""
}

// isInCensus reports whether a host may yet tell of a later disk. One that returns after the census still has its own disks' heirs to tell.
func (s *State) isInCensus(d *Disk) bool {
	return d.AwaitsCensus || d.Doubted && s.hosts.Get(d.Host).Store.Census != 0
}

// checkNotLeft refuses to save a VM's disk that may be older than another.
func (s *State) checkNotLeft(v *VM) *Error {
	switch d := s.Disk(v.Disk); {
	case s.isInCensus(d):
		return refuse(CodeConflict, "vm", "the cluster has been restored, and a host may have a later disk of VM %s; try again once every host has reported its disks, or is declared off", v.Name)
	case s.successorsOf(d) != nil || d.lacksHeir():
		return refuse(CodeConflict, "vm", "the guest of VM %s may have run on a later disk, which a restore of the cluster has forgotten; an operator must settle that first", v.Name)
	}
	return nil
}

// predecessorOf returns the disk of the backup that a stray has taken over from, or zero.
// A copy that has not run itself still holds the writes of its original, which may be gone. One that has an heir has been its VM's.
// One that its VM left for the backup's disk is the earlier, and so is one that the backup knows it to have left.
func (s *State) predecessorOf(stray vm.DiskStatus) id.Disk {
	later := stray.MayHaveRun || stray.Heir != 0 || stray.CopyOf != 0 && s.Disk(stray.CopyOf) == nil
	if v := s.FindVM(stray.VM); later && v != nil && v.Tenant == stray.Tenant && v.Disk != 0 && s.Disk(v.Disk).Doubted &&
		stray.Heir != v.Disk && !slices.Contains(v.FormerDisks, stray.ID) {
		return v.Disk
	}
	return 0
}

// noteFormerDisk is for a disk whose host is removed. That host may never have heard that the VM left it, and may enrol again.
func (w *write) noteFormerDisk(d *Disk) {
	if v := w.FindVM(d.VM); v != nil && !d.Stray && w.holds(revision.RestoresSeekLaterDisks) {
		noted := *v
		noted.FormerDisks = append(slices.Clip(v.FormerDisks), d.ID)
		w.storeVM(Diff[VM]{v, &noted})
	}
}

// heirOf is vm.DiskSpec's Heir.
func (s *State) heirOf(d *Disk) id.Disk {
	if d.InUse() {
		return cmp.Or(d.MissingHeir, s.copies.Get(d.ID))
	}
	if v := s.FindVM(d.VM); d.State == vm.DiskKept && !d.Stray && v != nil {
		return v.Disk
	}
	return 0
}

// isMissingHeir judges the heir that a disk's host reports. One that has a record speaks for itself, and so does any later disk.
func (s *State) isMissingHeir(d *Disk, heir id.Disk) bool {
	return heir != 0 && d.Doubted && s.hosts.Get(d.Host).Store.Census != 0 && s.Disk(heir) == nil && s.successorsOf(d) == nil
}

// lacksHeir reports whether the census has ended without finding the disk's heir.
func (d *Disk) lacksHeir() bool { return d.MissingHeir != 0 && !d.AwaitsCensus }

// traceHeir follows the report of a stray.
func (w *write) traceHeir(stray *Disk) {
	v := w.FindVM(stray.VM)
	if v == nil || v.Disk == 0 {
		return
	}
	if traced := *w.Disk(v.Disk); traced.MissingHeir == stray.ID || stray.Succeeds == traced.ID {
		traced.MissingHeir = 0
		w.putDisk(&traced)
	}
	for _, kept := range w.KeptOf(v.Tenant, v.ID) {
		if traced := *kept; traced.StraysHeir == stray.ID {
			traced.StraysHeir = 0
			w.putDisk(&traced)
		}
	}
}

// successorsOf returns the kept disks that have taken over from one of the backup's. Their order says nothing of their age.
func (s *State) successorsOf(d *Disk) (later []id.Disk) {
	if d.Doubted {
		for _, kept := range s.KeptOf(d.Tenant, d.VM) {
			if kept.Succeeds == d.ID {
				later = append(later, kept.ID)
			}
		}
	}
	return later
}

// followSuccession follows any change of a disk's record, and keeps the host of its predecessor informed.
func (w *write) followSuccession(d *Disk) {
	if earlier := w.Disk(d.Succeeds); earlier != nil {
		w.reassign(w.editHost(earlier.Host))
		w.toAdvance = append(w.toAdvance, earlier.Host)
	}
}

// trustDisk takes a disk for its VM's newest, since the guest still runs on it, or since the operator says so.
func (w *write) trustDisk(d *Disk) {
	if d == nil || !d.Doubted {
		return
	}
	trusted := *d
	trusted.Doubted, trusted.AwaitsCensus, trusted.MissingHeir = false, false, 0
	w.putDisk(&trusted)
	for _, kept := range w.KeptOf(d.Tenant, d.VM) {
		plain := *kept
		plain.Succeeds, plain.StraysHeir = 0, 0
		w.putDisk(&plain)
	}
}
