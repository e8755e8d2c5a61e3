package store

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A restored backup may name a disk that its VM has left since. So hosts note each switch of disks, whatever its kind: after the log has
// decided it and the new disk is whole, and before that disk boots. Every host that has a disk of the VM syncs the note. If one of
// them cannot, every host with a lease does, up to MaxNoters. journal/decisions/switch-notes.md has the reasons.

// MaxNoters bounds the hosts that note a switch in place of one that cannot, so that the cost does not grow with the fleet.
const MaxNoters = 64

// awaitedNote is a key of the index of notings. One that awaits no host in particular, but the return of any, has host zero.
type awaitedNote struct {
	host id.Host
	disk id.Disk
}

func (a awaitedNote) Before(b awaitedNote) bool {
	return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.disk, b.disk)) < 0
}

// indexNoting follows StoreDisk.
func (s *Txn) indexNoting(diff model.Diff[model.Disk]) {
	for _, h := range diff.Before.AwaitedHosts() {
		s.awaitedNotes.Delete(s.gen, awaitedNote{h, diff.Before.ID})
	}
	for _, h := range diff.After.AwaitedHosts() {
		s.awaitedNotes.Add(s.gen, awaitedNote{h, diff.After.ID})
	}
}

// AwaitingNoteAt returns the disks whose notes wait for a host.
func (s *View) AwaitingNoteAt(h id.Host) (disks []*model.Disk) {
	for key := range s.awaitedNotes.From(awaitedNote{host: h}) {
		if key.host != h {
			break
		}
		disks = append(disks, s.Disk(key.disk))
	}
	return disks
}

// CurrentDisk returns the disk of the VM that another disk or a note was for, or nil.
func (s *View) CurrentDisk(t id.Tenant, of id.VM) *model.Disk {
	if v := s.FindVM(of); v != nil && v.Tenant == t {
		return s.Disk(v.Disk)
	}
	return nil
}

// notesFor is vm.Assignment's Notes. A host that was away in a switch gets its note late, for as long as it has the earlier disk.
func (s *View) notesFor(h *HostEntry) (notes []vm.Note) {
	for _, d := range s.AwaitingNoteAt(h.ID) {
		notes = append(notes, d.Note())
	}
	for _, left := range h.disks.All() {
		if !left.IsLeft() {
			continue
		}
		for _, d := range s.successorsOf(left) {
			if !slices.Contains(notes, d.Note()) {
				notes = append(notes, d.Note())
			}
		}
	}
	return notes
}

// successorsOf returns the disks whose notes the host of a left one must have: its VM's, and any that is kept and was left before hosts had noted it.
func (s *View) successorsOf(left *model.Disk) []*model.Disk {
	later := slices.DeleteFunc(s.KeptOf(left.Tenant, left.VM), func(d *model.Disk) bool { return !d.Unnoted || d.Since <= left.Since })
	if d := s.CurrentDisk(left.Tenant, left.VM); d != nil && d.Since > vm.Undated && (d.Noting != nil || !d.Unnoted) {
		return append(later, d)
	}
	return later
}

// isSpared is vm.DiskSpec's Spared. A restore that finds a noted disk gone, and no note of its successor, would boot a still earlier one.
func (s *View) isSpared(left *model.Disk) bool {
	v := s.FindVM(left.VM)
	return left.State == vm.DiskDeleting && !left.Discarded && v != nil && (v.HasUnlistedDisk || len(s.LeftBy(left.Tenant, left.VM)) > 1) &&
		slices.ContainsFunc(s.successorsOf(left), func(d *model.Disk) bool { return d.Unnoted })
}

// HasOtherDisk reports whether a backup could name another disk of the VM, which could boot.
func (s *View) HasOtherDisk(v *model.VM) bool {
	return v.HasUnlistedDisk || s.LeftBy(v.Tenant, v.ID) != nil
}

// Noters are the hosts that note a switch in place of one that cannot.
type Noters struct {
	Hosts []id.Host
	// TooFew says that most hosts are away, and not declared off. A restore could then hear most hosts, and none of these.
	TooFew bool
}

func (s *View) FindNoters() (n Noters) {
	for h := range s.hosts.Values() {
		if h.TakesNotes() {
			n.Hosts = append(n.Hosts, h.ID)
		}
	}
	slices.Sort(n.Hosts) // Ids are random, so the first are spread over racks and zones.
	n.Hosts, n.TooFew = n.Hosts[:min(len(n.Hosts), MaxNoters)], s.hasTooFewNoters()
	return n
}

func (s *View) hasTooFewNoters() bool {
	here, away := 0, 0
	for h := range s.hosts.Values() {
		if h.TakesNotes() {
			here++
		} else if h.Kind == vm.Guests && !s.ledger.Host(h.ID).Off {
			away++
		}
	}
	return away > here
}

// AnswersNote returns the disk whose note a host's report is a new answer to, or nil.
func (s *View) AnswersNote(from id.Host, status vm.DiskStatus) *model.Disk {
	d := s.Disk(status.Note.Disk)
	if d == nil || d.Noting == nil || d.Note() != status.Note || slices.Contains(d.Noting.Synced, from) {
		return nil
	}
	if failed := slices.Contains(d.Noting.Failed, from); status.Condition == vm.DiskUnnoted && failed || !failed && !slices.Contains(d.Noting.Awaited, from) {
		return nil
	}
	return d
}

// noteTrouble says what the note of a VM's disk waits for, if that may never come. It names no host, since a tenant may be waiting.
func (s *View) noteTrouble(v *model.VM) string {
	switch d := s.Disk(v.Disk); {
	case d == nil || d.Noting == nil:
	case d.Noting.Awaited == nil:
		return "its new disk boots once hosts have noted it, and most of them are down; the operator can bring them back, or declare them off"
	case slices.Contains(d.Noting.Awaited, d.Host) && slices.Contains(d.Noting.Failed, d.Host):
		return "its new disk boots once a host has noted it, and none that is up can write to its folder"
	}
	return ""
}
