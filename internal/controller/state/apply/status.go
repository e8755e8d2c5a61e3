package apply

import (
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// setPhase bypasses StoreVM, since it changes no name, address, group or size.
func (w *write) setPhase(v model.VM, phase vm.Phase, reason string, signs vm.Signs) {
	was := v
	v.Reported, v.Reason, v.Signs = phase, reason, signs
	if phase != 0 {
		v.LastOff = v.IsOff()
	}
	w.StorePhase(&was, &v)
	if phase != was.Reported {
		w.announceLater(&v)
	}
	w.reviewLater(v.ID)
	if v.NextDisk != 0 {
		w.toAdvance = append(w.toAdvance, v.Host)
	}
	w.touch(v.Tenant)
}

func (w *write) rollOut(c *rollout.Command) {
	var joining id.Host
	if c.Join != nil {
		joining = c.Join.Host
	}
	tunnel, natAddr, restoring := w.TunnelOf(joining), w.NATOf(joining), w.Ledger().Restoring()
	inBackup := w.AddressInBackup(joining)
	routed := w.RoutedAddresses(joining)
	outcome := w.Ledger().Apply(c)
	if restoring && outcome.Resumed {
		w.restAll()
	}
	w.followNAT(joining, natAddr, inBackup)
	w.restFromConfirmation(outcome.Enforced)
	if h := w.HostEntry(joining); h != nil {
		w.recordHost(h, tunnel, natAddr)
	} else {
		w.recordMachines(tunnel, w.TunnelOf(joining))
	}
	w.result.Outcome = outcome
	w.Settings().Freed = append(w.Settings().Freed, outcome.Freed...)
	for _, h := range outcome.Joined {
		w.judgeFloating(w.EditHost(h), h == joining && c.Join.KeptFloating)
		w.EditHost(h).JoinsFrom = policy.Endpoint{}
	}
	if !restoring {
		w.followRoute(joining, routed)
	}
	w.IndexAddresses(joining)
	dark := slices.Concat(outcome.Lost, outcome.Returned)
	for _, h := range slices.Concat(outcome.Joined, outcome.Fenced, dark) {
		if w.HostEntry(h) != nil {
			w.followLease(w.EditHost(h))
		}
	}
	var committed id.Version
	for i, mark := range outcome.Enforced {
		committed = max(committed, mark.Version)
		w.reviewAwaiting(mark.Tenant, mark.Version, mark.Version) // A revocation may be confirmed before an earlier grant.
		if i == 0 || mark.Tenant != outcome.Enforced[i-1].Tenant {
			w.confirm(mark.Tenant)
		}
	}
	if c.Resignation != nil {
		w.touch(id.Fleet)
	}
	if outcome.Resumed {
		w.Settings().UnsettledAt, w.Settings().ServedSince = w.at, w.at
		for _, h := range w.HostsByName() {
			w.unbindRestored(w.EditHost(h))
			w.announceAbsence(w.HostEntry(h))
		}
		for _, t := range w.AwaitingTenants() {
			w.confirmRecords(t)
		}
		for key := range w.NearlyPaid() {
			w.reviewLater(key.VM)
		}
	}
	w.confirmRecords(id.Fleet)
	for _, h := range slices.Concat(dark, outcome.Rebooted) {
		w.forgetRunning(w.EditHost(h))
	}
	w.announceHosts(outcome.Joined, dark)
	w.rescue(dark)
	w.beginLives(committed)
}

// forgetRunning is for a host that has gone dark. Its VMs count as running
// again only once it says so, which it does only when it has a lease.
func (w *write) forgetRunning(h *store.HostEntry) {
	for _, v := range w.VMsOn(h) {
		if v.Reported == vm.Running || v.Reported == vm.Ignored || v.Reported == vm.Paused {
			w.setPhase(*v, 0, "", 0)
		} else {
			w.announceIfUnreachable(v)
		}
	}
}

// followLease comes after any change of a host's sessions. A wait for one of its VMs may end with the last, which was fenced long before.
func (w *write) followLease(h *store.HostEntry) {
	w.touch(id.Fleet)
	w.followDarkness(h)
	w.followLoss(h)
	if live := w.Ledger().Live(h.ID); live != h.Live {
		w.UpdateHost(h, func() { h.Live = live })
		w.followLoss(h)
	}
	if !h.Live {
		w.keepDiscarded(h)
	}
	w.followTransfersOfHost(h.ID)
	w.followNotesOfHost(h.ID)
	w.followSnapshotsOfHost(h)
	for _, t := range w.Ledger().Host(h.ID).Tenants() {
		w.reviewNearlyPaid(t)
		w.touch(t)
	}
}

// rescue moves the VMs that lost hosts never got to run, so that a create does
// not hang on a dead host. One that may have run stays, for it may have a disk there.
func (w *write) rescue(lost []id.Host) {
	if len(lost) == 0 {
		return
	}
	d, p := w.newDraft(), place.New(w.View)
	for _, target := range model.SortedSet(slices.Clone(lost)) {
		h := w.EditHost(target)
		if h == nil || h.Live {
			continue
		}
		for _, v := range w.VMsOn(h) {
			if w.mayHaveRun(v) || v.Reported != 0 {
				continue
			}
			if v.Pinned {
				w.setPhase(*v, vm.Failed, "the host that the operator chose lost its lease before it ran the VM", 0)
			} else if to := p.Choose(v, h.ID); to == 0 {
				why := "its host lost its lease before it ran the VM, and no other host has room"
				if v.IsBounded() {
					why += " where its zone and its spread group allow"
				}
				w.setPhase(*v, vm.Failed, why, 0)
			} else {
				d.Move(v, to, false)
			}
		}
	}
	w.commitMoves(d, "the host lost its lease before it ran the VM")
}

// stopCrashed makes those of the VMs whose crash is logged wanted off, so that nothing but their owners starts them again.
func (w *write) stopCrashed(vms []id.VM) {
	d := w.newDraft()
	for _, target := range model.SortedSet(vms) {
		if v := w.FindVM(target); w.OffByCrash(v) && !v.Stopped {
			d.VMs.Edit(target, v).Stopped = true
		}
	}
	crashed := map[id.Tenant][]model.Diff[model.VM]{}
	for _, diff := range w.commit(d).VMs {
		crashed[diff.After.Tenant] = append(crashed[diff.After.Tenant], diff)
	}
	for _, t := range slices.Sorted(maps.Keys(crashed)) {
		w.recordDiffs(w.record(t, ""), nil, crashed[t])
	}
}

// claimRescue is claimDisk for a rescue disk. That is no edit of the owner's, so the VM's Version stays.
func (w *write) claimRescue(v *model.VM, made vm.RescueDisk) {
	granted, refused := *v.Rescue, *v.Rescue
	granted.TakeSizeOf(w.measureImage(w.Image(granted.Image), made.SizeMiB, made.BaseMiB))
	now, t := *v, w.TenantEntry(v.Tenant)
	now.Rescue = &refused
	switch usage := t.Usage.DiskMiB + granted.SizeMiB; {
	case usage > t.Quotas.DiskLimit():
		refused.Refusal = fmt.Sprintf("with a rescue disk of %d MiB the tenant would have %d MiB of disks, and the quota is %d; make room, and rescue the VM again",
			granted.SizeMiB, usage, t.Quotas.DiskLimit())
	case !w.HostEntry(v.Host).HasRoomFor(granted.SizeMiB, granted.Disk().BaseFile()):
		refused.Refusal = change.NoRoomToRescue(v.Name, &granted)
	default:
		now.Rescue = &granted
	}
	w.StoreVM(model.Diff[model.VM]{Before: v, After: &now})
	w.reassignVM(w.EditHost(v.Host), v.ID)
	w.touch(v.Tenant)
}
