package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// When a host lacks more than a datagram holds, it is sent a partial update: everything but the edits of the tenants
// that have most. So no tenant's change waits on the link behind a neighbour's.

// partialLimit is the size of a partial update. It is only a few packets, since each chase repeats it.
func (r *Replica) partialLimit() int { return min(r.cfg.MaxUpdate, 3*onePacket) }

// fillOmitted makes a partial update of one that has left out everything. It leaves any other as it is.
func (r *Replica) fillOmitted(u *wire.Update, slot int32, limit int) {
	if u.Omitted {
		r.makePartial(u, slot, u.From, limit)
	}
}

// overtake makes a partial update of one that only asks whether a large update has come, if a revocation would wait for that.
func (r *Replica) overtake(u *wire.Update, slot int32) {
	_, head := r.tracker.Head(slot)
	urgent := func(i int32) bool {
		if r.feed.touched[i] <= head || !r.feed.byIndex[i].revokesAfter(head) {
			return false
		}
		_, fits := r.feed.byIndex[i].smallEdit(slot, head, r.partialLimit())
		return fits
	}
	if slices.ContainsFunc(r.feedsAt(slot), urgent) {
		r.makePartial(u, slot, head, r.partialLimit())
	}
}

// makePartial changes nothing if even the directory and the profile do not fit.
func (r *Replica) makePartial(u *wire.Update, slot int32, from id.Version, limit int) {
	if from < r.feed.directory.base {
		return
	}
	partial := *u
	partial.From, partial.Directory = from, r.feed.directory.since(from)
	fixed := len(partial.Directory)
	if max(r.rounds.links[slot].profileAt, r.profiles.at) > from {
		partial.Profile = r.profile(slot, u.Token)
		fixed += len(wire.Marshal(partial.Profile))
	}
	room := max(limit, onePacket) - fixed
	if room < 0 {
		return
	}
	const tenantSize = 4 // in Deferred
	r.deferLargest(&partial, slot, r.feedsAt(slot), min(limit, room*3/4))
	if len(partial.Deferred) > 0 && len(partial.Edits)+tenantSize*len(partial.Deferred) <= room {
		*u = partial
	}
}

// deferLargest gives an update the edits of the tenants that have least, up to a limit, and defers the others.
func (r *Replica) deferLargest(u *wire.Update, slot int32, tenants []int32, limit int) {
	var edits []policy.Edit
	for _, i := range tenants {
		if r.feed.touched[i] <= u.From {
			continue
		}
		if e, fits := r.feed.byIndex[i].smallEdit(slot, u.From, limit); fits {
			edits = append(edits, e)
		} else {
			u.Deferred = append(u.Deferred, r.feed.byIndex[i].tenant)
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
func (f *tenantFeed) smallEdit(slot int32, after id.Version, limit int) (policy.Edit, bool) {
	if after < f.base || len(f.since(after)) > limit {
		return policy.Edit{}, false
	}
	ops := f.since(after)
	if f.bytesFor(slot, after, id.Forever) > limit {
		return policy.Edit{}, false
	}
	if local := f.appendLocal(nil, slot, after); local != nil {
		ops = policy.Merge(make([]byte, 0, len(ops)+len(local)), ops, local)
	}
	return policy.Edit{Tenant: f.tenant, Floor: f.floor, Ops: ops}, true
}

// revokesAfter reports that the floor has yet to pass the last change after v, as it would at once with grants alone.
func (f *tenantFeed) revokesAfter(v id.Version) bool {
	n := len(f.versions)
	return n > 0 && f.versions[n-1] > max(v, f.floor)
}

// overdue returns the version that a host must acknowledge at once if the leader is not to fence it, or zero.
func (r *Replica) overdue(now time.Duration, slot int32) id.Version {
	owed := r.tracker.Owes(slot)
	if owed == id.Forever || !r.stepper.beat.Prompt {
		return 0
	}
	if due := r.tracker.VersionAt(r.rounds.began.Add(now - timing.Shed)); owed <= due {
		return due
	}
	return 0
}
