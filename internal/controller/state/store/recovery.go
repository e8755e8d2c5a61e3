package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A recovery gives a VM whose host is dead a new disk on another, made of one of its snapshots. That is a switch like any other:
// the old disk is kept, and the new one boots only once hosts have noted it.

// IsDead reports whether a host has certainly lost its lease, or lacks its store.
func (s *View) IsDead(h id.Host) bool {
	return s.IsDown(h) && !s.ledger.MayHoldOldLease(s.ledger.Host(h))
}

// IsRecovering is false for a VM that is gone.
func (s *View) IsRecovering(target id.VM) bool {
	v := s.FindVM(target)
	return v != nil && v.Recovering != 0
}

// NewestUsable returns the last of a VM's snapshots in which no host has found a fault, or nil.
// One that is only in doubt is worth a try, since a restore checks every byte.
func (s *View) NewestUsable(v id.VM) *model.DiskSnapshot {
	for _, found := range slices.Backward(s.snapshots.ofVM(v)) {
		if found.IsUsable() {
			return found
		}
	}
	return nil
}

// RecoveryOf returns the snapshot from which a VM on a dead host would be recovered, or else why it cannot be.
// Every recovery passes it, and none gives a disk up while the state knows that the new one could not boot.
func (s *View) RecoveryOf(v *model.VM) (from *model.DiskSnapshot, obstacle string) {
	d, from := s.Disk(v.Disk), s.NewestUsable(v.ID)
	switch {
	case v.MayHaveLeft():
		return nil, "its guest may have been handed to another host, with all its data, and goes on there if the operator declares its own host off"
	case d.Later != nil:
		return nil, "it has gone on with a later disk, which a restore of the cluster has forgotten"
	case d.AwaitsCensus && s.censusIsOpen():
		return nil, "the cluster has been restored, and a host that has yet to report its disks may have a later one"
	case v.DiskLost:
		return nil, "its data has been discarded"
	case from == nil:
		return nil, "it has no sound snapshot"
	case v.Recovering != 0: // It has no disk left to give up.
	case !slices.ContainsFunc(s.snapshots.ofVM(v.ID), (*model.DiskSnapshot).IsLikelyThere):
		return nil, "the repository may have lost all its snapshots; to show that one is whole, create a VM from it"
	case (v.HasUnlistedDisk || !s.hosts.Get(v.Host).TakesNotes()) && s.hasTooFewNoters():
		return nil, "its new disk could not boot while most hosts are down; the operator can bring them back, or declare them off"
	}
	return from, ""
}

func (s *View) censusIsOpen() bool {
	for h := range s.hosts.Values() {
		if s.OwesCensus(h) {
			return true
		}
	}
	return false
}

// MissedHosts counts those that are model.Host.IsMissed.
func (s *View) MissedHosts() int { return s.missedHosts }

// WhyUnsettled says why no VM may be recovered unasked now, if that is so. When many hosts are lost, the fault is more likely the network's
// than theirs, and to recover their VMs would give up writes for nothing.
func (s *View) WhyUnsettled() string {
	switch {
	case s.ledger.Held():
		return "a restore or an upgrade of the cluster is under way"
	case s.settings.Clock.Stopped != 0:
		return "the cluster's clock is stopped"
	case s.missedHosts > 2 && 20*s.missedHosts > s.HostCount():
		return "over 5% of the hosts are lost"
	}
	return ""
}

// RecoveryDue is when the wait ends of a VM that recovers by itself. It is zero for any other, and while its host is not lost.
func (s *View) RecoveryDue(of *model.Schedule) model.Time {
	if lost := s.hosts.Get(of.Host).LostAt; lost != 0 && of.RecoverAfter != 0 {
		return max(max(lost, s.settings.UnsettledAt).Add(of.RecoverAfter.Duration()), s.settings.ServedSince.Add(model.Grace))
	}
	return 0
}

// AutomaticRecoveryOf is RecoveryOf for a recovery that nobody has asked for now, and so takes more care.
func (s *View) AutomaticRecoveryOf(v *model.VM) (from *model.DiskSnapshot, obstacle string) {
	switch {
	case s.WhyUnsettled() != "":
		return nil, s.WhyUnsettled()
	case v.Stopped:
		return nil, "it is stopped"
	case v.Rescue != nil:
		return nil, "it is in rescue"
	case s.Disk(v.Disk).Doubted:
		return nil, "the cluster has been restored, and may have forgotten its latest snapshots"
	case v.RecoveryDoubted:
		return nil, "a restore of the cluster may have undone a change to that setting; set --recover again"
	case s.NewestSound(v.ID) == nil:
		return nil, "it has no sound snapshot"
	}
	return s.RecoveryOf(v)
}
