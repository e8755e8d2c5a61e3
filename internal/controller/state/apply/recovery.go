package apply

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// recoveries is what a drain makes of the VMs that have data on a dead host.
type recoveries struct {
	from    map[id.VM]*model.DiskSnapshot
	targets map[id.VM]id.Host
	// left is the failure that names those which stay, with their disks. They run again if the host returns.
	left *model.Failure
}

// planRecoveries also returns the VMs that leave.
func (w *write) planRecoveries(h *store.HostEntry, vms []*model.VM) (r recoveries, leaving []*model.VM, _ *model.Error) {
	if !w.IsDead(h.ID) {
		return r, nil, model.Refuse(model.CodeConflict, "", "host %s may still hold a lease and its disks, so a plain drain loses nothing; if it has only just died, try again in a moment, or declare it off", h.Name)
	}
	r.from = map[id.VM]*model.DiskSnapshot{}
	var stranded []string
	strand := func(v *model.VM, why string) {
		r.left, stranded = &model.Failure{VM: v.ID}, append(stranded, fmt.Sprintf("%s/%s (%s)", w.TenantEntry(v.Tenant).Name, v.Name, why))
		delete(r.from, v.ID)
	}
	var toPlace []*model.VM
	for _, v := range vms {
		if w.TakesDiskAlong(v) {
			from, obstacle := w.RecoveryOf(v)
			if r.from[v.ID] = from; from == nil {
				strand(v, obstacle)
				continue
			}
		}
		toPlace = append(toPlace, r.asPlaced(v))
	}
	targets, refusals := place.ChooseMost(w.View, toPlace, h.ID)
	for _, v := range vms {
		if refusal := refusals[v.ID]; refusal != nil && len(targets) == 0 {
			return r, nil, refusal
		} else if refusal != nil {
			strand(v, refusal.Message)
		} else if targets[v.ID] != 0 {
			leaving = append(leaving, v)
		}
	}
	if r.targets = targets; r.left != nil {
		r.left.Why = fmt.Sprintf("these VMs stay off, with their disks on host %s: %s", h.Name, model.ListNames(stranded, len(stranded)))
	}
	return r, leaving, nil
}

// asPlaced returns a VM as its next host will have it.
func (r recoveries) asPlaced(v *model.VM) *model.VM {
	if from := r.from[v.ID]; from != nil {
		v = new(*v)
		v.RecoverFrom(from)
	}
	return v
}

// awaitsRecoveredDisk reports whether a VM's recovery may still turn to another snapshot. A disk that is Unnoted has never booted.
func (w *write) awaitsRecoveredDisk(v *model.VM) bool {
	d := w.Disk(v.Disk)
	return v.Recovering != 0 && v.NextDisk == 0 && d.ReadsSnapshot() && d.Unnoted
}

// recoverFromEarlier follows a VM's failure, and goes back a snapshot if its recovery has met damage.
func (w *write) recoverFromEarlier(target id.VM) {
	if v := w.FindVM(target); w.awaitsRecoveredDisk(v) && w.FindSnapshot(v.Recovering).Signs.Has(vm.SnapshotDamaged) {
		w.recoverAgain(v, fmt.Sprintf("gives up the damaged %s", w.FindSnapshot(v.Recovering)))
	}
}

// recoverAgain turns to the newest snapshot that may be whole, unless the disk is being made of that.
func (w *write) recoverAgain(v *model.VM, why string) {
	from := w.NewestUsable(v.ID)
	if from == nil || from.ID == v.Recovering && v.Reported != vm.Failed {
		return
	}
	d := w.newDraft()
	now := d.VMs.Edit(v.ID, v)
	now.RecoverFrom(from)
	now.Restart()
	w.toTell = append(w.toTell, tiding{v.Tenant, v.ID, fmt.Sprintf("the recovery of %s %s", v.ID, why)})
	w.commit(d)
}

// followLoss comes before and after a change in whether a host is live.
func (w *write) followLoss(h *store.HostEntry) {
	if w.WhyUnsettled() != "" {
		w.Settings().UnsettledAt = w.at
	}
	switch lost := len(w.Ledger().Host(h.ID).Sessions) == 0; {
	case !lost:
		h.LostAt = 0
	case h.LostAt == 0:
		h.LostAt = w.at
		for _, s := range slices.Collect(w.SchedulesAt(h.ID, math.MaxInt64)) {
			w.awaitRecovery(s.VM)
		}
	}
}

// awaitRecovery gives a schedule a turn when its VM's wait ends.
func (w *write) awaitRecovery(v id.VM) {
	w.editSchedule(v, func(s *model.Schedule) {
		if due := w.RecoveryDue(s); due != 0 {
			s.Turn = min(s.Turn, max(due, w.at.Add(recoveryRetry)))
		}
	})
}

// recoveryRetry is how often a VM that is overdue tries again.
const recoveryRetry = 30 * time.Second

// recoverOverdue recovers those of some VMs that have waited long enough. For each that it cannot, it returns the end of a sentence that says why.
func (w *write) recoverOverdue(turns []*model.Schedule) map[id.VM]string {
	if w.WhyUnsettled() != "" {
		w.Settings().UnsettledAt = w.at
	}
	d, p, unrecovered := w.newDraft(), place.New(w.View), map[id.VM]string{}
	for _, s := range turns {
		due := w.RecoveryDue(s)
		if due == 0 {
			continue
		}
		v := w.VM(s.Tenant, model.VMRef{ID: s.VM})
		from, obstacle := w.AutomaticRecoveryOf(v)
		if from != nil && due <= w.at {
			placed := *v
			placed.RecoverFrom(from)
			if to := p.Choose(&placed, v.Host); to != 0 {
				d.Recover(d.VMs.Edit(v.ID, v), from, to)
			} else {
				obstacle = "no other host can take it"
			}
		}
		if obstacle != "" {
			unrecovered[v.ID] = ", and the VM does not recover by itself, since " + obstacle
		}
	}
	w.commitMoves(d, "the host has been lost for as long as each was to wait")
	return unrecovered
}
