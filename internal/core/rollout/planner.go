package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Planner finds the floors that the leader can move and the changes that it can confirm. The zero value is ready.
type Planner struct {
	// proposed has the advances that may still be on their way to the log, and spare is its memory.
	proposed, spare map[id.Tenant]proposal
}

type proposal struct {
	Advance
	at time.Time
}

// Advances lists the tenants whose hosts have got further since the last call. It does not wait for an earlier list
// to be logged, and repeats what seems lost.
func (p *Planner) Advances(now time.Time, t *Tracker) (list []Advance) {
	if p.proposed == nil {
		p.proposed, p.spare = map[id.Tenant]proposal{}, map[id.Tenant]proposal{}
	}
	if t.ledger.held {
		return nil
	}
	p.proposed, p.spare = p.spare, p.proposed
	clear(p.proposed)
	for tenant, w := range t.ledger.rolling {
		last := p.spare[tenant]
		a := Advance{Tenant: tenant, Cleared: t.cleared(w, last.Cleared), Opened: t.opened(now, w, last.Opened)}
		first := &w.pending[0]
		if a.Cleared <= w.table.Floor() && (first.FloorAt == 0 || a.Opened < first.FloorAt) {
			continue
		}
		if a != last.Advance || now.Sub(last.at) >= timing.Retry {
			last, list = proposal{a, now}, append(list, a)
		}
		p.proposed[tenant] = last
	}
	slices.SortFunc(list, func(a, b Advance) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return list
}

// cleared continues from a version up to which the tenant's revocations are known to have cleared.
func (t *Tracker) cleared(w *window, known id.Version) id.Version {
	i, _ := slices.BinarySearchFunc(w.pending, max(known, w.table.Floor())+1, byVersion)
	for ; i < len(w.pending); i++ {
		p := &w.pending[i]
		if p.Effect.Revokes && t.held(w, p, p.Version) {
			break
		}
		known = p.Version
	}
	return known
}

// opened continues from a version up to which the tenant's floors are known to have reached their grants' hosts.
// Grants are confirmed in order, since a later one may concern no host only because an earlier one allows the same.
func (t *Tracker) opened(now time.Time, w *window, known id.Version) id.Version {
	for i := range w.pending[:w.reached()] {
		p := &w.pending[i]
		if p.FloorAt <= known {
			continue
		}
		if t.held(w, p, p.FloorAt) || len(t.loaders(now, w, p.FloorAt)) > 0 {
			break
		}
		// One command's floor can pass several grants.
		if i+1 == len(w.pending) || w.pending[i+1].FloorAt != p.FloorAt {
			known = p.FloorAt
		}
	}
	return known
}

// holds reports whether a barrier of the tenant at a version waits for the host.
func (t *Tracker) holds(w *window, s slot, version id.Version) bool {
	if t.reached[s] >= version {
		return false
	}
	held, member := w.holds[s]
	return member && held.before < version
}

// held reports whether any host that a change concerns has yet to acknowledge a version.
func (t *Tracker) held(w *window, p *pending, version id.Version) bool {
	hosts := w.concerned(p)
	from := min(p.scope.blocker, len(hosts))
	for _, part := range [...][2]int{{from, len(hosts)}, {0, from}} {
		for i := part[0]; i < part[1]; i++ {
			if t.holds(w, hosts[i], version) {
				p.scope.blocker = i
				return true
			}
		}
	}
	return false
}

// loaders lists the hosts that hold a grant's barrier because they are loading the tenant. None does for longer than
// a dead host could. After that it goes on denying the tenant, which harms only its own new VMs, and keeps its lease.
func (t *Tracker) loaders(now time.Time, w *window, version id.Version) (hosts []slot) {
	for s := range t.loading {
		held, member := w.holds[s]
		if member && held.before < version && slices.ContainsFunc(t.Sessions(s), func(v View) bool {
			i := v.load(w.tenant)
			return i >= 0 && (v.Leased || v.ID.Joined() < version) && now.Sub(v.loading[i].began) < timing.Lease
		}) {
			hosts = append(hosts, s)
		}
	}
	slices.Sort(hosts)
	return hosts
}
