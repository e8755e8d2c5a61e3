package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/id"
)

// audit holds each tenant's trail, and under id.Fleet the operators'.
type audit struct {
	*history[AuditEntry]
	// pending lists, in order, the entries that are not yet enforced. Those
	// alone are ever written to, so a snapshot copies from the first of them on.
	pending map[id.Tenant][]id.Version
}

func (e AuditEntry) version() id.Version { return e.Version }
func (e AuditEntry) weight() int         { return 96 + len(e.What) + 4*len(e.Awaits) }

func newAudit() audit {
	limits := retention{kept: 32, keptForFleet: 10_000, share: 2 << 20, budget: 24 << 20}
	return audit{newHistory(limits, func(*AuditEntry) {}), map[id.Tenant][]id.Version{}}
}

func (a audit) add(t id.Tenant, e AuditEntry) {
	a.push(t, e)
	if e.Enforced == 0 {
		dropped, _ := slices.BinarySearch(a.pending[t], a.queues[t].entries[0].Version)
		a.pending[t] = append(a.pending[t][dropped:], e.Version)
	}
}

func (a audit) forget(t id.Tenant) {
	a.history.forget(t)
	delete(a.pending, t)
}

// record writes the command into a trail, at most once for each. An entry in
// the operators' trail is enforced once it is for every tenant that it awaits.
func (w *write) record(t id.Tenant, what string, awaits ...id.Tenant) {
	e := AuditEntry{Version: w.version, What: what, Committed: w.at, Awaits: slices.Clone(awaits)}
	if w.actor != nil {
		e.Actor, e.ActorName = w.actor.ID, w.actor.Name
	}
	w.settle(t, &e)
	w.audit.add(t, e)
	w.touch(t)
}

// settle marks the entry enforced if it is.
func (w *write) settle(t id.Tenant, e *AuditEntry) bool {
	waiting := func(t id.Tenant) bool { return !w.Enforced(t, e.Version) }
	if (t != id.Fleet && waiting(t)) || slices.ContainsFunc(e.Awaits, waiting) {
		return false
	}
	// Two controllers' clocks may have given the two times.
	e.Enforced = max(w.at, e.Committed, 1)
	return true
}

func (w *write) settleAudit(t id.Tenant) {
	pending := slices.DeleteFunc(w.audit.pending[t], func(v id.Version) bool {
		e := w.audit.find(t, v)
		return e == nil || w.settle(t, e)
	})
	if len(pending) == 0 {
		delete(w.audit.pending, t)
	} else {
		w.audit.pending[t] = pending
	}
}

// Audit returns a trail's entries after a version, oldest first. The operators' trail is that of id.Fleet.
func (s *State) Audit(t id.Tenant, after id.Version, limit int) []AuditEntry {
	_, from := s.audit.split(t, min(after, id.Forever-1)+1)
	return slices.Clone(from[:min(len(from), max(limit, 0))])
}
