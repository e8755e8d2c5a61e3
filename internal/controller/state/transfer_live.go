package state

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Once the log has allowed a handover, it no longer knows where the guest is: the hosts need not ask it again. So from then on it
// cannot end the move by itself. It recalls the offer, and follows the source's vm.Verdict. It goes without that word only if the
// operator declares a host off, discards the disk or restores a backup, and it then keeps the disk that it turns away from.

// mayHaveLeft reports whether the log has allowed the VM's handover, and has yet to follow its outcome.
func (v *VM) mayHaveLeft() bool { return v.Transfer.Step >= TransferMirroring }

// staysUp reports whether the VM's move must take its guest along running.
func (v *VM) staysUp() bool { return v.Transfer.Live && !v.Stopped && !v.isOff() }

// hasLeft and hasStayed are for a VM that mayHaveLeft. The target repeats the source's word, so either host's report will do.
func (s *State) hasLeft(v *VM) bool {
	return s.Disk(v.Disk).Verdict.Left || s.Disk(v.NextDisk).Verdict.Left
}

func (s *State) hasStayed(v *VM) bool { return s.Disk(v.Disk).Verdict == vm.Verdict{On: v.NextDisk} }

// isBetweenHosts reports whether the source has given the guest up, and the target has not spoken for it.
func (s *State) isBetweenHosts(v *VM) bool {
	return v.mayHaveLeft() && s.hasLeft(v) || v.Second.Former && v.Reported == 0 && v.Heard == Sent{} && !v.Stopped && s.ledger.Live(v.Host)
}

func (s *State) departure(d *Disk) vm.Departure {
	if d.Handover == 0 || d.Reclaimed {
		return vm.Departure{Reclaim: d.Reclaimed && d.InUse()}
	}
	switch v := s.FindVM(d.VM); {
	case v == nil:
	case v.Disk == d.ID && v.Transfer.Step == TransferMirroring:
		staged := s.Disk(v.NextDisk)
		return vm.Departure{Offer: staged.ID, To: staged.Host, At: staged.Since}
	case v.Disk == d.ID && v.Transfer.Step == TransferRecalling:
		return vm.Departure{Recall: v.NextDisk}
	case d.State == vm.DiskDeleting && d.Handover == v.Disk:
		return vm.Departure{Linger: v.Second.Host == d.Host && v.Floating != 0}
	}
	return vm.Departure{}
}

func whyPaused(v *VM) string {
	if v.Signs.Has(vm.WritesFail) {
		return "its guest is paused, since " + vm.WritesFail.String()
	}
	return "its guest is paused, since its host's store is full; free some room, or cut its power with a forced move"
}

// approachHandover takes the steps at which the move can still be given up at once.
func (w *write) approachHandover(v *VM, staged *Disk) {
	switch step := v.Transfer.Step; {
	case !v.staysUp():
		w.stepTransfer(v, "move VM "+v.Name+" with its guest off after all", func(v *VM) { v.Transfer.Step = TransferPreparing })
	case v.Signs.Has(vm.NoRoom):
		w.abandonTransfer(v, whyPaused(v))
	case v.Reported == vm.Ignored:
		w.abandonTransfer(v, "its guest has yet to obey a reboot; start the VM to call that off, or move it cold")
	case w.growthTrouble(v) != "":
		w.abandonTransfer(v, w.growthTrouble(v))
	case v.Reported != vm.Running || w.diskGrows(v):
	case step == TransferPreparing && staged.Prepared && v.Second == SecondHost{} && w.hasTurn(v):
		w.bindSecond(v)
	case step == TransferBinding && w.Enforced(v.Tenant, v.Second.Since) && w.hosts.Get(v.Transfer.To).reachesStore():
		for _, disk := range [...]id.Disk{v.Disk, v.NextDisk} {
			offered := *w.Disk(disk)
			offered.Handover, offered.Verdict, offered.Reclaimed = v.NextDisk, vm.Verdict{}, false
			if disk == v.NextDisk {
				offered.Since = w.nextNote(w.Disk(v.Disk))
			}
			w.putDisk(&offered)
		}
		w.stepTransfer(v, "let the running guest of VM "+v.Name+" be handed to another host", func(v *VM) {
			v.Transfer.Step, v.Transfer.Boot = TransferMirroring, v.Boot
		})
	}
}

// advanceHandover is advance for a VM that mayHaveLeft.
func (w *write) advanceHandover(v *VM, staged *Disk, obstacle string) {
	targetUp := w.hosts.Get(staged.Host).reachesStore()
	arrived := staged.Filled && staged.Fault == "" && targetUp
	switch {
	case w.hasStayed(v) && v.Transfer.Recalled == "":
		w.beginAgain(v)
	case w.hasStayed(v):
		w.abandonTransfer(v, v.Transfer.Recalled)
	case arrived && (w.hasLeft(v) || w.ledger.Host(v.Host).Off):
		w.followGuest(v)
	case w.hasLeft(v) && w.ledger.Host(staged.Host).Off:
		reclaimed := *w.Disk(v.Disk)
		reclaimed.Reclaimed = true
		w.putDisk(&reclaimed)
		w.setPhase(*v, 0, "", 0) // Its host's last word was of the guest that has left.
		w.abandonTransfer(w.FindVM(v.ID), "the host that took its guest is declared off, so it boots from its disk as that was at the handover; that host keeps any later writes")
	case w.hasLeft(v) || v.Transfer.Step == TransferRecalling:
	case !v.staysUp() || v.Boot != v.Transfer.Boot:
		w.recall(v, "")
	case v.Signs.Has(vm.NoRoom):
		w.recall(v, whyPaused(v))
	case obstacle != "":
		w.recall(v, obstacle)
	case !targetUp:
		w.recall(v, "the host that it was bound for is down or lacks its store")
	case staged.Filled: // A target says so only once it has heard the verdict, or has ceased to wait for it.
		w.recall(v, "its host did not give the guest up: it is shutting down, or the two hosts lost each other in the handover")
	}
}

func (w *write) recall(v *VM, why string) {
	w.stepTransfer(v, "ask the host of VM "+v.Name+" to keep its guest, unless that has left", func(v *VM) {
		v.Transfer.Step, v.Transfer.Recalled = TransferRecalling, why
	})
}

// followGuest switches the VM to its target, with no restart.
func (w *write) followGuest(v *VM) {
	if w.hasChanged(v.Tenant) {
		return
	}
	told, why := w.hasLeft(v), "its running guest has been handed over"
	if !told {
		why = "its host was declared off in the handover of its guest, and keeps its former disk"
	}
	tooLate := &Failure{v.ID, fmt.Sprintf("the guest of VM %s had already left, and the VM has moved", v.Name)}
	if w.hosts.Get(v.Transfer.To).Cordoned {
		tooLate.Why += " to a cordoned host; drain that again to empty it"
	}
	w.endDebt(v.ID, func(a ask) bool { return a.Stay && a.Staged == v.NextDisk }, func(ask) *Failure { return tooLate })
	former := w.Disk(v.Disk)
	w.finishTransfer(v, why, func(_ *draft, v *VM) {
		v.Host, v.Second, v.Pinned = v.Transfer.To, SecondHost{v.Host, w.version, true}, v.Transfer.Pin
		v.Disk, v.NextDisk, v.Placed = v.NextDisk, 0, w.version
		v.Reported, v.Reason, v.Signs, v.Heard = 0, "", 0, Sent{}
	})
	if !told { // The source may have resumed the guest, and taken more writes.
		w.keepDisk(former)
	}
}

// beginAgain gives a move another staged disk, since the target may hold the last as whole. The writes that wait for the move go on waiting.
func (w *write) beginAgain(v *VM) {
	d := w.newDraft()
	d.finishes = true
	now, t := d.vms.edit(v.ID, v), v.Transfer
	d.stageMove(now, Transfer{To: t.To, Pin: t.Pin, Force: t.Force, Live: t.Live})
	d.asked = nil
	w.commitStep(d, v, "begin the move of VM "+v.Name+" again")
	if owed := w.operations.debt.Get(v.ID); owed != nil {
		next := *owed
		next.Asks = slices.Clone(owed.Asks)
		for i, a := range next.Asks {
			if a.Staged == v.NextDisk {
				next.Asks[i].Staged = now.NextDisk
			}
		}
		w.storeDebt(&next)
	}
}

// commitStep is stepTransfer for a step that changes the VM's disks or its binding.
func (w *write) commitStep(d *draft, v *VM, what string) {
	diffs := w.commit(d).vms
	w.recordDiffs(w.record(v.Tenant, what), nil, diffs)
	w.touch(v.Tenant)
}

// keepDisk spares a disk that has just been retired. It takes the record from before that, since retiring can drop a record.
func (w *write) keepDisk(d *Disk) {
	kept := d.retired(true)
	kept.State, kept.MayBeOccupied = vm.DiskKept, true
	w.putDisk(kept)
}
