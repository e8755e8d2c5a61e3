package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// A change can ask for something that an earlier one has done, such as removing
// a member twice, or keeping a rule in a list. Hosts have nothing to learn from it, yet what it asks for is not
// in force until that earlier change is. Such a follower is therefore confirmed
// only once all of its tenant's earlier changes are.

// Enforced reports whether all that a write asked of the tenant is in force on every host. It is the one answer that clients get.
// During a hold nothing is, since hosts enforce what the state knows nothing of. What came before a restore is in force again with it.
func (s *State) Enforced(t id.Tenant, v id.Version) bool {
	restored := s.ledger.RestoredAt()
	return !s.ledger.Held() && s.rolledOut(t, v) && (v > restored || s.rolledOut(t, restored))
}

// Settled reports whether all of a tenant's writes are Enforced.
func (s *State) Settled(t id.Tenant) bool {
	return !s.ledger.Held() && s.ledger.Oldest(t) == id.Forever
}

// EnforcedUpTo returns the newest version up to which all of a tenant's writes are Enforced.
func (s *State) EnforcedUpTo(t id.Tenant) id.Version {
	if oldest := s.ledger.Oldest(t); !s.ledger.Held() && oldest > s.ledger.RestoredAt() {
		return min(oldest-1, s.ledger.Version())
	}
	return 0
}

// RollingOut lists the tenants in which a version is not yet confirmed.
func (s *State) RollingOut(v id.Version) (tenants []id.Tenant) {
	for t := range s.ledger.Rolling() {
		if !s.Enforced(t, v) {
			tenants = append(tenants, t)
		}
	}
	return sortedSet(tenants)
}

// CutOff reports whether it is confirmed that no packet passes to or from a VM that is in quarantine, or with nil any of a tenant that is.
func (s *State) CutOff(t id.Tenant, v *VM) bool {
	if held := s.ledger.Held(); held || s.Settled(t) {
		return !held
	}
	table := s.ledger.Table(t)
	for range table.Groups() {
		return v != nil && len(v.Quarantines) > 0 &&
			(v.Version <= table.Floor() || !slices.ContainsFunc(table.Spans(v.Addr), func(s policy.VMSpan) bool { return len(s.Groups) > 0 }))
	}
	return true
}

// rolledOut is Enforced but for holds and restores.
func (s *State) rolledOut(t id.Tenant, v id.Version) bool {
	_, follows := slices.BinarySearch(s.followers.Get(t), v)
	return !follows && s.ledger.Enforced(t, v)
}

// restatesPending reports whether a change may ask for a grant that is still rolling out, and that the ledger would not wait for.
// It confirms grants in order, and a revocation after earlier revocations alone.
func (w *write) restatesPending(c *Change, ed *editor, ops []policy.Op) bool {
	oldest := w.ledger.Oldest(c.Tenant)
	if oldest == id.Forever || !c.WholePolicy && !c.outline().asks {
		return false
	}
	pending := ed.mayLift || max(ed.tenant.Lifted, w.ledger.RestoredAt()) >= oldest || c.WholePolicy && ed.tenant.PolicyVersion >= oldest ||
		slices.ContainsFunc(ed.groups.diffs, func(d Diff[Group]) bool { return d.Before != nil && d.Before.Version >= oldest }) ||
		slices.ContainsFunc(ed.vms.diffs, func(d Diff[VM]) bool { return d.Before != nil && d.Before.Version >= oldest })
	return pending && !w.ledger.Grants(c.Tenant, ops)
}

// Opening reports whether the facts of one of the tenant's records, last changed at a version, may include a grant that the
// floor has passed and that some host still keeps shut. The tenant's window no longer shows those.
func (s *State) Opening(t id.Tenant, changed id.Version) bool {
	oldest := s.ledger.Oldest(t)
	return oldest <= s.ledger.Floor(t) && max(changed, s.tenants.Get(t).Lifted) >= oldest
}

func (w *write) follow(t id.Tenant) {
	if w.ledger.Oldest(t) < w.version {
		w.followers.Set(w.gen, t, append(w.followers.Get(t), w.version))
	}
}

func (s *tenancy) followersFull(t id.Tenant) bool {
	return len(s.followers.Get(t)) >= rollout.WindowCap
}

// confirm takes note that some of the tenant's changes have been confirmed.
func (w *write) confirm(t id.Tenant) {
	done, _ := slices.BinarySearch(w.followers.Get(t), w.ledger.Oldest(t)+1)
	if w.ledger.Oldest(t) == id.Forever || done == len(w.followers.Get(t)) {
		w.followers.Delete(w.gen, t)
	} else {
		w.followers.Set(w.gen, t, w.followers.Get(t)[done:])
	}
	w.confirmRecords(t)
	w.reviewNearlyPaid(t)
	w.wakeSeconded(t)
	w.touch(t)
}
