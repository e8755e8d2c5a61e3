package apply

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// followTransfersOfDisk follows any change of a disk's record, and keeps the other host of a copy informed.
func (w *write) followTransfersOfDisk(was, now *model.Disk) {
	for _, d := range [...]*model.Disk{was, now} {
		if d == nil {
			continue
		}
		if to := w.CopyOf(d); to != nil {
			w.reassignVM(w.EditHost(to.Host), to.VM)
			w.toAdvance = append(w.toAdvance, to.Host)
		}
		if d.Handover != 0 {
			w.toWake = append(w.toWake, d.VM)
		}
		if d.State != vm.DiskStaged {
			continue
		}
		w.toAdvance = append(w.toAdvance, d.Host, d.Source.Host)
		if source := w.EditHost(d.Source.Host); source != nil {
			w.reassignVM(source, d.VM)
			if original := w.Disk(d.Source.Disk); original != nil && original.VM != d.VM { // A kept disk may have been another VM's.
				w.reassignVM(source, original.VM)
			}
		}
	}
}

// followTransfersOfHost follows a change in whether, or where, a host can be reached.
func (w *write) followTransfersOfHost(target id.Host) {
	for _, t := range w.Ledger().Host(target).Tenants() {
		w.wakeSeconded(t)
	}
	for _, d := range w.StagedAt(target) {
		w.reassignVM(w.EditHost(d.Host), d.VM)
		w.followTransfersOfDisk(nil, d)
		w.touch(d.Tenant)
	}
}

// advanceTransfers is among the last steps of every command. One transfer's end may give another its turn.
func (w *write) advanceTransfers() {
	for len(w.toAdvance)+len(w.toWake) > 0 {
		hosts, woken := model.SortedSet(w.toAdvance), model.SortedSet(w.toWake)
		w.toAdvance, w.toWake = nil, nil
		for _, v := range woken {
			w.advanceSeconded(v)
		}
		for _, h := range hosts {
			for _, d := range w.StagedAt(h) {
				if v := w.FindVM(d.VM); v != nil && v.NextDisk == d.ID {
					w.advance(v, w.Disk(d.ID))
				}
			}
		}
	}
}

// advance takes a transfer's next step, if it can.
func (w *write) advance(v *model.VM, staged *model.Disk) {
	step := v.Transfer.Step
	switch why := w.obstacle(v, staged); {
	case v.MayHaveLeft():
		w.advanceHandover(v, staged, why)
	case step == model.TransferCopying && w.Ledger().Floor(v.Tenant) == w.version:
		w.awaitOwnVersion(v)
	case staged.Signs.Has(vm.NeverMade) && v.Transfer.To != 0 && w.Disk(v.Disk).State == vm.DiskClaimed && staged.Source.Frozen:
		w.finishTransfer(v, "its disk had yet to be made", func(d *change.Draft, v *model.VM) { d.Move(v, v.Transfer.To, v.Transfer.Pin) })
	case why != "":
		w.abandonTransfer(v, why)
	case v.Transfer.To != 0 && w.Disk(v.Disk).AwaitsCensus:
	case step == model.TransferBinding || step == model.TransferPreparing && v.StaysUp():
		w.approachHandover(v, staged)
	case step == model.TransferPreparing && (staged.Prepared || w.Disk(v.Disk).State == vm.DiskClaimed) && w.HasTurn(v):
		w.stepTransfer(v, "ask the guest of VM "+v.Name+" to shut down, to move it with its disk", func(v *model.VM) {
			v.Transfer.Step = model.TransferStopping
			v.RestartKeepingForce()
		})
	case step == model.TransferStopping && v.IsOff() && w.Capturing(v.ID) == nil:
		w.stepTransfer(v, "copy the disk of VM "+v.Name+", whose guest is off", func(v *model.VM) { v.Transfer.Step = model.TransferCopying })
		frozen := *w.Disk(staged.ID)
		frozen.Source = new(*staged.Source)
		frozen.Source.Frozen = true
		w.putDisk(&frozen)
	case step == model.TransferCopying && staged.Filled:
		w.switchToStaged(v, staged)
	}
}

// obstacle returns why a transfer cannot be finished, however long it waits.
func (w *write) obstacle(v *model.VM, staged *model.Disk) string {
	target, original := w.HostEntry(staged.Host), w.Disk(staged.Source.Disk)
	switch {
	case staged.Fault != "":
		return staged.Fault
	case v.Transfer.To != 0 && (target.Cordoned || target.Revoked || w.Ledger().Host(target.ID).Off):
		return "the host that it was bound for has been cordoned, revoked or declared off"
	case staged.Source.Disk != 0 && (original == nil || v.Transfer.To == 0 && original.State != vm.DiskKept):
		return "the kept disk is gone"
	case original != nil && original.Superseded != "":
		return original.Superseded
	}
	return ""
}

// stepTransfer stores a step that is no edit of the owner's, so the VM's Version stays.
func (w *write) stepTransfer(v *model.VM, what string, step func(*model.VM)) {
	next := *v
	step(&next)
	w.KeepCrash(v, &next)
	w.followDebt(v, &next)
	w.followDisk(w.newDraft(), v, &next)
	w.StoreVM(model.Diff[model.VM]{Before: v, After: &next})
	w.reassignVM(w.EditHost(v.Host), v.ID)
	w.touch(v.Tenant)
	w.toAdvance = append(w.toAdvance, v.Host)
	w.wake(v)
	w.recordDiffs(w.record(v.Tenant, what), nil, []model.Diff[model.VM]{{Before: v, After: &next}})
}

func (w *write) switchToStaged(v *model.VM, staged *model.Disk) {
	p := place.New(w.View)
	switch refusal := cmp.Or(w.CheckDiskQuota(v, staged.SizeMiB), w.CheckMayKeep(v, staged.Unproved)); {
	case refusal != nil:
		w.abandonTransfer(v, refusal.Message)
	case v.Transfer.To != 0 && p.Crowded(p.Slot(v.Transfer.To)):
		w.abandonTransfer(v, targetCrowded)
	case v.Transfer.To != 0:
		w.finishTransfer(v, "its disk has been copied and verified", func(d *change.Draft, v *model.VM) {
			pin := v.Transfer.Pin
			d.SwitchDisk(v)
			v.Pinned = pin
		})
	default:
		w.finishTransfer(v, "", (*change.Draft).SwitchDisk)
	}
}

// finishTransfer ends a transfer that has done its work. The writes that waited for it then wait for the VM to start.
func (w *write) finishTransfer(v *model.VM, why string, finish func(*change.Draft, *model.VM)) {
	d := w.newDraft()
	d.Finishes = true
	now := d.VMs.Edit(v.ID, v)
	finish(d, now)
	w.KeepCrash(v, now)
	now.Transfer = model.Transfer{}
	if now.Host != v.Host {
		w.commitMoves(d, why)
		return
	}
	diffs, replacement := w.commit(d).VMs, fmt.Sprint("the imported disk ", now.Disk)
	if snapshot := w.FindSnapshot(w.Disk(now.Disk).Snapshot); snapshot != nil {
		replacement = fmt.Sprintf("disk %s, made of %s", now.Disk, snapshot)
	}
	fate := "deleted"
	if old := w.Disk(v.Disk); old != nil && old.Replaced {
		fate = "kept"
	}
	w.recordDiffs(w.record(v.Tenant, fmt.Sprintf("replace disk %s of VM %s, which is %s, with %s", v.Disk, v.Name, fate, replacement)), nil, diffs)
	w.touch(v.Tenant)
}

// abandonTransfer leaves the VM as it was before, with its old disk.
func (w *write) abandonTransfer(v *model.VM, why string) {
	what := v.Transfer.Failure(v.Name, why)
	w.failTransferAsks(v.ID, what)
	w.stepTransfer(v, what, w.EndTransfer)
}

// followReplacedTransfer comes before an edit of a VM is stored, and fails the writes that waited for a transfer which the edit ends.
// A VM that is deleted fails no drain, since that wants only that it leave.
func (w *write) followReplacedTransfer(d *change.Draft, was, now *model.VM) {
	if was.Transfer.To != 0 && now == nil {
		isMove := func(a model.Ask) bool { return a.Staged == was.NextDisk && !w.AwaitsVMs(id.Fleet, a.Version) }
		w.endDebt(was.ID, isMove, func(model.Ask) *model.Failure {
			return &model.Failure{VM: was.ID, Why: fmt.Sprintf("VM %s was deleted before it had moved", was.Name)}
		})
	}
	if w.HoldsStartBack(was) && now != nil && now.Stopped && now.NextDisk == 0 {
		w.abandon(was.ID, change.InMaintenance(was).Message)
	}
	if was.NextDisk != 0 && now != nil && now.NextDisk != was.NextDisk && !d.Finishes {
		w.failTransferAsks(was.ID, fmt.Sprintf("a later change has called off the copy of the disk of VM %s", was.Name))
	}
}

// forgetTransfer is for a restore, which cannot know how far a transfer has come since the backup. It leaves the VM's Boot to the caller.
func (w *write) forgetTransfer(v *model.VM) *model.VM {
	if v.NextDisk == 0 {
		return v
	}
	what := v.Transfer.Failure(v.Name, "the cluster has been restored")
	w.failTransferAsks(v.ID, what)
	plain := *v
	plain.NextDisk, plain.Transfer = 0, model.Transfer{}
	w.StoreVM(model.Diff[model.VM]{Before: v, After: &plain})
	w.recordDiffs(w.record(v.Tenant, what), nil, []model.Diff[model.VM]{{Before: v, After: &plain}})
	return &plain
}
