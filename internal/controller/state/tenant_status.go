package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Assignments returns the VMs that a host should have, by id, and the version at which they last changed.
func (s *State) Assignments(target id.Host) (specs []vm.Spec, changedAt id.Version) {
	h := s.hosts.Get(target)
	if h == nil {
		return nil, 0
	}
	specs = slices.Grow(specs, h.VMs)
	for _, v := range s.vmsOn(h) {
		spec := vm.Spec{
			ID: v.ID, Tenant: v.Tenant, Placed: v.Placed, Addr: v.Addr, Name: v.Name, CPUs: uint32(v.Size.CPUs), MemoryMB: uint32(v.Size.MemoryMiB),
			Stopped: v.Stopped || v.halted(), Boot: v.Boot, Force: v.Force || v.halted() && v.Transfer.Force, Resumes: v.Resumes, SSHKeys: v.SSHKeys, UserData: v.UserData,
			Serial: v.Instance().Serial, Restored: v.Restored, Disk: v.Disk, DiskMiB: uint32(v.DiskMiB), Rescue: s.rescueForHost(v.Rescue), Limits: s.LimitsOf(v),
			MakesDisk: v.MakesDisk && !v.halted(),
		}
		if image := s.Image(v.Image); image != nil {
			spec.Image = image.ForHosts()
		}
		specs = append(specs, spec)
	}
	return specs, h.Reassigned
}

// setPhase bypasses storeVM, since it changes no name, address, group or size.
func (w *write) setPhase(v VM, phase vm.Phase, reason string, signs vm.Signs) {
	v.Reported, v.Reason, v.Signs = phase, reason, signs
	if phase != 0 {
		v.LastOff = v.isOff()
	}
	w.indexTroubles(w.FindVM(v.ID), &v)
	w.vms.Set(w.gen, v.ID, &v)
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
	tunnel, natAddr, restoring := w.tunnelOf(joining), w.natOf(joining), w.ledger.Restoring()
	inBackup := w.addressInBackup(joining)
	routed := w.routedAddresses(joining)
	outcome := w.ledger.Apply(c)
	if restoring && outcome.Resumed {
		w.restAll()
	}
	w.followNAT(joining, natAddr, inBackup)
	w.restFromConfirmation(outcome.Enforced)
	if h := w.hosts.Get(joining); h != nil {
		w.recordHost(h, tunnel, natAddr)
	} else {
		w.recordMachines(tunnel, w.tunnelOf(joining))
	}
	w.result.Outcome = outcome
	w.addresses.freed = append(w.addresses.freed, outcome.Freed...)
	for _, h := range outcome.Joined {
		w.judgeFloating(w.editHost(h), h == joining && c.Join.KeptFloating)
		w.editHost(h).JoinsFrom = policy.Endpoint{}
	}
	if !restoring {
		w.followRoute(joining, routed)
	}
	w.indexAddresses(joining)
	dark := slices.Concat(outcome.Lost, outcome.Returned)
	for _, h := range slices.Concat(outcome.Joined, outcome.Fenced, dark) {
		if w.hosts.Get(h) != nil {
			w.followLease(w.editHost(h))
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
		for _, h := range w.hostNames.Values() {
			w.unbindRestored(w.editHost(h))
		}
		for _, t := range slices.Sorted(w.awaited.Keys()) {
			w.confirmRecords(t)
		}
		for key := range w.operations.nearlyPaid.All() {
			w.reviewLater(key.vm)
		}
	}
	w.confirmRecords(id.Fleet)
	for _, h := range slices.Concat(dark, outcome.Rebooted) {
		w.forgetRunning(w.editHost(h))
	}
	w.rescue(dark)
	w.beginLives(committed)
}

// forgetRunning is for a host that has gone dark. Its VMs count as running
// again only once it says so, which it does only when it has a lease.
func (w *write) forgetRunning(h *host) {
	for _, v := range w.vmsOn(h) {
		if v.Reported == vm.Running || v.Reported == vm.Ignored || v.Reported == vm.Paused {
			w.setPhase(*v, 0, "", 0)
		}
	}
}

// followLease comes after any change of a host's sessions. A wait for one of its VMs may end with the last, which was fenced long before.
func (w *write) followLease(h *host) {
	w.touch(id.Fleet)
	w.followDarkness(h)
	if live := w.ledger.Live(h.ID); live != h.Live {
		w.updateHost(h, func() { h.Live = live })
	}
	if !h.Live {
		w.keepDiscarded(h)
	}
	w.followTransfersOfHost(h.ID)
	w.followNotesOfHost(h.ID)
	w.followSnapshotsOfHost(h)
	for _, t := range w.ledger.Host(h.ID).Tenants() {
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
	d, p := w.newDraft(), w.newPlacer()
	for _, target := range sortedSet(slices.Clone(lost)) {
		h := w.editHost(target)
		if h == nil || h.Live {
			continue
		}
		for _, v := range w.vmsOn(h) {
			if w.mayHaveRun(v) || v.Reported != 0 {
				continue
			}
			if v.Pinned {
				w.setPhase(*v, vm.Failed, "the host that the operator chose lost its lease before it ran the VM", 0)
			} else if to := p.choose(v, h.ID); to == 0 {
				why := "its host lost its lease before it ran the VM, and no other host has room"
				if v.isBounded() {
					why += " where its zone and its spread group allow"
				}
				w.setPhase(*v, vm.Failed, why, 0)
			} else {
				d.move(v, to, false)
			}
		}
	}
	w.commitMoves(d, "the host lost its lease before it ran the VM")
}
