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
// It looks at a tenant again only when that has changed, or a host that held it up has moved on, or what it proposed seems lost.
type Planner struct {
	watches []watch
	index   map[id.Tenant]int // in watches; nil until the first call
}

// watch is a tenant that has unconfirmed changes, or lately had.
type watch struct {
	Advance         // as far as is known
	revoker, opener blocker
	// seenAt is when it was last looked at, or zero if it must be now. proposedAt is zero if Advance has not been.
	seenAt, proposedAt time.Time
}

// blocker is a host that has yet to reach a version. The zero value counts as having done so.
type blocker struct {
	host    slot
	version id.Version
}

var noBlocker = blocker{version: id.Forever}

func (t *Tracker) passed(b blocker) bool {
	return b != noBlocker && (b.version == 0 || t.reached[b.host] >= b.version)
}

// Advances lists the tenants whose hosts have got further since the last call. It does not wait for an earlier list
// to be logged, and repeats what seems lost.
func (p *Planner) Advances(now time.Time, t *Tracker) (list []Advance) {
	if t.ledger.held {
		*p = Planner{}
		return nil
	}
	changed := maps.Keys(t.changed)
	if p.index == nil {
		p.index, changed = map[id.Tenant]int{}, maps.Keys(t.ledger.rolling)
	}
	for tenant := range changed {
		i, known := p.index[tenant]
		if !known {
			i, p.watches = len(p.watches), append(p.watches, watch{Advance: Advance{Tenant: tenant}})
			p.index[tenant] = i
		}
		p.watches[i].seenAt = time.Time{}
	}
	t.changed = map[id.Tenant]struct{}{}
	stale := now.Add(-timing.Retry)
	for i := len(p.watches) - 1; i >= 0; i-- {
		v := &p.watches[i]
		if v.seenAt.After(stale) && !t.passed(v.revoker) && !t.passed(v.opener) {
			continue
		}
		if w := t.ledger.rolling[v.Tenant]; w == nil {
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

// look reports whether the advance should be proposed.
func (v *watch) look(now time.Time, t *Tracker, w *window) bool {
	was, first := v.Advance, &w.pending[0]
	v.Cleared, v.revoker = t.cleared(w, v.Cleared)
	v.Opened, v.opener = t.opened(now, w, v.Opened)
	switch v.seenAt = now; {
	case v.Cleared <= w.table.Floor() && (first.FloorAt == 0 || v.Opened < first.FloorAt):
		v.proposedAt = time.Time{}
	case v.Advance != was || now.Sub(v.proposedAt) >= timing.Retry:
		v.proposedAt = now
		return true
	default:
		v.seenAt = v.proposedAt
	}
	return false
}

// cleared continues from a version up to which the tenant's revocations are known to have cleared.
func (t *Tracker) cleared(w *window, known id.Version) (id.Version, blocker) {
	i, _ := slices.BinarySearchFunc(w.pending, max(known, w.table.Floor())+1, byVersion)
	for ; i < len(w.pending); i++ {
		p := &w.pending[i]
		if p.Effect.Revokes {
			if b := t.blocker(w, p, p.Version); b != noBlocker {
				return known, b
			}
		}
		known = p.Version
	}
	return known, noBlocker
}

// opened continues from a version up to which the tenant's floors are known to have reached their grants' hosts.
// Grants are confirmed in order, since a later one may concern no host only because an earlier one allows the same.
func (t *Tracker) opened(now time.Time, w *window, known id.Version) (id.Version, blocker) {
	for i := range w.pending[:w.reached()] {
		p := &w.pending[i]
		if p.FloorAt <= known {
			continue
		}
		if b := t.blocker(w, p, p.FloorAt); b != noBlocker {
			return known, b
		}
		for range t.loaders(now, w, p.FloorAt) {
			return known, blocker{}
		}
		// One command's floor can pass several grants.
		if i+1 == len(w.pending) || w.pending[i+1].FloorAt != p.FloorAt {
			known = p.FloorAt
		}
	}
	return known, noBlocker
}

// holds reports whether a barrier of the tenant at a version waits for the host.
func (t *Tracker) holds(w *window, s slot, version id.Version) bool {
	if t.reached[s] >= version {
		return false
	}
	held, member := w.holds[s]
	return member && w.before[held.index] < version
}

// blocker finds a host that a change concerns, and that has yet to acknowledge a version.
func (t *Tracker) blocker(w *window, p *pending, version id.Version) blocker {
	hosts := w.concerned(p)
	from := min(p.scope.blocker, len(hosts))
	for _, part := range [...][2]int{{from, len(hosts)}, {0, from}} {
		for i := part[0]; i < part[1]; i++ {
			if t.holds(w, hosts[i], version) {
				p.scope.blocker = i
				return blocker{hosts[i], version}
			}
		}
	}
	return noBlocker
}
