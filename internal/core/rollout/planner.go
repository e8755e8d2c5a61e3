package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Planner finds the floors that the leader can move and the changes that it can confirm. The zero value is ready.
// It looks at a tenant again only when that has changed, or a host that held it up has moved on.
type Planner struct {
	watches []watch
	index   map[id.Tenant]int // in watches; nil until the first call
	// repeatAt is zero, or when all that is not yet logged must be proposed again.
	repeatAt time.Time
}

// watch is a tenant that has unconfirmed changes, or lately had.
type watch struct {
	Advance         // as far as is known
	revoker, opener blocker
	// everywhere is a version up to which no host of the tenant holds any barrier.
	everywhere id.Version
	// seenAt is when it was last looked at, or zero if it must be now.
	seenAt time.Time
	// proposed says that Advance is on its way into the log.
	proposed bool
}

// blocker is a host that has yet to reach a version. The zero value counts as having done so.
type blocker struct {
	host    slot
	version id.Version
	// index is the host's place in the list that was searched. The next search begins there.
	index int
}

var noBlocker = blocker{version: id.Forever}

func (t *Tracker) passed(tenant id.Tenant, b blocker) bool {
	return b != noBlocker && (b.version == 0 || t.passes(b.host, tenant, b.version))
}

// Advances lists the tenants whose hosts have got further since the last call. It does not wait for an earlier list
// to be logged. The log keeps what a leader has given it for as long as that term lasts, so it repeats nothing until Refused.
func (p *Planner) Advances(now time.Time, t *Tracker) (list []Advance) {
	if t.ledger.held {
		*p = Planner{}
		return nil
	}
	changed := maps.Keys(t.changed)
	if p.index == nil {
		p.index, changed = map[id.Tenant]int{}, t.ledger.Rolling()
	}
	for tenant := range changed {
		i, known := p.index[tenant]
		if !known {
			i, p.watches = len(p.watches), append(p.watches, watch{Advance: Advance{Tenant: tenant}})
			p.index[tenant] = i
		}
		p.watches[i].seenAt = time.Time{}
	}
	if len(t.changed) > 0 {
		t.changed = map[id.Tenant]struct{}{} // a cleared map would keep the size of the largest burst, and be slow to range over
	}
	if !p.repeatAt.IsZero() && !now.Before(p.repeatAt) {
		p.repeatAt = time.Time{}
		for i := range p.watches {
			p.watches[i].seenAt, p.watches[i].proposed = time.Time{}, false
		}
	}
	stale := now.Add(-timing.Retry)
	for i := len(p.watches) - 1; i >= 0; i-- {
		v := &p.watches[i]
		if v.seenAt.After(stale) && !t.passed(v.Tenant, v.revoker) && !t.passed(v.Tenant, v.opener) {
			continue
		}
		if w := t.ledger.published.rolling.Get(v.Tenant); w == nil {
			last := len(p.watches) - 1
			p.index[p.watches[last].Tenant] = i
			delete(p.index, v.Tenant)
			*v, p.watches = p.watches[last], p.watches[:last]
		} else if v.look(now, t, w) {
			list = append(list, v.Advance)
		}
	}
	slices.SortFunc(list, func(a, b Advance) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return list
}

// Refused says that the log did not take a list.
func (p *Planner) Refused(now time.Time) { p.repeatAt = cmp.Or(p.repeatAt, now.Add(timing.Retry)) }

// look reports whether the advance should be proposed.
func (v *watch) look(now time.Time, t *Tracker, w *window) bool {
	was, first := v.Advance, &w.pending[0]
	v.revoker, v.opener = v.clear(t, w), v.open(t, w)
	moves := v.Cleared > w.floor || first.FloorAt != 0 && v.Opened >= first.FloorAt
	news := v.Advance != was || !v.proposed
	v.seenAt, v.proposed = now, moves
	return moves && news
}

// clear moves Cleared over the revocations that have passed their barriers, and returns what holds the next.
func (v *watch) clear(t *Tracker, w *window) blocker {
	i, _ := slices.BinarySearchFunc(w.pending, max(v.Cleared, w.floor)+1, byVersion)
	for ; i < len(w.pending); i++ {
		p := &w.pending[i]
		if p.Effect.Revokes {
			if b := v.blocker(t, w, p, p.Version, v.revoker.index); b != noBlocker {
				return b
			}
		}
		v.Cleared = p.Version
	}
	return noBlocker
}

// open moves Opened over the floors that have reached their grants' hosts, and returns what holds the next.
// Grants are confirmed in order, since a later one may concern no host only because an earlier one allows the same.
func (v *watch) open(t *Tracker, w *window) blocker {
	for i := 0; i < len(w.pending) && w.pending[i].Version <= w.floor; i++ {
		p := &w.pending[i]
		if p.FloorAt <= v.Opened {
			continue
		}
		if b := v.blocker(t, w, p, p.FloorAt, v.opener.index); b != noBlocker {
			return b
		}
		for range t.loaders(v.Tenant, p.FloorAt) {
			return blocker{}
		}
		// One command's floor can pass several grants.
		if i+1 == len(w.pending) || w.pending[i+1].FloorAt != p.FloorAt {
			v.Opened = p.FloorAt
		}
	}
	return noBlocker
}

// blocker finds a host that a change concerns, and that has yet to acknowledge a version. It searches from an index, and then round.
func (v *watch) blocker(t *Tracker, w *window, p *pending, version id.Version, from int) blocker {
	if version <= v.everywhere {
		return noBlocker
	}
	hosts, least := p.scope.hosts, t.ledger.version
	if p.scope.all {
		hosts = w.members
	}
	from = min(from, len(hosts))
	for _, part := range [...][2]int{{from, len(hosts)}, {0, from}} {
		for i := part[0]; i < part[1]; i++ {
			s := hosts[i]
			if t.reached[s] < version && !t.passes(s, v.Tenant, version) && t.hosts[s].hadTenant(v.Tenant, version) {
				return blocker{s, version, i}
			}
			least = min(least, t.reached[s])
		}
	}
	if p.scope.all {
		v.everywhere = least // one round passes many of a wide tenant's barriers, and this spares a search for each
	}
	return noBlocker
}
