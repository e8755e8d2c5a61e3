package disks

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Promise is what no seed may break.
type Promise string

// The promises.
const (
	NotLost       Promise = "No disk is lost"
	NotBlank      Promise = "No VM boots a blank disk unasked"
	NotOld        Promise = "No old copy boots"
	NotTwice      Promise = "No VM runs twice"
	OwnDisk       Promise = "No tenant gets another's disk"
	NotHeldInVain Promise = "No VM is held for a disk that nobody has"
	Ends          Promise = "Every operation ends"
	TrueSuccess   Promise = "A success is true"
	Amended       Promise = "An amendment leaves a host with its whole assignment"
	Recovers      Promise = "Once the faults end, every VM runs and every disk has a record"
)

// truth is what people have asked for. It comes from their requests alone, so a restore or a rollback does not undo it.
// VMs are known by their names, which are never used again.
type truth struct {
	// erasable are the disks that someone has asked to have deleted.
	erasable map[id.Disk]bool
	// abandoned has the last history in which each disk's VM was to go on without it.
	abandoned map[id.Disk]id.Epoch
	// blankAsked has the histories in which each VM was created, or its owner asked for a blank disk, and has not booted since.
	blankAsked map[string][]id.Epoch
	// latest is the newest write to each disk.
	latest map[id.Disk]*write
	// leftBehind is for each copy that a handover had synced when its source's host was declared off. It has the source's last write then.
	// That copy may go on without the writes from the sync up to that one.
	leftBehind map[id.Disk]*write
	// handedTo are the disks for which a source has given its guest up.
	handedTo map[id.Disk]bool
	// lastGuest is the last that has run on each disk.
	lastGuest map[id.Disk]*guest
	// copies are the disks that a move has filled.
	copies map[id.Disk]bool
	switchTruth
	snapshotTruth
}

func newTruth() truth {
	return truth{
		erasable: map[id.Disk]bool{}, abandoned: map[id.Disk]id.Epoch{}, blankAsked: map[string][]id.Epoch{}, latest: map[id.Disk]*write{},
		leftBehind: map[id.Disk]*write{}, handedTo: map[id.Disk]bool{}, lastGuest: map[id.Disk]*guest{}, copies: map[id.Disk]bool{},
		switchTruth: newSwitchTruth(), snapshotTruth: newSnapshotTruth(),
	}
}

func (w *world) fail(p Promise, format string, args ...any) {
	if w.Violation == "" {
		w.Violation = string(p) + ": " + fmt.Sprintf(format, args...)
	}
}

func (w *world) write(f *folder, epoch id.Epoch) {
	f.writes, f.InRun = f.writes+1, true
	f.last = &write{before: f.last, epoch: epoch, content: f.content().changed(f.Disk, f.writes)}
	w.truth.latest[f.Disk] = f.last
}

// mayErase reports whether someone has asked for the deletion of a disk that holds a write.
func (t *truth) mayErase(held *write) bool {
	for disk := range t.erasable {
		if (&folder{last: t.latest[disk]}).holds(held) {
			return true
		}
	}
	return false
}

// checkDeletion wants all that a deleted disk held to be in another, or in one that someone has asked to have deleted.
func (w *world) checkDeletion(h *host, f *folder) {
	if f == nil || f.last == nil || f.last.restored || w.truth.mayErase(f.last) {
		return
	}
	for _, other := range w.hosts {
		if slices.ContainsFunc(other.realFolders(), func(f2 *folder) bool { return f2.holds(f.last) }) {
			return
		}
	}
	w.fail(NotLost, "%s deletes %s, which nobody has asked for", h.name, f.Disk)
}

func (w *world) checkBoot(h *host, spec *vm.Spec, epoch id.Epoch, f *folder) {
	switch {
	case f == nil || f.Blank:
		w.fail(NotBlank, "%s boots %s with no disk", h.name, spec.Name)
		return
	case f.owner != spec.Tenant:
		w.fail(OwnDisk, "%s boots %s on %s", h.name, spec.Name, f.Disk)
	case f.last != w.truth.latest[f.Disk] || h.unmounted:
		w.fail(NotOld, "%s boots %s on a copy of %s", h.name, spec.Name, f.Disk)
	}
	if theirs := w.truth.latest[f.source]; theirs != nil && theirs != f.last && theirs.epoch <= epoch {
		if theirs == w.truth.leftBehind[f.Disk] {
			w.saw("a guest goes on without its dead source's last writes", h.name, f.Disk)
		} else {
			w.fail(NotOld, "%s boots %s on %s, which lacks writes to its source %s", h.name, spec.Name, f.Disk, f.source)
		}
	}
	// A host that is behind may boot a disk that has since been given up. Its VM's network is another's by then.
	current := w.truth.abandoned[f.Disk] < epoch
	if current {
		w.checkSuccession(h, spec.Name, f)
	}
	// A restore gives a VM back the disk that the backup names, however little that holds. It must only never have one made.
	if current && f.last == nil && f.made == epoch {
		// A host that has yet to hear of a restore cannot be acting on what was asked after it.
		answered := func(asked id.Epoch) bool { return asked <= epoch }
		if !slices.ContainsFunc(w.truth.blankAsked[spec.Name], answered) {
			w.fail(NotBlank, "%s boots %s on the blank %s", h.name, spec.Name, f.Disk)
		}
		w.truth.blankAsked[spec.Name] = slices.DeleteFunc(w.truth.blankAsked[spec.Name], answered)
	}
	// No disk ever has two guests. A backup cannot know of a later disk of its VM, whose guest runs until its host hears of the restore.
	for _, other := range w.hosts {
		for _, g := range other.guests {
			if g.runs() && (g.disk.Disk == f.Disk || g.name == spec.Name && g.epoch == epoch && current && w.truth.abandoned[g.disk.Disk] < epoch) {
				w.fail(NotTwice, "%s boots %s, which runs on %s", h.name, spec.Name, other.name)
			}
		}
	}
}

// checkRecovery does as the manual says for VMs that found no room, and for disks that a restore has left missing or holds. It then wants all in order.
func (w *world) checkRecovery() {
	w.settle()
	w.checkNothingSleeps()
	// More room could hide a fault, so whatever has no need of it is judged first.
	w.checkRoom()
	w.checkHolds()
	for _, v := range w.vms() {
		if d := w.log.Disk(v.Disk); d.Refusal == "" && d.Fault == "" {
			w.checkRuns(v)
		}
	}
	for _, h := range w.hosts {
		w.apply(apply.Command{UpdateHost: &apply.UpdateHost{Host: h.id, DiskMiB: new(100 * storeMiB), Overcommit: true}})
	}
	for _, v := range w.vms() {
		if w.log.Disk(v.Disk).Refusal != "" {
			w.edit(v, "start", change.Edit{StartVM: &model.VMRef{ID: v.ID}})
		}
		if w.log.Disk(v.Disk).Signs.Has(vm.Missing) && w.epoch > 1 {
			w.saw("a restore has left a disk missing")
			w.reset(v)
		}
	}
	w.settle()
	for range steps { // Each deletion may bring an earlier one of a VM's later disks to light.
		i := slices.IndexFunc(w.vms(), func(v *model.VM) bool { return w.log.Disk(v.Disk).Signs.Has(vm.LeftBehind) })
		if w.checkHolds(); i < 0 || w.Violation != "" {
			break
		}
		w.settleHold(w.vms()[i])
		w.settle()
	}
	for _, v := range w.vms() {
		w.checkRuns(v)
	}
	w.checkEnded()
	for _, h := range w.hosts {
		for _, f := range h.store.sorted() {
			if w.log.Disk(f.Disk) == nil {
				w.fail(Recovers, "%s has %s, which has no record", h.name, f.Disk)
			}
		}
		for _, d := range w.log.Disks(h.id, "", 1000, func(d *model.Disk) bool { return !d.InUse() }).Items {
			if d.State != vm.DiskKept || h.store.folders[d.ID] == nil {
				w.fail(Recovers, "the record %+v is left over", d)
			}
		}
	}
}

func (w *world) checkRuns(v *model.VM) {
	if v.Second.Since != 0 {
		w.fail(Recovers, "%s is left with the second host %+v, in the move %+v from %+v to %+v", v.Name, v.Second, v.Transfer, w.log.Disk(v.Disk), w.log.Disk(v.NextDisk))
	}
	if !v.Stopped && v.Reported != vm.Running {
		w.fail(Recovers, "%s is in phase %d (%s), with the disk %+v", v.Name, v.Reported, v.Reason, w.log.Disk(v.Disk))
	}
}

// checkRoom wants no host to hold more room than the disks on record would need with an image each.
func (w *world) checkRoom() {
	for _, h := range w.hosts {
		most := 0
		for _, d := range w.log.Disks(h.id, "", 1000, func(d *model.Disk) bool { return d.State != vm.DiskDeleting }).Items {
			most += vm.LayerRoomMiB(d.SizeMiB) + imageFileMiB
		}
		if record, _ := w.log.Host(h.id); record.ReservedMiB > most {
			w.fail(Recovers, "%s has reserved %d MiB for disks that need at most %d", h.name, record.ReservedMiB, most)
		}
	}
}
