package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// A change can ask for something that an earlier one has done, such as removing
// a member twice. Hosts have nothing to learn from it, yet what it asks for is not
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

// RollingOut lists the tenants in which a version is not yet confirmed.
func (s *State) RollingOut(v id.Version) (tenants []id.Tenant) {
	for t := range s.ledger.Rolling() {
		if !s.Enforced(t, v) {
			tenants = append(tenants, t)
		}
	}
	return sortedSet(tenants)
}

// rolledOut is Enforced but for holds and restores.
func (s *State) rolledOut(t id.Tenant, v id.Version) bool {
	_, follows := slices.BinarySearch(s.followers[t], v)
	return !follows && s.ledger.Enforced(t, v)
}

func (w *write) follow(t id.Tenant) {
	if w.ledger.Oldest(t) < w.version {
		w.followers[t] = append(w.followers[t], w.version)
	}
}

func (s *State) followersFull(t id.Tenant) bool { return len(s.followers[t]) >= rollout.WindowCap }

// confirm takes note that some of the tenant's changes have been confirmed.
func (w *write) confirm(t id.Tenant) {
	done, _ := slices.BinarySearch(w.followers[t], w.ledger.Oldest(t)+1)
	if w.ledger.Oldest(t) == id.Forever || done == len(w.followers[t]) {
		delete(w.followers, t)
	} else {
		w.followers[t] = w.followers[t][done:]
	}
	w.confirmRecords(t)
	w.touch(t)
}
