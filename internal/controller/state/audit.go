package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// audit holds each tenant's trail, and under id.Fleet the operators'. A queue's pending lists,
// in order, the entries that are not yet enforced. Those alone are ever written to.
type audit struct {
	*history
	scratch []byte
}

func newAudit() audit {
	limits := retention{kept: 32, keptForFleet: 10_000, share: 2 << 20, budget: 24 << 20}
	return audit{history: newHistory(limits, func(packedEntry) {})}
}

func (a *audit) add(t id.Tenant, e *AuditEntry) {
	p := packer{bytes: a.scratch[:0]}
	e.pack(&p)
	a.scratch = p.bytes
	a.addPacked(t, packedEntry{e.Version, uint32(96 + len(e.What) + 4*len(e.Awaits)), p.bytes})
}

func (a *audit) addPacked(t id.Tenant, e packedEntry) {
	q := a.push(t, e)
	var enforced Time
	if packWord(unpacker(e.bytes), &enforced); enforced == 0 {
		dropped, _ := slices.BinarySearch(q.pending, q.marks[0].version)
		q.pending = append(q.pending[dropped:], e.version)
	}
}

// record writes the command into a trail, at most once for each. An entry in
// the operators' trail is enforced once it is for every tenant that it awaits.
func (w *write) record(t id.Tenant, what string, awaits ...id.Tenant) {
	e := AuditEntry{Version: w.version, What: what, Committed: w.at, Awaits: awaits}
	if w.actor != nil {
		e.Actor, e.ActorName = w.actor.ID, w.actor.Name
	}
	if !w.waits(t, w.version) {
		w.settle(&e)
	}
	w.audit.add(t, &e)
	w.touch(t)
}

// waits reports whether an entry of a tenant's own trail is still to be enforced.
func (w *write) waits(t id.Tenant, v id.Version) bool { return t != id.Fleet && !w.Enforced(t, v) }

// settle marks the entry enforced unless it awaits a tenant.
func (w *write) settle(e *AuditEntry) bool {
	if slices.ContainsFunc(e.Awaits, func(t id.Tenant) bool { return !w.Enforced(t, e.Version) }) {
		return false
	}
	// Two controllers' clocks may have given the two times.
	e.Enforced = max(w.at, e.Committed, 1)
	return true
}

func (w *write) settleAudit(t id.Tenant) {
	q := w.audit.queues[t]
	if q == nil || len(q.pending) == 0 {
		return
	}
	q.pending = slices.DeleteFunc(q.pending, func(v id.Version) bool {
		if v < q.marks[0].version {
			return true
		}
		if w.waits(t, v) {
			return false
		}
		packed, e := q.find(v), AuditEntry{Version: v}
		if e.packProgress(unpacker(packed)); !w.settle(&e) {
			return false
		}
		packWord(&packer{bytes: packed[:0]}, &e.Enforced)
		return true
	})
	if len(q.pending) == 0 && cap(q.pending) > 64 {
		q.pending = nil
	}
}

// Audit returns a trail's entries after a version, oldest first. The operators' trail is that of id.Fleet.
func (s *State) Audit(t id.Tenant, after id.Version, limit int) []AuditEntry {
	q := s.audit.queues[t]
	if q == nil {
		return nil
	}
	first := q.search(min(after, id.Forever-1) + 1)
	trail := make([]AuditEntry, min(len(q.marks)-first, max(limit, 0)))
	for i := range trail {
		e := q.at(first + i)
		trail[i].Version = e.version
		trail[i].pack(unpacker(e.bytes))
	}
	return trail
}
