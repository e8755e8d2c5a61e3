package disks

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// RecoveredWell is the promise of recoveries, beside those that hold for any switch of disks.
const RecoveredWell Promise = "A recovery is from a dead host, and to the VM's newest sound snapshot"

// RecoveredUnasked is the promise of the recoveries that the log begins.
const RecoveredUnasked Promise = "A VM recovers by itself only if it has asked to, after its wait, and not in a restore"

// RecoveryBoots is the promise that no disk is given up in vain.
const RecoveryBoots Promise = "A VM that is recovered runs before any fault heals, unless it was stopped or in rescue"

const recoveryWait = 2 * time.Minute

// RunWithRecoveries has hosts die under scheduled VMs, and lets anything happen while those are recovered.
func RunWithRecoveries(seed uint64, trace func(string)) Outcome {
	w := newWorld(seed, trace)
	w.nameRepository()
	for round := 0; round < 5 && w.Violation == ""; round++ {
		w.scheduleOne()
		w.settle()
		w.passIntervals(1)
		if w.IntN(3) == 0 {
			w.backups = [][]byte{w.snapshot()}
		}
		w.playDeath(pick(w, w.vms()))
	}
	w.liftProtections()
	w.checkSnapshotsRecover()
	w.endTasks()
	return w.Outcome
}

// RunWithHardRecoveries has a VM's host die beside other troubles, which then last. No step fails.
func RunWithHardRecoveries(seed uint64, trace func(string)) Outcome {
	w := newWorld(seed, trace)
	w.aiming = true
	w.nameRepository()
	w.create(w.tenants[0], w.hosts[0].id)
	w.settle()
	target, inRescue := w.vms()[0].ID, false
	w.safeguard(w.log.FindVM(target), change.SafeguardsPatch{SnapshotEvery: new(int(snapshotInterval / time.Second))})
	w.passIntervals(1)
	switch v := w.log.FindVM(target); seed % 4 {
	case 0:
		w.hosts = append(w.hosts, w.enrol("host-3"), w.enrol("host-4"))
		w.settle()
		for _, h := range w.hosts[3-w.IntN(2):] {
			w.saw("an empty host is off")
			w.maintain(h)
			h.powerOff()
			w.fence(h)
		}
	case 1:
		w.saw("the repository is lost")
		clear(w.objects)
		for _, s := range w.snapshots() {
			w.truth.deleted[s.ID] = true
		}
		w.apply(apply.Command{SetRepository: &apply.SetRepository{Location: vm.Location{Address: "/snapshots"}, Accept: true}})
		w.rest(quietRounds)
	case 2:
		inRescue = w.edit(v, "rescue", change.Edit{RescueVM: &change.RescueVM{VM: model.VMRef{ID: v.ID}, Image: "image"}})
	case 3:
		w.guestOf(v).life.deaf = true
	}
	for death := 0; death < 2 && w.Violation == ""; death++ {
		was := w.log.FindVM(target)
		h := w.host(was.Host)
		h.cut = true
		w.fence(h)
		w.recover(was)
		w.rest(quietRounds)
		now := w.log.FindVM(target)
		if now.Disk == was.Disk {
			w.saw("a recovery is refused")
			break
		}
		if w.guestOf(now).isUp() == inRescue {
			w.fail(RecoveryBoots, "%+v has the disk %+v", now, w.log.Disk(now.Disk))
		}
		h.cut = false
		w.rest(quietRounds)
	}
	w.endTasks()
	return w.Outcome
}

// playDeath strikes a VM's host. One that is only cut off runs its guests on.
func (w *world) playDeath(v *model.VM) {
	if v == nil {
		return
	}
	h := w.host(v.Host)
	w.recover(v) // It must be refused.
	if h.cut = w.IntN(2) == 0; !h.cut {
		h.powerOff()
	}
	w.fence(h)
	h.guestsWrite()
	w.recover(v)
	switch now := w.log.FindVM(v.ID); w.IntN(5) {
	case 0:
		w.rest(w.IntN(4))
		w.host(now.Host).powerOff()
		w.fence(w.host(now.Host))
		w.saw("a host dies in a recovery")
		w.recover(w.log.FindVM(v.ID))
	case 1:
		w.rest(quietRounds)
		w.restore()
		w.runSchedules(2 * recoveryWait)
	case 2:
		for range 200 {
			w.step()
		}
	}
	w.rest(quietRounds)
}

// recover has the VM do it by itself, or asks as its tenant, or as the operator.
func (w *world) recover(v *model.VM) {
	if how := w.IntN(3); how == 0 {
		w.safeguard(v, change.SafeguardsPatch{RecoverAfter: new(int(recoveryWait / time.Second))})
		for range 5 {
			w.runSchedules(recoveryWait / 3)
		}
	} else if how == 1 {
		w.edit(v, "recover", change.Edit{RecoverVM: &model.VMRef{ID: v.ID}})
	} else if w.empty(&operation{what: "drain from snapshots"}, &apply.DrainHost{Host: v.Host, FromSnapshots: true}) {
		w.uncordon(w.host(v.Host))
	}
}

// followRecoveries comes after each command. Nobody has asked for the old disk's deletion, so the other checks want that kept.
func (w *world) followRecoveries(before *store.View, unasked bool) {
	for _, h := range w.hosts {
		if len(before.Ledger().Host(h.id).Sessions) > 0 || before.Ledger().Held() {
			h.heldAt = w.now
		}
	}
	for _, v := range w.vms() {
		was := before.FindVM(v.ID)
		if v.Recovering == 0 || was == nil || was.Disk == v.Disk {
			continue
		}
		w.saw("a VM is recovered", v.Name, was.Disk, v.Disk)
		w.dropClaims(v.ID)
		for _, disk := range disksInUse(was) {
			w.truth.abandoned[disk] = w.epoch
		}
		if unasked {
			w.saw("a VM recovers by itself", v.Name)
			if lost := w.now.Sub(w.host(was.Host).heldAt); was.Safeguards.RecoverAfter == 0 || lost < recoveryWait {
				w.fail(RecoveredUnasked, "%s does so after %v", v.Name, lost)
			}
		}
		later := slices.ContainsFunc(w.log.SnapshotsOfVM(v.ID), func(s *model.DiskSnapshot) bool {
			return s.IsSound() && s.Version > w.log.FindSnapshot(v.Recovering).Version
		})
		if was.Recovering == 0 && (later || before.HostEntry(was.Host).ReachesStore() || w.log.Disk(was.Disk).State != vm.DiskKept) {
			w.fail(RecoveredWell, "%s leaves %+v for %s", v.Name, w.log.Disk(was.Disk), v.Recovering)
		}
	}
}
