package rollout

import (
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The ledger changes its hosts and windows in place, since a copy for each command would cost too much.
// It notes which have changed, and Freeze publishes an immutable copy of just those.

// published is what frozen ledgers have in place of hosts and windows.
type published struct {
	hosts cow.Map[id.Host, *Host]
	// slots names the host that has, or had, each slot. It is only appended to.
	slots []id.Host
	// A window is in rolling while it has unconfirmed changes, and that entry hides any in settled.
	// So the large map takes one write for each rollout, and not two for each change.
	rolling, settled cow.Map[id.Tenant, *frozenWindow]
}

// unpublished is what has changed since the last Freeze.
type unpublished struct {
	hosts   map[id.Host]struct{}
	windows []*window // those that are marked as stale
}

type frozenWindow struct {
	floor       id.Version
	unconfirmed []id.Version
	pending     []pending
	edits       int
	members     []slot
	before      id.Version
	facts       []byte
	naming      Naming
	// live is the window's own table. Only a snapshot may read it, since only that has the ledger copy it before the next write.
	live *policy.Table `cow:"live"`
	// loaded is made from facts by the first reader who needs it. Few do.
	loaded struct {
		sync.Once
		*policy.Table
	} `cow:"live"`
}

func (w *frozenWindow) table() *policy.Table {
	w.loaded.Do(func() { w.loaded.Table = must(policy.LoadTable(w.facts, w.floor)) })
	return w.loaded.Table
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
	for _, w := range l.unpublished.windows {
		w.stale = false
		p.putWindow(g, w.tenant, l.windows.Get(w.tenant))
	}
	clear(l.unpublished.windows)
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
	frozen := &frozenWindow{floor: w.table.Floor(), unconfirmed: w.unconfirmed, edits: w.edits, members: w.members, before: w.before, facts: w.facts, naming: w.naming, live: w.table}
	w.published, w.membersShared = len(w.pending), true
	if len(w.pending) > 0 {
		frozen.pending = w.pending
		p.rolling.Set(g, t, frozen)
	} else {
		p.rolling.Delete(g, t)
		p.settled.Set(g, t, frozen)
	}
}

// noWindow stands for that of a tenant with no facts.
var noWindow frozenWindow

func (p *published) window(t id.Tenant) *frozenWindow {
	if w := p.rolling.Get(t); w != nil {
		return w
	}
	if w := p.settled.Get(t); w != nil {
		return w
	}
	return &noWindow
}

func (p *published) windows(yield func(id.Tenant, *frozenWindow) bool) {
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

func (l *Ledger) republishWindow(w *window) {
	if !w.stale {
		w.stale, l.unpublished.windows = true, append(l.unpublished.windows, w)
	}
}

// own must come before any write to a window's table or its pending changes.
func (l *Ledger) own(w *window) {
	l.republishWindow(w)
	if w.snapshots != l.snapshots {
		w.table, w.snapshots = w.table.Clone(), l.snapshots
	}
}

// ownPending must also come before a write to the pending changes from an index on. An append needs none.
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

// appendFacts follows edits of the table. It starts afresh once the edits outweigh the rest, so each costs about twice its size.
func (w *window) appendFacts(v id.Version, ops []policy.Op) {
	const slack = 256 // bytes
	w.facts = policy.AppendChange(w.facts, v, ops...)
	if len(w.facts) > 2*w.encoded+slack {
		w.facts = w.table.Encode()
		w.encoded = len(w.facts)
	}
}
