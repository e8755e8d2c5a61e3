package store

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// A change can ask for something that an earlier one has done, such as removing
// a member twice, or keeping a rule in a list. Hosts have nothing to learn from it, yet what it asks for is not
// in force until that earlier change is. Such a follower is therefore confirmed
// only once all of its tenant's earlier changes are.

// Enforced reports whether all that a write asked of the tenant is in force on every host. It is the one answer that clients get.
// During a hold nothing is, since hosts enforce what the state knows nothing of. What came before a restore is in force again with it.
func (s *View) Enforced(t id.Tenant, v id.Version) bool {
	restored := s.ledger.RestoredAt()
	return !s.ledger.Held() && s.RolledOut(t, v) && (v > restored || s.RolledOut(t, restored))
}

// Confirms reports whether a write is Enforced in every state that follows this frozen one by an advance, among any other commands.
func (s *View) Confirms(a rollout.Advance, v id.Version) bool {
	_, follows := slices.BinarySearch(s.followers.Get(a.Tenant), v)
	return !follows && v > s.ledger.RestoredAt() && s.ledger.Confirms(a, v)
}

// Settled reports whether all of a tenant's writes are Enforced.
func (s *View) Settled(t id.Tenant) bool {
	return !s.ledger.Held() && s.ledger.Oldest(t) == id.Forever
}

// EnforcedUpTo returns the newest version up to which all of a tenant's writes are Enforced.
func (s *View) EnforcedUpTo(t id.Tenant) id.Version {
	if oldest := s.ledger.Oldest(t); !s.ledger.Held() && oldest > s.ledger.RestoredAt() {
		return min(oldest-1, s.ledger.Version())
	}
	return 0
}

// RollingOut lists the tenants in which a version is not yet confirmed.
func (s *View) RollingOut(v id.Version) (tenants []id.Tenant) {
	for t := range s.ledger.Rolling() {
		if !s.Enforced(t, v) {
			tenants = append(tenants, t)
		}
	}
	return model.SortedSet(tenants)
}

// CutOff reports whether it is confirmed that no packet passes to or from a VM that is in quarantine, or with nil any of a tenant that is.
func (s *View) CutOff(t id.Tenant, v *model.VM) bool {
	if held := s.ledger.Held(); held || s.Settled(t) {
		return !held
	}
	return !s.ledger.HadRules(t) || v != nil && len(v.Quarantines) > 0 && (v.Version <= s.ledger.Floor(t) || !s.ledger.HadGroups(t, v.Addr))
}

// RolledOut is Enforced but for holds and restores.
func (s *View) RolledOut(t id.Tenant, v id.Version) bool {
	_, follows := slices.BinarySearch(s.followers.Get(t), v)
	return !follows && s.ledger.Enforced(t, v)
}

// Opening reports whether the facts of one of the tenant's records, last changed at a version, may include a grant that the
// floor has passed and that some host still keeps shut. The tenant's window no longer shows those.
func (s *View) Opening(t id.Tenant, changed id.Version) bool {
	oldest := s.ledger.Oldest(t)
	return oldest <= s.ledger.Floor(t) && max(changed, s.tenants.Get(t).Lifted) >= oldest
}

func (s *View) FollowersFull(t id.Tenant) bool {
	return len(s.followers.Get(t)) >= rollout.WindowCap
}

func (s *View) IsEnforced(t id.Tenant, a model.Awaited) bool {
	waits := func(t id.Tenant) bool { return !s.Enforced(t, a.Version) }
	return (t == id.Fleet || !waits(t)) && !slices.ContainsFunc(a.Tenants, waits)
}

// Awaits reports whether a record that Waits has yet to be confirmed.
func (s *View) Awaits(t id.Tenant, v id.Version) bool {
	_, found := slices.BinarySearchFunc(s.awaited.Get(t), v, func(a model.Awaited, v id.Version) int { return cmp.Compare(a.Version, v) })
	return found
}

// Followers lists a tenant's followers that are not yet confirmed, oldest first.
func (s *View) Followers(t id.Tenant) []id.Version { return s.followers.Get(t) }

// SetFollowers replaces that list. The new one may only append to the old, or cut it from the front.
func (s *Txn) SetFollowers(t id.Tenant, followers []id.Version) {
	setList(&s.followers, s.gen, t, followers)
}

// Awaited lists a tenant's records that Wait, oldest first.
func (s *View) Awaited(t id.Tenant) []model.Awaited { return s.awaited.Get(t) }

// SetAwaited replaces that list. The new one may only append to the old, or share nothing with it.
func (s *Txn) SetAwaited(t id.Tenant, awaited []model.Awaited) {
	setList(&s.awaited, s.gen, t, awaited)
}

// AwaitingTenants lists, by id, those that have any.
func (s *View) AwaitingTenants() []id.Tenant { return slices.Sorted(s.awaited.Keys()) }

// setList keeps no empty list.
func setList[T any](lists *cow.Map[id.Tenant, []T], gen cow.Generation, t id.Tenant, list []T) {
	if len(list) == 0 {
		lists.Delete(gen, t)
	} else {
		lists.Set(gen, t, list)
	}
}
