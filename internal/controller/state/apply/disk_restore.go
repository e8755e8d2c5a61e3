package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// beginCensus follows the restore of a backup that had this version.
func (w *write) beginCensus(backup id.Version) {
	hosts, ofGuests := w.HostsByName(), 0
	for _, target := range hosts {
		ofGuests += model.CountTrue(w.HostEntry(target).Kind == vm.Guests)
	}
	for _, target := range hosts {
		h := w.EditHost(target)
		if h.Kind != vm.Guests && (h.Kind != 0 || w.DiskCount() == 0) { // A host that had yet to start may have taken guests since.
			continue
		}
		if h.Store.Census == 0 { // Otherwise it has yet to tell what an earlier backup lacked.
			h.Store.CensusAfter = backup
		}
		h.Store.Census, h.Store.CensusOf, h.Store.CensusBlind = w.version, ofGuests, false
	}
}

// restoreDisks lets VMs keep the disks that they boot from. Each may have run since the backup, so none is made blank.
// A staged one may have come into use since, so it is neither filled nor deleted, and its host reports it as a stray.
func (w *write) restoreDisks(h *store.HostEntry) {
	for _, d := range h.Disks() {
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

// followCensus comes after a host that may have owed its census has ceased to. The disks of a host that is declared off wait for its own.
func (w *write) followCensus() {
	asked, heard := 0, 0
	for h := range w.EachHost() {
		if w.OwesCensus(h) {
			return
		}
		asked, heard = max(asked, h.Store.CensusOf), heard+model.CountTrue(h.Store.CensusOf != 0 && h.Store.Census == 0 && !h.Store.CensusBlind)
	}
	for _, d := range w.AllDisks() {
		if d.Doubted && w.HostEntry(d.Host).Store.Census == 0 {
			// A switch away from it may have been noted only by its own host and one other.
			counted, unwitnessed := *d, w.HostEntry(d.Host).Store.CensusBlind && heard+1 < asked
			counted.AwaitsCensus, counted.Unvouched = false, (d.AwaitsCensus || d.Unvouched) && (unwitnessed || 2*heard < asked)
			w.putDisk(&counted)
			w.toNote = append(w.toNote, d.VM) // The host may have shown that a later disk is gone.
		}
	}
}

func (w *write) recallSwitch(n vm.Note) {
	if d := w.Recalled(n); d != nil {
		w.putDisk(d)
	}
}

// followStray follows the finding of a disk that the log lacked. Its host must note which disk the VM has now.
// Releases before 0.6.0 noted no switch, so for a backup of theirs any stray counts as later.
func (w *write) followStray(stray *model.Disk) {
	found := stray.Note()
	found.Version = vm.Undated
	w.recallSwitch(found)
	if d := w.CurrentDisk(stray.Tenant, stray.VM); d != nil && !d.Unnoted {
		contested := *d
		contested.Unnoted = true
		w.putDisk(&contested)
	}
}

// locateLater comes before a kept disk's record ends, so that its note then counts as settled, on whichever host it was found.
func (w *write) locateLater(kept *model.Disk) {
	d := w.CurrentDisk(kept.Tenant, kept.VM)
	if d == nil {
		return
	}
	if i := slices.IndexFunc(d.Later.All(), func(n vm.Note) bool { return n.Disk == kept.ID }); i >= 0 {
		located := *d
		located.Later = &model.LaterDisks{Notes: slices.Clone(d.Later.Notes)}
		located.Later.Notes[i].Host = kept.Host
		w.putDisk(&located)
	}
}

// judgeDoubted follows the census. That has told of any verdict on the disk, so one that still stands is for a disk that is gone.
func (w *write) judgeDoubted(d *model.Disk) {
	if !d.Doubted || d.AwaitsCensus {
		return
	}
	judged := *d
	judged.Superseded = w.WhySuperseded(d)
	judged.Reclaimed = judged.Superseded == ""
	w.putDisk(&judged)
}

// noteRanOn lets the disk of a guest that still runs be saved during the census. That does not clear the disk,
// since its host may have been cut off while the VM went on elsewhere.
func (w *write) noteRanOn(d *model.Disk) {
	if d != nil && d.Doubted {
		running := *d
		running.RanOn = true
		w.putDisk(&running)
	}
}

// trustDisk takes a disk for its VM's newest, since the census has found no later, or the operator says so.
func (w *write) trustDisk(d *model.Disk) {
	if !d.Doubted {
		return
	}
	if w.MayHaveUnlisted(d) {
		w.markUnlisted(d.Tenant, d.VM)
	}
	trusted := d.BeyondDoubt()
	trusted.Since = w.nextNote(d)
	w.putDisk(trusted)
}
