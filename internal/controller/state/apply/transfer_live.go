package apply

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func whyPaused(v *model.VM) string {
	if v.Signs.Has(vm.WritesFail) {
		return "its guest is paused, since " + vm.WritesFail.String()
	}
	return "its guest is paused, since its host's store is full; free some room, or cut its power with a forced move"
}

// approachHandover takes the steps at which the move can still be given up at once.
func (w *write) approachHandover(v *model.VM, staged *model.Disk) {
	switch step := v.Transfer.Step; {
	case !v.StaysUp():
		w.stepTransfer(v, "move VM "+v.Name+" with its guest off after all", func(v *model.VM) { v.Transfer.Step = model.TransferPreparing })
	case v.Signs.Has(vm.NoRoom):
		w.abandonTransfer(v, whyPaused(v))
	case v.Reported == vm.Ignored:
		w.abandonTransfer(v, "its guest has yet to obey a reboot; start the VM to call that off, or move it cold")
	case w.GrowthTrouble(v) != "":
		w.abandonTransfer(v, w.GrowthTrouble(v))
	case v.Reported != vm.Running || w.DiskGrows(v):
	case step == model.TransferPreparing && staged.Prepared && v.Second == model.SecondHost{} && w.HasTurn(v):
		w.bindSecond(v)
	case step == model.TransferBinding && w.Enforced(v.Tenant, v.Second.Since) && w.HostEntry(v.Transfer.To).ReachesStore() && w.Capturing(v.ID) == nil:
		for _, disk := range [...]id.Disk{v.Disk, v.NextDisk} {
			offered := *w.Disk(disk)
			offered.Handover, offered.Verdict, offered.Reclaimed = v.NextDisk, vm.Verdict{}, false
			if disk == v.NextDisk {
				offered.Since = w.nextNote(w.Disk(v.Disk))
			}
			w.putDisk(&offered)
		}
		w.stepTransfer(v, "let the running guest of VM "+v.Name+" be handed to another host", func(v *model.VM) {
			v.Transfer.Step, v.Transfer.Boot = model.TransferMirroring, v.Boot
		})
	}
}

// advanceHandover is advance for a VM that MayHaveLeft.
func (w *write) advanceHandover(v *model.VM, staged *model.Disk, obstacle string) {
	targetUp := w.HostEntry(staged.Host).ReachesStore()
	arrived := staged.Filled && staged.Fault == "" && targetUp
	switch {
	case w.HasStayed(v) && v.Transfer.Recalled == "":
		w.beginAgain(v)
	case w.HasStayed(v):
		w.abandonTransfer(v, v.Transfer.Recalled)
	case arrived && (w.HasLeft(v) || w.Ledger().Host(v.Host).Off):
		w.followGuest(v)
	case w.HasLeft(v) && w.Ledger().Host(staged.Host).Off:
		reclaimed := *w.Disk(v.Disk)
		reclaimed.Reclaimed = true
		w.putDisk(&reclaimed)
		w.setPhase(*v, 0, "", 0) // Its host's last word was of the guest that has left.
		w.abandonTransfer(w.FindVM(v.ID), "the host that took its guest is declared off, so it boots from its disk as that was at the handover; that host keeps any later writes")
	case w.HasLeft(v) || v.Transfer.Step == model.TransferRecalling:
	case !v.StaysUp() || v.Boot != v.Transfer.Boot:
		w.recall(v, "")
	case v.Signs.Has(vm.NoRoom):
		w.recall(v, whyPaused(v))
	case obstacle != "":
		w.recall(v, obstacle)
	case !targetUp:
		w.recall(v, "the host that it was bound for is down or lacks its store")
	case staged.Filled: // A target says so only once it has heard the verdict, or has ceased to wait for it.
		w.recall(v, "its host did not give the guest up: it is shutting down or cannot write to its store, or the two hosts lost each other in the handover")
	}
}

func (w *write) recall(v *model.VM, why string) {
	w.stepTransfer(v, "ask the host of VM "+v.Name+" to keep its guest, unless that has left", func(v *model.VM) {
		v.Transfer.Step, v.Transfer.Recalled = model.TransferRecalling, why
	})
}

// followGuest switches the VM to its target, with no restart.
func (w *write) followGuest(v *model.VM) {
	if w.hasChanged(v.Tenant) {
		return
	}
	told, why := w.HasLeft(v), "its running guest has been handed over"
	if !told {
		why = "its host was declared off in the handover of its guest, and keeps its former disk"
	}
	tooLate := &model.Failure{VM: v.ID, Why: fmt.Sprintf("the guest of VM %s had already left, and the VM has moved", v.Name)}
	if w.HostEntry(v.Transfer.To).Cordoned {
		tooLate.Why += " to a cordoned host; drain that again to empty it"
	}
	w.endDebt(v.ID, func(a model.Ask) bool { return a.Stay && a.Staged == v.NextDisk }, func(model.Ask) *model.Failure { return tooLate })
	former := w.Disk(v.Disk)
	w.finishTransfer(v, why, func(_ *change.Draft, v *model.VM) {
		v.Host, v.Second, v.Pinned = v.Transfer.To, model.SecondHost{Host: v.Host, Since: w.version, Former: true}, v.Transfer.Pin
		v.Disk, v.NextDisk, v.Placed, v.Recovering = v.NextDisk, 0, w.version, 0
		v.Reported, v.Reason, v.Signs, v.Heard = 0, "", 0, model.Sent{}
	})
	if !told { // The source may have resumed the guest, and taken more writes.
		w.keepDisk(former)
	}
}

// beginAgain gives a move another staged disk, since the target may hold the last as whole. The writes that wait for the move go on waiting.
func (w *write) beginAgain(v *model.VM) {
	d := w.newDraft()
	d.Finishes = true
	now, t := d.VMs.Edit(v.ID, v), v.Transfer
	d.StageMove(now, model.Transfer{To: t.To, Pin: t.Pin, Force: t.Force, Live: t.Live})
	d.Asked = nil
	w.commitStep(d, v, "begin the move of VM "+v.Name+" again")
	if owed := w.Debt(v.ID); owed != nil {
		next := *owed
		next.Asks = slices.Clone(owed.Asks)
		for i, a := range next.Asks {
			if a.Staged == v.NextDisk {
				next.Asks[i].Staged = now.NextDisk
			}
		}
		w.StoreDebt(&next)
	}
}

// commitStep is stepTransfer for a step that changes the VM's disks or its binding.
func (w *write) commitStep(d *change.Draft, v *model.VM, what string) {
	diffs := w.commit(d).VMs
	w.recordDiffs(w.record(v.Tenant, what), nil, diffs)
	w.touch(v.Tenant)
}

// keepDisk spares a disk that has just been retired. It takes the record from before that, since retiring can drop a record.
func (w *write) keepDisk(d *model.Disk) {
	kept := d.Retired(true)
	kept.State, kept.MayBeOccupied = vm.DiskKept, true
	w.putDisk(kept)
}
