package replica

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// When a host lacks more than a datagram holds, it is sent a partial update: everything but the edits of the tenants
// that have most. So no tenant's change waits on the link behind a neighbour's.

// partialLimit is the size of a partial update. It is only a few packets, since each chase repeats it.
func (l *Lane) partialLimit() int { return min(l.cfg.MaxUpdate, 3*onePacket) }

// fillOmitted makes a partial update of one that has left out everything. It leaves any other as it is.
func (l *Lane) fillOmitted(u *wire.Update, slot int32, limit int) {
	if u.Omitted {
		l.makePartial(u, slot, u.From, limit)
	}
}

// overtake makes a partial update of one that only asks whether a large update has come, if a revocation would wait for that.
func (l *Lane) overtake(u *wire.Update, slot int32) {
	k, limit := &l.rounds.links[slot], l.partialLimit()
	if l.rounds.onlyAsks(k) {
		limit = min(limit, onePacket/4) // which is still a dozen revocations
	}
	urgent := func(t *tenantLog) bool {
		if !t.revokesAfter(k.head) {
			return false
		}
		_, fits := t.smallEdit(slot, k.head, limit)
		return fits
	}
	if slices.ContainsFunc(l.logsSince(k.indexes(), k.head), urgent) {
		l.makePartial(u, slot, k.head, limit)
	}
}

// makePartial changes nothing if even the directory and the profile do not fit.
func (l *Lane) makePartial(u *wire.Update, slot int32, from id.Version, limit int) {
	e, k := l.edition, &l.rounds.links[slot]
	if from < e.directory.base {
		return
	}
	partial := *u
	partial.From = from
	e.addEntries(&partial, k.host, l.cfg.MaxUpdate)
	fixed := len(partial.Directory)
	if max(k.profileAt, e.commonAt) > from {
		partial.Profile = e.profile(k.host, u.Token)
		fixed += len(wire.Marshal(partial.Profile))
	}
	room := max(limit, onePacket) - fixed
	if room < 0 {
		return
	}
	e.addVMs(&partial, k.host, room/2)
	room -= len(partial.Amendment)
	const tenantSize = 4 // in Deferred
	deferLargest(&partial, slot, l.logsSince(k.indexes(), from), min(limit, room*3/4))
	if len(partial.Deferred) > 0 && len(partial.Edits)+tenantSize*len(partial.Deferred) <= room {
		*u = partial
	}
}

// deferLargest gives an update the edits of the tenants that have least, up to a limit, and defers the others.
func deferLargest(u *wire.Update, slot int32, logs []*tenantLog, limit int) {
	var edits []policy.Edit
	for _, t := range logs {
		if t.touched <= u.From {
			continue
		}
		if e, fits := t.smallEdit(slot, u.From, limit); fits {
			edits = append(edits, e)
		} else {
			u.Deferred = append(u.Deferred, t.tenant)
		}
	}
	slices.SortStableFunc(edits, func(a, b policy.Edit) int { return cmp.Compare(len(a.Ops), len(b.Ops)) })
	for _, e := range edits {
		if len(u.Edits)+len(e.Ops) <= limit {
			u.Edits = wire.AppendEdit(u.Edits, e)
		} else {
			u.Deferred = append(u.Deferred, e.Tenant)
		}
	}
	slices.Sort(u.Deferred)
}

// smallEdit returns all that a host lacks of the tenant after a version, or false if that is over a limit or forgotten.
// Its cost is bounded by the limit, however far behind the host is.
func (t *tenantLog) smallEdit(slot int32, after id.Version, limit int) (policy.Edit, bool) {
	if after < t.base || len(t.since(after)) > limit {
		return policy.Edit{}, false
	}
	ops := t.since(after)
	if t.bytesFor(slot, after, id.Forever) > limit {
		return policy.Edit{}, false
	}
	if local := t.appendLocal(nil, slot, after); local != nil {
		ops = policy.Merge(make([]byte, 0, len(ops)+len(local)), ops, local)
	}
	return policy.Edit{Tenant: t.tenant, Floor: t.floor, Ops: ops}, true
}

// revokesAfter reports that the floor has yet to pass the last change after v, as it would at once with grants alone.
func (t *tenantLog) revokesAfter(v id.Version) bool {
	n := len(t.changes)
	return n > 0 && t.changes[n-1].version > max(v, t.floor)
}
