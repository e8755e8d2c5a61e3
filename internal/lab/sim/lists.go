package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// The paths of a run with address lists.
const (
	ListSwapped Path = "a list that a rule names was swapped"
	ListDeleted Path = "a list was deleted with its rules"
)

// callers is how many addresses from outside on are probed in a run with lists.
const callers = 3

// listing is the state of a run with address lists. No name is used twice.
type listing struct {
	names map[id.Group]string
	made  int
	// domains is nil unless rules have DNS names too.
	domains map[id.Group]record.Name
}

// RunLists simulates one seed in which rules name address lists, and those are swapped all the time.
func RunLists(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	w.voters, w.fleet, w.lists = pick(w.schedule, 1, 3), 1+w.rng.IntN(6), &listing{names: map[id.Group]string{}}
	return w.play(func() {
		w.every(func() time.Duration { return w.spread(5*time.Millisecond, time.Second) }, func() bool {
			w.changeList(pick(w.schedule, w.tenants...))
			return !w.healing
		})
		w.storm()
	})
}

// places are disjoint, and hold every address that a probe has. Each entry that is drawn has all of a place or none, so the record speaks only of places.
func (w *world) places() []policy.Prefix {
	all := []policy.Prefix{office, floatingPool, natBlock, w.pool}
	for i := range policy.Addr(callers) {
		all = append(all, (outside + i).Network(32))
	}
	if w.lists.domains != nil {
		all = append(all, nameServer.Network(32))
	}
	if w.ranges != nil {
		all = append(all, shadowedNameServer.Network(32), (firstController + 1).Network(32), (firstMachine + 1).Network(32))
	}
	return all
}

// drawEntries gives networks that nest, so that an address often stays in a list while the entry that holds it goes.
func (w *world) drawEntries() policy.Networks {
	var entries []policy.Prefix
	for _, place := range some(w.schedule, w.rng.IntN(6), w.places()) {
		entries = append(entries, place.Addr.Network(min(place.Bits, pick[uint8](w.schedule, 32, 32, 32, 32, 32, 31, 24, 16, 8, 0))))
	}
	return policy.NetworksOf(entries...)
}

// listFacts says of every place whether a list has it, as a put does.
func (w *world) listFacts(list id.Group, entries policy.Networks) (facts []record.Edit) {
	for _, place := range w.places() {
		op := record.RemoveRule
		for entry := range entries.All {
			if entry.Covers(place) {
				op = record.AddRule
			}
		}
		facts = append(facts, record.EntryEdit(op, record.Lists|record.Group(list), record.Prefix{Addr: record.Addr(place.Addr), Bits: place.Bits}))
	}
	return facts
}

func (w *world) changeList(t *tenant) {
	if len(w.truth.waiting) >= maxWaiting {
		return
	}
	lists := w.truth.Lists(t.id)
	if w.rng.IntN(3) >= len(lists) && (len(lists) == 0 || w.chance(0.3)) {
		w.makeList(t)
		return
	}
	l, g := pick(w.schedule, lists...), pick(w.schedule, t.groups...)
	var d draft
	switch draw := w.rng.IntN(20); {
	case draw == 0:
		w.deleteList(&d, t, l.ID)
	case draw < 4 || len(w.truth.Referrers(t.id, l.ID)) == 0:
		r := w.drawRule(t)
		r.CIDR, r.Peer = policy.Prefix{}, l.ID
		d.addRule(g, r)
	case draw < 6:
		w.swapList(&d, l.ID, l.Entries) // It may still be rolling out.
	default:
		w.swapList(&d, l.ID, w.drawEntries())
		if rules := w.truth.Group(t.id, model.GroupRef{ID: g}).Rules; len(rules) > 0 && w.chance(0.2) {
			d.removeRule(g, pick(w.schedule, rules...))
		}
		d.then = func() { w.saw(ListSwapped) }
	}
	w.send(t, d)
}

func (w *world) makeList(t *tenant) {
	w.lists.made++
	sent, put := w.now, &change.PutList{Name: fmt.Sprint("list-", w.lists.made), Entries: w.drawEntries()}
	w.submit(apply.Command{Change: &change.Change{Tenant: t.id, Edits: []change.Edit{{PutList: put}}}}, func(r model.Result) {
		if r.Err == nil {
			list := w.truth.List(t.id, put.Name).ID
			w.lists.names[list] = put.Name
			w.recordChange(t.id, sent, r.Version, w.listFacts(list, put.Entries))
		}
	})
}

// swapList is refused if the list has changed meanwhile. If that were a deletion, a put alone would make another list.
func (w *world) swapList(d *draft, list id.Group, entries policy.Networks) {
	l := w.truth.FindList(list)
	d.edits = append(d.edits, change.Edit{PutList: &change.PutList{Name: l.Name, Entries: entries}, IfVersion: l.Version})
	d.record = append(d.record, w.listFacts(list, entries)...)
}

func (w *world) deleteList(d *draft, t *tenant, list id.Group) {
	for _, g := range t.groups {
		for _, r := range w.truth.Group(t.id, model.GroupRef{ID: g}).Rules {
			if r.Peer == list {
				d.removeRule(g, r)
			}
		}
	}
	d.edits, d.record = append(d.edits, change.Edit{DeleteList: &change.DeleteList{Name: w.lists.names[list]}}), append(d.record, w.listFacts(list, nil)...)
	d.then = func() { w.saw(ListDeleted) }
}

// namingLists gives each rule's list or domain by its name, as a request must.
func (w *world) namingLists(edits []change.Edit) []change.Edit {
	name := func(spec *model.RuleSpec) {
		if list, isList := w.lists.names[spec.Rule.Peer]; isList {
			spec.Rule.Peer, spec.PeerName = 0, policy.ListMark+list
		} else if pattern := w.lists.domains[spec.Rule.Peer]; pattern != 0 {
			spec.Rule.Peer, spec.PeerName = 0, domain.Mark+pattern.String()
		}
	}
	for _, e := range edits {
		switch {
		case w.lists == nil:
		case e.AddRule != nil:
			name(&e.AddRule.Rule)
		case e.RemoveRule != nil:
			name(e.RemoveRule.Rule)
		case e.SetRules != nil:
			for i := range e.SetRules.Rules {
				name(&e.SetRules.Rules[i])
			}
		}
	}
	return edits
}

func (w *world) finalLists(s *store.View, t *tenant) (facts []record.Edit) {
	for _, l := range s.Lists(t.id) {
		facts = append(facts, w.listFacts(l.ID, l.Entries)...)
	}
	return slices.DeleteFunc(facts, func(e record.Edit) bool { return e.Op != record.AddRule })
}

// markLists tells the checker which of the rules' peers are lists, and which are domains.
func (w *world) markLists() {
	mark := func(edits []record.Edit) {
		for i := range edits {
			if peer := &edits[i].Rule.PeerGroup; w.lists.names[id.Group(*peer)] != "" {
				*peer |= record.Lists
			} else if pattern := w.lists.domains[id.Group(*peer)]; pattern != 0 {
				*peer = pattern.Group()
			}
		}
	}
	for _, c := range w.rec.Changes {
		mark(c.Edits)
	}
	for _, r := range w.rec.Reads {
		mark(r.Facts)
	}
	for _, f := range w.rec.Final {
		mark(f.Facts)
	}
}
