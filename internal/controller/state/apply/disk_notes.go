package apply

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// nextNote is the version for a note that must outrank all that is known of a VM whose disk this is, or was.
// The log's own would do, but for a restore under a clock that is behind.
func (w *write) nextNote(d *model.Disk) id.Version {
	next := max(w.version, d.Since+1)
	for _, n := range d.Later.All() {
		next = max(next, n.Version+1)
	}
	return next
}

// markUnlisted is for a VM that may have a disk on a host which can no longer be asked. That host may enrol again, or be in a backup.
func (w *write) markUnlisted(t id.Tenant, of id.VM) {
	if v := w.FindVM(of); v != nil && v.Tenant == t && v.Disk != 0 && !v.HasUnlistedDisk {
		marked := *v
		marked.HasUnlistedDisk = true
		w.StoreVM(model.Diff[model.VM]{Before: v, After: &marked})
		w.toNote = append(w.toNote, of)
	}
}

// followNotesOfDisk follows any change of a disk's record. It tells the hosts whose notes that changes, and has the VM's next step looked for.
func (w *write) followNotesOfDisk(was, now *model.Disk) {
	if was != nil && now != nil && was.Standing() == now.Standing() {
		return
	}
	d := cmp.Or(now, was)
	hosts := slices.Concat(was.AwaitedHosts(), now.AwaitedHosts())
	hosts = slices.DeleteFunc(hosts, func(h id.Host) bool {
		return slices.Contains(was.AwaitedHosts(), h) && slices.Contains(now.AwaitedHosts(), h)
	})
	for _, left := range w.LeftBy(d.Tenant, d.VM) {
		hosts = append(hosts, left.Host)
	}
	for _, target := range hosts {
		if h := w.EditHost(target); h != nil {
			w.reassignVM(h, d.VM)
		}
	}
	if current := w.CurrentDisk(d.Tenant, d.VM); current != nil && (current.Unnoted || current.Doubted) || d.InUse() && d.Unnoted {
		w.toNote = append(w.toNote, d.VM)
	}
}

// followNotesOfHost follows a change in whether a host can take notes, or counts as off.
func (w *write) followNotesOfHost(h id.Host) {
	for _, d := range slices.Concat(w.AwaitingNoteAt(h), w.AwaitingNoteAt(0)) {
		w.toNote = append(w.toNote, d.VM)
	}
}

// advanceNotes is among the last steps of every command. The hosts do not change meanwhile, so it looks through them once at most.
func (w *write) advanceNotes() {
	var found *store.Noters
	noters := func() store.Noters {
		if found == nil {
			found = new(w.FindNoters())
		}
		return *found
	}
	for len(w.toNote) > 0 {
		vms := model.SortedSet(w.toNote)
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
func (w *write) beginNote(v *model.VM, d *model.Disk) {
	if !d.Unnoted || d.Noting != nil || d.State != vm.DiskReady || d.Fault != "" || v.MayHaveLeft() {
		return
	}
	if d.Doubted && (d.AwaitsCensus || d.Superseded != "" || v.Stopped || v.Halted()) {
		return
	}
	w.trustDisk(d)
	begun := *w.Disk(d.ID)
	begun.Since, begun.Noting = w.nextNote(&begun), &model.Noting{Awaited: []id.Host{d.Host}}
	w.putDisk(&begun)
}

// advanceNote works out whom the note still waits for, and lets the disk boot if that is nobody.
func (w *write) advanceNote(v *model.VM, d *model.Disk, find func() store.Noters) {
	if d.Noting == nil {
		return
	}
	next, widely, tooFew := model.Noting{Synced: d.Noting.Synced, Failed: d.Noting.Failed}, v.HasUnlistedDisk, false
	await := func(h id.Host) (canNote bool) {
		switch {
		case slices.Contains(next.Synced, h):
		case (h == d.Host || w.HostEntry(h).TakesNotes()) && !slices.Contains(next.Failed, h):
			next.Awaited = append(next.Awaited, h)
		default:
			return false
		}
		return true
	}
	widely = !await(d.Host) || widely
	for _, left := range w.LeftBy(d.Tenant, d.VM) {
		widely = !await(left.Host) || widely
	}
	if widely {
		others := find()
		for _, h := range others.Hosts {
			await(h)
		}
		tooFew = others.TooFew
	}
	if next.Awaited == nil && next.Synced == nil { // Its own host keeps trying.
		next.Awaited = []id.Host{d.Host}
	}
	now := *d
	switch next.Awaited = model.SortedSet(next.Awaited); {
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

// hearNote takes a host's word that it has a note, or cannot write it.
func (w *write) hearNote(from id.Host, status vm.DiskStatus) {
	d := w.AnswersNote(from, status)
	if d == nil {
		w.recallSwitch(status.Note)
		return
	}
	now, next := *d, *d.Noting
	if now.Noting = &next; status.Condition == vm.DiskNoted {
		next.Synced = model.SortedSet(append(slices.Clone(next.Synced), from))
	} else {
		next.Failed = model.SortedSet(append(slices.Clone(next.Failed), from))
	}
	w.putDisk(&now)
	w.touch(d.Tenant)
}

// noteEarlierSwitches follows the upgrade from a release that made no notes. It is not for the restore of such a release's backup, which may lack switches.
func (w *write) noteEarlierSwitches() {
	for _, d := range w.AllDisks() {
		if !d.InUse() || d.Since != 0 {
			continue
		}
		v, h, dated := w.FindVM(d.VM), w.EditHost(d.Host), *d
		dated.Unnoted = d.Doubted || w.HasOtherDisk(v)
		switch {
		case d.Doubted && (d.Fault != "" || h.Store.Census != 0): // Only its host knows whether a verdict holds it.
			dated.AwaitsCensus, h.Store.Census = true, cmp.Or(h.Store.Census, w.version)
		case !d.Doubted && !v.MayHaveLeft():
			dated.Since = vm.Undated
		}
		w.putDisk(&dated)
	}
}
