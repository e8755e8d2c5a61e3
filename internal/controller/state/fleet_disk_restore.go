package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A restore takes a census: each host reports its notes since the backup, and the disks that the backup lacks. No disk of the backup
// boots or is copied until all have, or are declared off. It then stays off for as long as a later disk of its VM may exist.

// LaterDisks are the notes that outrank a Doubted disk's own, newest first.
type LaterDisks struct {
	Notes []vm.Note `cbor:"1,keyasint"`
}

func (l *LaterDisks) all() []vm.Note {
	if l == nil {
		return nil
	}
	return l.Notes
}

// beginCensus follows the restore of a backup that had this version.
func (w *write) beginCensus(backup id.Version) {
	hosts, ofGuests := w.hostNames.Values(), 0
	for _, target := range hosts {
		ofGuests += set(w.hosts.Get(target).Kind == vm.Guests)
	}
	for _, target := range hosts {
		h := w.editHost(target)
		if h.Kind != vm.Guests && (h.Kind != 0 || w.disks.Len() == 0) { // A host that had yet to start may have taken guests since.
			continue
		}
		if h.Store.Census == 0 { // Otherwise it has yet to tell what an earlier backup lacked.
			h.Store.CensusAfter = backup
		}
		h.Store.Census, h.Store.CensusOf = w.version, ofGuests
	}
}

// restoreDisks lets VMs keep the disks that they boot from. Each may have run since the backup, so none is made blank.
// A staged one may have come into use since, so it is neither filled nor deleted, and its host reports it as a stray.
func (w *write) restoreDisks(h *host) {
	for _, d := range h.disks.Values() {
		restored := *d
		switch {
		case d.InUse():
			restored.State, restored.Refusal, restored.Reclaimed, restored.RanOn = vm.DiskReady, "", false, false
			// To go back to it is a switch too, of which a later restore must hear.
			restored.Doubted, restored.AwaitsCensus, restored.Unnoted, restored.Noting = true, true, true, nil
		case d.State == vm.DiskStaged:
			w.dropDisk(d)
			continue
		case d.State == vm.DiskDeleting: // Its VM may have gone back to it since.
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

// followCensus comes after a host that may have owed its census has ceased to. The disks of a host that is declared off wait for its own.
func (w *write) followCensus() {
	asked, heard := 0, 0
	for h := range w.hosts.Values() {
		if w.owesCensus(h) {
			return
		}
		asked, heard = max(asked, h.Store.CensusOf), heard+set(h.Store.CensusOf != 0 && h.Store.Census == 0)
	}
	for _, d := range w.disks.Values() {
		if d.Doubted && w.hosts.Get(d.Host).Store.Census == 0 {
			counted := *d
			counted.AwaitsCensus, counted.Unvouched = false, (d.AwaitsCensus || d.Unvouched) && 2*heard < asked
			w.putDisk(&counted)
			w.toNote = append(w.toNote, d.VM) // The host may have shown that a later disk is gone.
		}
	}
}

// censusTrouble says what a VM's disk waits for, if that may never come.
func (s *State) censusTrouble(v *VM) string {
	if d := s.Disk(v.Disk); d == nil || !d.AwaitsCensus {
		return ""
	}
	for h := range s.hosts.Values() {
		if s.owesCensus(h) && (s.isDown(h.ID) || strings.HasPrefix(h.Store.Problem, vm.NotesUnread)) {
			return "VM " + v.Name + " waits for a host that is down or cannot report its disks, and that may have a later disk of it than the restored backup names"
		}
	}
	return ""
}

// checkNotLeft refuses to save a VM's disk that may be older than another.
func (s *State) checkNotLeft(v *VM) *Error {
	switch d := s.Disk(v.Disk); {
	case d.AwaitsCensus && !d.RanOn:
		return refuse(CodeConflict, "vm", "the cluster has been restored, and a host may have a later disk of VM %s; try again once every host has reported its disks, or is declared off", v.Name)
	case d.Superseded != "":
		return refuse(CodeConflict, "vm", "the guest of VM %s may have run on a later disk, which a restore of the cluster has forgotten; an operator must settle that first", v.Name)
	}
	return nil
}

// recalled returns the record of a VM's disk as a note leaves it, or nil if the note tells nothing new.
func (s *State) recalled(n vm.Note) *Disk {
	d := s.currentDisk(n.Tenant, n.VM)
	if d == nil || !d.Doubted || n.Version <= d.Since || n.Disk == d.ID && n.Version == vm.Undated {
		return nil
	}
	now, later := *d, slices.Clone(d.Later.all())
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
		now.Later = &LaterDisks{later}
	}
	return &now
}

func (w *write) recallSwitch(n vm.Note) {
	if d := w.recalled(n); d != nil {
		w.putDisk(d)
	}
}

// followStray follows the finding of a disk that the log lacked. Its host must note which disk the VM has now.
// Releases before 0.6.0 noted no switch, so for a backup of theirs any stray counts as later.
func (w *write) followStray(stray *Disk) {
	found := stray.note()
	found.Version = vm.Undated
	w.recallSwitch(found)
	if d := w.currentDisk(stray.Tenant, stray.VM); d != nil && !d.Unnoted {
		contested := *d
		contested.Unnoted = true
		w.putDisk(&contested)
	}
}

// locateLater comes before a kept disk's record ends, so that its note then counts as settled, on whichever host it was found.
func (w *write) locateLater(kept *Disk) {
	d := w.currentDisk(kept.Tenant, kept.VM)
	if d == nil {
		return
	}
	if i := slices.IndexFunc(d.Later.all(), func(n vm.Note) bool { return n.Disk == kept.ID }); i >= 0 {
		located := *d
		located.Later = &LaterDisks{slices.Clone(d.Later.Notes)}
		located.Later.Notes[i].Host = kept.Host
		w.putDisk(&located)
	}
}

// laterThan returns the later disks that are kept, and those that may be on a host which has not reported, or in a store that their host has left.
// Each list has the newest first.
func (s *State) laterThan(d *Disk) (kept, unreported []vm.Note) {
	for _, n := range d.Later.all() {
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

// whySuperseded is empty for a disk that the census lets boot.
func (s *State) whySuperseded(d *Disk) string {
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
		return "most hosts have not reported since the cluster was restored, and they may know of a later disk; an operator can bring them back or, if they are gone for good, " + accept
	}
	return ""
}

// judgeDoubted follows the census. That has told of any verdict on the disk, so one that still stands is for a disk that is gone.
func (w *write) judgeDoubted(d *Disk) {
	if !d.Doubted || d.AwaitsCensus {
		return
	}
	judged := *d
	judged.Superseded = w.whySuperseded(d)
	judged.Reclaimed = judged.Superseded == ""
	w.putDisk(&judged)
}

// endsGuest is vm.DiskSpec's EndsGuest. A guest is shut down only for a later disk, and not because few hosts have reported.
func (s *State) endsGuest(d *Disk) bool {
	if !d.RanOn || d.Superseded == "" {
		return false
	}
	kept, unreported := s.laterThan(d)
	return kept != nil || unreported != nil
}

// mayHaveUnlisted reports whether a host that has not reported may have a later disk.
func (s *State) mayHaveUnlisted(d *Disk) bool {
	_, unreported := s.laterThan(d)
	return unreported != nil || d.Unvouched
}

// noteRanOn lets the disk of a guest that still runs be saved during the census. That does not clear the disk,
// since its host may have been cut off while the VM went on elsewhere.
func (w *write) noteRanOn(d *Disk) {
	if d != nil && d.Doubted {
		running := *d
		running.RanOn = true
		w.putDisk(&running)
	}
}

// trustDisk takes a disk for its VM's newest, since the census has found no later, or the operator says so.
func (w *write) trustDisk(d *Disk) {
	if !d.Doubted {
		return
	}
	if w.mayHaveUnlisted(d) {
		w.markUnlisted(d.Tenant, d.VM)
	}
	trusted := d.beyondDoubt()
	trusted.Since = w.nextNote(d)
	w.putDisk(trusted)
}

func (d *Disk) beyondDoubt() *Disk {
	plain := *d
	plain.Doubted, plain.AwaitsCensus, plain.RanOn, plain.Unvouched, plain.Later, plain.Superseded = false, false, false, false, nil, ""
	return &plain
}
