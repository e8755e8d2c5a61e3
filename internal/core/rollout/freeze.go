package rollout

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The ledger changes its hosts and windows in place, since a copy for each command would cost too much.
// It notes which have changed, and Freeze publishes just those: a copy of each host, and each window itself.

// published is what frozen ledgers have in place of hosts and windows.
type published struct {
	hosts cow.Map[id.Host, *Host]
	// slots names the host that has, or had, each slot. It is only appended to.
	slots []id.Host
	// A window is in rolling while it has unconfirmed changes, and that entry hides any in settled.
	// So the large map takes one write for each rollout, and not two for each change.
	rolling, settled cow.Map[id.Tenant, *window]
}

// unpublished is what has changed since the last Freeze.
type unpublished struct {
	hosts   map[id.Host]struct{}
	windows []id.Tenant // those that have had a draft
}

// Freeze returns a copy of the ledger that never changes, at a cost that depends only on what has changed since the last.
// The copy has no events.
func (l Writer) Freeze() *Ledger {
	g, p := cow.Next(), &l.published
	for host := range l.unpublished.hosts {
		if h := l.hosts[host]; h != nil {
			p.hosts.Set(g, host, h.Clone())
		} else {
			p.hosts.Delete(g, host)
		}
	}
	cow.GetEach(&p.settled, l.unpublished.windows, func(t *id.Tenant) id.Tenant { return *t }, func(*id.Tenant, *window) {}) // to overlap the misses
	for _, t := range l.unpublished.windows {
		p.putWindow(g, t, l.windows.Get(t))
	}
	l.unpublished = unpublished{windows: l.unpublished.windows[:0]}

	frozen := *l.ledger
	frozen.frozen, frozen.working = true, nil
	return &frozen
}

// putWindow takes nil for a tenant that has no facts left.
func (p *published) putWindow(g cow.Generation, t id.Tenant, w *window) {
	if w == nil {
		p.rolling.Delete(g, t)
		p.settled.Delete(g, t)
		return
	}
	if w.draft = false; len(w.pending) > 0 {
		p.rolling.Set(g, t, w)
	} else {
		p.rolling.Delete(g, t)
		p.settled.Set(g, t, w)
	}
}

// noWindow stands for that of a tenant with no facts.
var noWindow window

// window returns a tenant's for reading.
func (l *Ledger) window(t id.Tenant) *window {
	if l.frozen {
		return l.published.window(t)
	}
	return cmp.Or(l.windows.Get(t), &noWindow)
}

func (p *published) window(t id.Tenant) *window {
	if w := p.rolling.Get(t); w != nil {
		return w
	}
	if w := p.settled.Get(t); w != nil {
		return w
	}
	return &noWindow
}

func (p *published) windows(yield func(id.Tenant, *window) bool) {
	for t, w := range p.settled.All() {
		if p.rolling.Get(t) == nil && !yield(t, w) {
			return
		}
	}
	p.rolling.All()(yield)
}

// republishHost must follow any write to a host. changed does that too.
func (l *Ledger) republishHost(h *Host) {
	if l.unpublished.hosts == nil {
		l.unpublished.hosts = map[id.Host]struct{}{}
	}
	l.unpublished.hosts[h.ID] = struct{}{}
}

// addWindow takes a draft, in place of any window that the tenant has.
func (l *Ledger) addWindow(w *window) *window {
	*l.windows.At(w.tenant), l.unpublished.windows = w, append(l.unpublished.windows, w.tenant)
	return w
}

// edit returns a tenant's window for writing, or nil if it has none.
func (l *Ledger) edit(t id.Tenant) *window {
	w := l.windows.Get(t)
	if w == nil {
		return nil
	}
	if w.draft {
		w.built = builtTable{}
		return w
	}
	w = &window{windowState: w.windowState}
	w.draft, w.gen, w.published, w.membersShared = true, cow.Next(), len(w.pending), true
	if w.recent != nil {
		w.recent = new(*w.recent)
	}
	return l.addWindow(w)
}

// ownPending must come before a write to the pending changes from an index on. An append needs none.
func (w *window) ownPending(from int) {
	if from < w.published {
		w.pending, w.published = slices.Clone(w.pending), 0
	}
}

// ownMembers must come before any write to the members but an append.
func (w *window) ownMembers() {
	if w.membersShared {
		w.members, w.membersShared = slices.Clone(w.members), false
	}
}

func (w *window) addPending(p pending) {
	w.pending, w.unconfirmed = append(w.pending, p), append(w.unconfirmed, p.Version)
}

// listUnconfirmed follows any other change to which changes are pending.
func (w *window) listUnconfirmed() {
	w.unconfirmed = make([]id.Version, len(w.pending))
	for i := range w.pending {
		w.unconfirmed[i] = w.pending[i].Version
	}
}
