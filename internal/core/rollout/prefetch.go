package rollout

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Place is what an edit or an advance will touch. Only Tenant need be set.
type Place struct {
	Tenant id.Tenant
	Group  id.Group
	Addr   policy.Addr

	window *window
	group  *group
}

// Prefetch brings those places into the processor's cache, one step of the way to all of them at a time,
// so that their misses overlap. It only reads. The result means nothing, but the caller must use it.
func (l *Ledger) Prefetch(places []Place) (sum int) {
	for i := range places {
		sum += int(l.windows.Peek(places[i].Tenant))
	}
	for i := range places {
		places[i].window = l.windows.Get(places[i].Tenant)
	}
	each := func(step func(p *Place, w *window)) {
		for i := range places {
			if p := &places[i]; p.window != nil {
				step(p, p.window)
			}
		}
	}
	each(func(_ *Place, w *window) { sum += len(w.pending) + len(w.members) })
	each(func(_ *Place, w *window) { sum += int(w.table.Floor()) + w.groups.Len() + w.holds.Len() })
	each(func(p *Place, w *window) { sum += int(w.groups.Peek(p.Group)) })
	each(func(p *Place, w *window) {
		p.group = w.groups.Get(p.Group)
		if cap(w.pending) > 0 {
			sum += w.pending[:1][0].Edits
		}
	})
	each(func(p *Place, _ *window) {
		if p.group != nil {
			sum += len(p.group.hosts) + int(p.group.mark)
		}
	})
	each(func(p *Place, _ *window) {
		if p.group != nil && len(p.group.hosts) > 0 {
			sum += int(p.group.hosts[0])
		}
	})
	policy.Prefetch(func(yield func(policy.Place) bool) {
		each(func(p *Place, w *window) { yield(policy.Place{Table: w.table, Group: p.Group, Addr: p.Addr}) })
	})
	return sum
}
