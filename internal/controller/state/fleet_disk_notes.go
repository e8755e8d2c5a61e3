package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A restored backup may name a disk that its VM has left since. So hosts note each switch of disks, whatever its kind: after the log has
// decided it and the new disk is whole, and before that disk boots. Every host that has a disk of the VM syncs the note. If one of
// them cannot, every host with a lease does, up to maxNoters. journal/decisions/switch-notes.md has the reasons.

// maxNoters bounds the hosts that note a switch in place of one that cannot, so that the cost does not grow with the fleet.
const maxNoters = 64

// noting is how far hosts have come with a disk's note. Each list is in order.
type noting struct {
	Awaited []id.Host `cbor:"1,keyasint,omitempty"`
	Synced  []id.Host `cbor:"2,keyasint,omitempty"`
	Failed  []id.Host `cbor:"3,keyasint,omitempty"`
}

// awaitedNote is a key of the index of notings. One that awaits no host in particular, but the return of any, has host zero.
type awaitedNote struct {
	host id.Host
	disk id.Disk
}

func (a awaitedNote) Before(b awaitedNote) bool {
	return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.disk, b.disk)) < 0
}

func (d *Disk) awaitedHosts() []id.Host {
	switch {
	case d == nil || d.Noting == nil:
		return nil
	case d.Noting.Awaited == nil:
		return []id.Host{0}
	}
	return d.Noting.Awaited
}

// indexNoting follows storeDisk.
func (s *fleet) indexNoting(diff Diff[Disk]) {
	for _, h := range diff.Before.awaitedHosts() {
		s.awaitedNotes.Delete(s.gen, awaitedNote{h, diff.Before.ID})
	}
	for _, h := range diff.After.awaitedHosts() {
		s.awaitedNotes.Add(s.gen, awaitedNote{h, diff.After.ID})
	}
}

// awaitingNoteAt returns the disks whose notes wait for a host.
func (s *fleet) awaitingNoteAt(h id.Host) (disks []*Disk) {
	for key := range s.awaitedNotes.From(awaitedNote{host: h}) {
		if key.host != h {
			break
		}
		disks = append(disks, s.Disk(key.disk))
	}
	return disks
}

func (d *Disk) note() vm.Note {
	return vm.Note{Tenant: d.Tenant, VM: d.VM, Disk: d.ID, Host: d.Host, Version: d.Since}
}

// currentDisk returns the disk of the VM that another disk or a note was for, or nil.
func (s *State) currentDisk(t id.Tenant, of id.VM) *Disk {
	if v := s.FindVM(of); v != nil && v.Tenant == t {
		return s.Disk(v.Disk)
	}
	return nil
}

// notesFor is vm.Assignment's Notes. A host that was away in a switch gets its note late, for as long as it has the earlier disk.
func (s *State) notesFor(h *host) (notes []vm.Note) {
	for _, d := range s.awaitingNoteAt(h.ID) {
		notes = append(notes, d.note())
	}
	for _, left := range h.disks.All() {
		if !left.isLeft() {
			continue
		}
		for _, d := range s.successorsOf(left) {
			if !slices.Contains(notes, d.note()) {
				notes = append(notes, d.note())
			}
		}
	}
	return notes
}

// successorsOf returns the disks whose notes the host of a left one must have: its VM's, and any that is kept and was left before hosts had noted it.
func (s *State) successorsOf(left *Disk) []*Disk {
	later := slices.DeleteFunc(s.KeptOf(left.Tenant, left.VM), func(d *Disk) bool { return !d.Unnoted || d.Since <= left.Since })
	if d := s.currentDisk(left.Tenant, left.VM); d != nil && d.Since > vm.Undated && (d.Noting != nil || !d.Unnoted) {
		return append(later, d)
	}
	return later
}

// isSpared is vm.DiskSpec's Spared. A restore that finds a noted disk gone, and no note of its successor, would boot a still earlier one.
func (s *State) isSpared(left *Disk) bool {
	v := s.FindVM(left.VM)
	return left.State == vm.DiskDeleting && !left.Discarded && v != nil && (v.HasUnlistedDisk || len(s.leftBy(left.Tenant, left.VM)) > 1) &&
		slices.ContainsFunc(s.successorsOf(left), func(d *Disk) bool { return d.Unnoted })
}

// hasOtherDisk reports whether a backup could name another disk of the VM, which could boot.
func (s *State) hasOtherDisk(v *VM) bool { return v.HasUnlistedDisk || s.leftBy(v.Tenant, v.ID) != nil }

// nextNote is the version for a note that must outrank all that is known of a VM whose disk this is, or was.
// The log's own would do, but for a restore under a clock that is behind.
func (w *write) nextNote(d *Disk) id.Version {
	next := max(w.version, d.Since+1)
	for _, n := range d.Later.all() {
		next = max(next, n.Version+1)
	}
	return next
}

// markUnlisted is for a VM that may have a disk on a host which can no longer be asked. That host may enrol again, or be in a backup.
func (w *write) markUnlisted(t id.Tenant, of id.VM) {
	if v := w.FindVM(of); v != nil && v.Tenant == t && v.Disk != 0 && !v.HasUnlistedDisk {
		marked := *v
		marked.HasUnlistedDisk = true
		w.storeVM(Diff[VM]{v, &marked})
		w.toNote = append(w.toNote, of)
	}
}

// followNotesOfDisk follows any change of a disk's record. It tells the hosts whose notes that changes, and has the VM's next step looked for.
func (w *write) followNotesOfDisk(was, now *Disk) {
	if was != nil && now != nil && was.standing() == now.standing() {
		return
	}
	d := cmp.Or(now, was)
	hosts := slices.Concat(was.awaitedHosts(), now.awaitedHosts())
	hosts = slices.DeleteFunc(hosts, func(h id.Host) bool {
		return slices.Contains(was.awaitedHosts(), h) && slices.Contains(now.awaitedHosts(), h)
	})
	for _, left := range w.leftBy(d.Tenant, d.VM) {
		hosts = append(hosts, left.Host)
	}
	for _, target := range hosts {
		if h := w.editHost(target); h != nil {
			w.reassign(h)
		}
	}
	if current := w.currentDisk(d.Tenant, d.VM); current != nil && (current.Unnoted || current.Doubted) || d.InUse() && d.Unnoted {
		w.toNote = append(w.toNote, d.VM)
	}
}

// standing is the part of a record on which notes depend.
func (d *Disk) standing() Disk {
	return Disk{
		State: d.State, Fault: d.Fault, Since: d.Since, Unnoted: d.Unnoted, Noting: d.Noting,
		Doubted: d.Doubted, AwaitsCensus: d.AwaitsCensus, RanOn: d.RanOn, Unvouched: d.Unvouched, Later: d.Later,
	}
}

// followNotesOfHost follows a change in whether a host can take notes, or counts as off.
func (w *write) followNotesOfHost(h id.Host) {
	for _, d := range slices.Concat(w.awaitingNoteAt(h), w.awaitingNoteAt(0)) {
		w.toNote = append(w.toNote, d.VM)
	}
}

// takesNotes reports whether the host can be expected to sync a note now, or to say that it cannot.
func (h *Host) takesNotes() bool {
	return h.Kind == vm.Guests && h.Live && !h.CutOff && h.Store.Problem != vm.StoreHangs
}

// noters are the hosts that note a switch in place of one that cannot.
type noters struct {
	hosts []id.Host
	// tooFew says that most hosts are away, and not declared off. A restore could then hear most hosts, and none of these.
	tooFew bool
}

func (s *State) findNoters() (n noters) {
	away := 0
	for h := range s.hosts.Values() {
		if h.takesNotes() {
			n.hosts = append(n.hosts, h.ID)
		} else if h.Kind == vm.Guests && !s.ledger.Host(h.ID).Off {
			away++
		}
	}
	slices.Sort(n.hosts) // Ids are random, so the first are spread over racks and zones.
	n.hosts, n.tooFew = n.hosts[:min(len(n.hosts), maxNoters)], away > len(n.hosts)
	return n
}

// advanceNotes is among the last steps of every command. The hosts do not change meanwhile, so it looks through them once at most.
func (w *write) advanceNotes() {
	var found *noters
	noters := func() noters {
		if found == nil {
			found = new(w.findNoters())
		}
		return *found
	}
	for len(w.toNote) > 0 {
		vms := sortedSet(w.toNote)
		w.toNote = nil
		for _, target := range vms {
			if v := w.FindVM(target); v != nil && v.Disk != 0 {
				w.judgeDoubted(w.Disk(v.Disk))
				w.beginNote(v, w.Disk(v.Disk))
				w.advanceNote(v, w.Disk(v.Disk), noters)
			}
		}
	}
}

// beginNote waits until the disk is whole. That of a backup is taken for its VM's only when it is to boot, since a host may yet return with a later one.
func (w *write) beginNote(v *VM, d *Disk) {
	if !d.Unnoted || d.Noting != nil || d.State != vm.DiskReady || d.Fault != "" || v.mayHaveLeft() {
		return
	}
	if d.Doubted && (d.AwaitsCensus || d.Superseded != "" || v.Stopped || v.halted()) {
		return
	}
	w.trustDisk(d)
	begun := *w.Disk(d.ID)
	begun.Since, begun.Noting = w.nextNote(&begun), &noting{Awaited: []id.Host{d.Host}}
	w.putDisk(&begun)
}

// advanceNote works out whom the note still waits for, and lets the disk boot if that is nobody.
func (w *write) advanceNote(v *VM, d *Disk, find func() noters) {
	if d.Noting == nil {
		return
	}
	next, widely, tooFew := noting{Synced: d.Noting.Synced, Failed: d.Noting.Failed}, v.HasUnlistedDisk, false
	await := func(h id.Host) (canNote bool) {
		switch {
		case slices.Contains(next.Synced, h):
		case (h == d.Host || w.hosts.Get(h).takesNotes()) && !slices.Contains(next.Failed, h):
			next.Awaited = append(next.Awaited, h)
		default:
			return false
		}
		return true
	}
	widely = !await(d.Host) || widely
	for _, left := range w.leftBy(d.Tenant, d.VM) {
		widely = !await(left.Host) || widely
	}
	if widely {
		others := find()
		for _, h := range others.hosts {
			await(h)
		}
		tooFew = others.tooFew
	}
	if next.Awaited == nil && next.Synced == nil { // Its own host keeps trying.
		next.Awaited = []id.Host{d.Host}
	}
	now := *d
	switch next.Awaited = sortedSet(next.Awaited); {
	case next.Awaited == nil && !tooFew:
		now.Unnoted, now.Noting = false, nil
	case !slices.Equal(next.Awaited, d.Noting.Awaited):
		now.Noting = &next
	default:
		return
	}
	w.putDisk(&now)
	w.touch(v.Tenant)
}

// answersNote returns the disk whose note a host's report is a new answer to, or nil.
func (s *State) answersNote(from id.Host, status vm.DiskStatus) *Disk {
	d := s.Disk(status.Note.Disk)
	if d == nil || d.Noting == nil || d.note() != status.Note || slices.Contains(d.Noting.Synced, from) {
		return nil
	}
	if failed := slices.Contains(d.Noting.Failed, from); status.Condition == vm.DiskUnnoted && failed || !failed && !slices.Contains(d.Noting.Awaited, from) {
		return nil
	}
	return d
}

// hearNote takes a host's word that it has a note, or cannot write it.
func (w *write) hearNote(from id.Host, status vm.DiskStatus) {
	d := w.answersNote(from, status)
	if d == nil {
		w.recallSwitch(status.Note)
		return
	}
	now, next := *d, *d.Noting
	if now.Noting = &next; status.Condition == vm.DiskNoted {
		next.Synced = sortedSet(append(slices.Clone(next.Synced), from))
	} else {
		next.Failed = sortedSet(append(slices.Clone(next.Failed), from))
	}
	w.putDisk(&now)
	w.touch(d.Tenant)
}

// noteTrouble says what the note of a VM's disk waits for, if that may never come. It names no host, since a tenant may be waiting.
func (s *State) noteTrouble(v *VM) string {
	switch d := s.Disk(v.Disk); {
	case d == nil || d.Noting == nil:
	case d.Noting.Awaited == nil:
		return "its new disk boots once hosts have noted it, and most of them are down; the operator can bring them back, or declare them off"
	case slices.Contains(d.Noting.Awaited, d.Host) && slices.Contains(d.Noting.Failed, d.Host):
		return "its new disk boots once a host has noted it, and none that is up can write to its folder"
	}
	return ""
}

// noteEarlierSwitches follows the upgrade from a release that made no notes. It is not for the restore of such a release's backup, which may lack switches.
func (w *write) noteEarlierSwitches() {
	for _, d := range w.disks.Values() {
		if !d.InUse() || d.Since != 0 {
			continue
		}
		v, h, dated := w.FindVM(d.VM), w.editHost(d.Host), *d
		dated.Unnoted = d.Doubted || w.hasOtherDisk(v)
		switch {
		case d.Doubted && (d.Fault != "" || h.Store.Census != 0): // Only its host knows whether a verdict holds it.
			dated.AwaitsCensus, h.Store.Census = true, cmp.Or(h.Store.Census, w.version)
		case !d.Doubted && !v.mayHaveLeft():
			dated.Since = vm.Undated
		}
		w.putDisk(&dated)
	}
}
