package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (s *View) OwesCensus(h *HostEntry) bool {
	return h.Store.Census != 0 && (h.Kind == 0 || h.Kind == vm.Guests) && !s.ledger.Host(h.ID).Off
}

// censusTrouble says what a VM's disk waits for, if that may never come.
func (s *View) censusTrouble(v *model.VM) string {
	if d := s.Disk(v.Disk); d == nil || !d.AwaitsCensus {
		return ""
	}
	for h := range s.hosts.Values() {
		if s.OwesCensus(h) && (s.IsDown(h.ID) || strings.HasPrefix(h.Store.Problem, vm.NotesUnread)) {
			return "VM " + v.Name + " waits for a host that is down or cannot report its disks, and that may have a later disk of it than the restored backup names"
		}
	}
	return ""
}

// checkNotLeft refuses to save a VM's disk that may be older than another.
func (s *View) checkNotLeft(v *model.VM) *model.Error {
	switch d := s.Disk(v.Disk); {
	case d.AwaitsCensus && !d.RanOn:
		return model.Refuse(model.CodeConflict, "vm", "the cluster has been restored, and a host may have a later disk of VM %s; try again once every host has reported its disks, or is declared off", v.Name)
	case d.Superseded != "":
		return model.Refuse(model.CodeConflict, "vm", "the guest of VM %s may have run on a later disk, which a restore of the cluster has forgotten; an operator must settle that first", v.Name)
	}
	return nil
}

// Recalled returns the record of a VM's disk as a note leaves it, or nil if the note tells nothing new.
func (s *View) Recalled(n vm.Note) *model.Disk {
	d := s.CurrentDisk(n.Tenant, n.VM)
	if d == nil || !d.Doubted || n.Version <= d.Since || n.Disk == d.ID && n.Version == vm.Undated {
		return nil
	}
	now, later := *d, slices.Clone(d.Later.All())
	switch i := slices.IndexFunc(later, func(other vm.Note) bool { return other.Disk == n.Disk }); {
	case n.Disk == d.ID: // The VM has come back to it.
		now.Since, later = n.Version, slices.DeleteFunc(later, func(other vm.Note) bool { return other.Version < n.Version })
	case i < 0:
		later = append(later, n)
	case n.Version > later[i].Version || later[i].Host == 0 && n.Host != 0:
		later[i].Version, later[i].Host = max(n.Version, later[i].Version), cmp.Or(later[i].Host, n.Host)
	default:
		return nil
	}
	slices.SortFunc(later, func(a, b vm.Note) int { return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(a.Disk, b.Disk)) })
	if now.Later = nil; len(later) > 0 {
		now.Later = &model.LaterDisks{Notes: later}
	}
	return &now
}

// laterThan returns the later disks that are kept, and those that may be on a host which has not reported, or in a store that their host has left.
// Each list has the newest first.
func (s *View) laterThan(d *model.Disk) (kept, unreported []vm.Note) {
	for _, n := range d.Later.All() {
		switch record, h := s.Disk(n.Disk), s.hosts.Get(n.Host); {
		case d.RanOn && n.Version == vm.Undated: // It may be a mere copy, and the earlier release took the running guest's word too.
		case record != nil && record.State != vm.DiskDeleting:
			kept = append(kept, n)
		case record == nil && (h == nil || h.Store.Census != 0 || h.Store.Accepted > n.Version):
			unreported = append(unreported, n)
		}
	}
	return kept, unreported
}

// WhySuperseded is empty for a disk that the census lets boot.
func (s *View) WhySuperseded(d *model.Disk) string {
	const (
		accept    = "go back to this disk by `palisade disk accept`"
		forgotten = "the VM %s gone on with disk %s, which a restore of the cluster has forgotten"
	)
	switch kept, unreported := s.laterThan(d); {
	case unreported != nil && (kept == nil || unreported[0].Version >= kept[0].Version):
		has := "has since"
		if unreported[0].Version == vm.Undated {
			has = "may since have"
		}
		return fmt.Sprintf(forgotten+" and no host has reported; an operator can bring back the host or the store that has it or, if that is gone for good, "+accept, has, unreported[0].Disk)
	case kept != nil && kept[0].Version == vm.Undated:
		return fmt.Sprintf(forgotten+"; a release before 0.6.0 noted no order of disks, so an operator must export the VM's kept disks to look, and then import the latest or delete them", "may since have", kept[0].Disk)
	case kept != nil:
		return fmt.Sprintf(forgotten+"; an operator can import that kept disk, or delete it to go back to this one", "has since", kept[0].Disk)
	case d.Unvouched:
		return "most hosts have not reported since the cluster was restored, or some have lost their notes, so a later disk may be unknown; an operator can bring them back or, if they are gone for good, " + accept
	}
	return ""
}

// endsGuest is vm.DiskSpec's EndsGuest. A guest is shut down only for a later disk, and not because few hosts have reported.
func (s *View) endsGuest(d *model.Disk) bool {
	if !d.RanOn || d.Superseded == "" {
		return false
	}
	kept, unreported := s.laterThan(d)
	return kept != nil || unreported != nil
}

// MayHaveUnlisted reports whether a host that has not reported may have a later disk.
func (s *View) MayHaveUnlisted(d *model.Disk) bool {
	_, unreported := s.laterThan(d)
	return unreported != nil || d.Unvouched
}
