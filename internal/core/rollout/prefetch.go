package rollout

import (
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Place is what an edit or an advance will touch. Only Tenant need be set.
type Place struct {
	Tenant id.Tenant
	Group  id.Group
	Addr   policy.Addr

	window   *window
	factKey  policy.FactKey
	indexKey runKey
}

// prefetcher is memory that the reads ahead use again.
type prefetcher struct {
	probes   []cow.Probe
	keys     [longestRun]runKey
	factKeys [8]policy.FactKey
	sum      int // keeps the compiler from dropping the reads
}

// Prefetch brings those places into the processor's cache, one step of the way to all of them at a time,
// so that their misses overlap. Only the ledger's writer may call it. The result means nothing, but the caller must use it.
func (l *Ledger) Prefetch(places []Place) (sum int) {
	for i := range places {
		sum += int(l.windows.Peek(places[i].Tenant))
	}
	for i := range places {
		places[i].window = l.window(places[i].Tenant)
	}
	for i := range places {
		w := places[i].window
		sum += int(w.floor) + int(w.naming.RenamedAt) + len(w.unconfirmed) + int(w.before)
	}
	p := &l.prefetcher
	for i := range places {
		at, w := &places[i], places[i].window
		if len(w.pending) > 0 {
			sum += w.pending[0].Edits
		}
		if r := w.recent; r != nil {
			sum += len(r.ops) + len(r.ended) + len(r.turns.list)
		}
		// An advance finds pages that its changes have lately written.
		if at.Group != 0 || at.Addr != 0 || len(w.pending) == 0 {
			p.probes = append(p.probes, w.facts.Probe(&at.factKey, at.Addr, at.Group), w.index.probe(&at.indexKey, hostsOf(at.Group), 0))
		}
	}
	p.read()
	return sum
}

// readHosts reads ahead the hosts of some groups.
func (p *prefetcher) readHosts(w *window, groups run) {
	for i := range groups.len() {
		p.probes = append(p.probes, w.index.probe(&p.keys[i], hostsOf(id.Group(groups.at(i))), 0))
	}
	p.read()
}

// readCounts reads ahead what a presence on one host touches. A tenant on few hosts has too few pages to gain by it.
func (p *prefetcher) readCounts(w *window, h *Host, of *presence) {
	if len(w.members) <= longestRun {
		return
	}
	if !of.onlyGroups {
		p.probes = append(p.probes, w.index.probe(&p.keys[len(p.factKeys)], holders, uint32(h.slot)))
	}
	for i, g := range of.vm.Groups[:min(len(of.vm.Groups), len(p.factKeys))] {
		p.probes = append(p.probes, w.index.probe(&p.keys[i], hostsOf(g), uint32(h.slot)), w.facts.Probe(&p.factKeys[i], 0, g))
	}
	p.read()
}

func (p *prefetcher) read() {
	p.sum += cow.Prefetch(p.probes)
	clear(p.probes)
	p.probes = p.probes[:0]
}
