package usage

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const (
	// longestBlink is the most time between two looks at the state that still counts as watched. It outlasts an election.
	longestBlink Second = 15
	// memory is how far back a meter can tell, which lets a new leader go on where the last one's sheets end.
	memory = 3 * minute
)

// meter knows what every asset has held for the last while. It keeps only the newest state and what has changed,
// so a VM that stays as it is costs it nothing. A copy of it never changes.
type meter struct {
	watched Period
	state   *state.State
	looks   []look
}

// look has the holdings that ended at one time. None holds a pointer, so the collector of garbage skips them.
type look struct {
	at    Second
	ended []ended
	names []byte
}

type ended struct {
	state.Asset
	holds state.Holds
	// The names of its tenant and its own lie between these places in the look's.
	names [3]uint32
}

// see takes a state that is current at a time.
func (m *meter) see(st *state.State, now Second) {
	if m.state == nil || now < m.watched.To-longestBlink || now > m.watched.To+longestBlink {
		*m = meter{watched: Period{now, now}, state: st}
	}
	if now <= m.watched.To {
		return
	}
	m.watched = Period{max(m.watched.From, now-memory), now}
	m.looks = slices.DeleteFunc(slices.Clone(m.looks), func(l look) bool { return l.at <= m.watched.From })
	if st != m.state {
		m.looks, m.state = append(m.looks, compare(m.state, st, now)), st
	}
}

func compare(before, after *state.State, at Second) look {
	l := look{at: at}
	for _, a := range after.TouchedSince(before) {
		if was := before.Holding(a); was.Holds != after.Holding(a).Holds {
			start := uint32(len(l.names))
			l.names = append(append(l.names, was.TenantName...), was.Name...)
			l.ended = append(l.ended, ended{a, was.Holds, [3]uint32{start, start + uint32(len(was.TenantName)), uint32(len(l.names))}})
		}
	}
	return l
}

// event is the place of an ended holding among the looks or, after the last look, that of a count.
type event struct {
	state.Asset
	look, index int32
}

// events lists them by asset, and then by time.
func (m *meter) events(from Second, counts []vm.Count) (events []event) {
	for i, l := range m.looks {
		for j := 0; j < len(l.ended) && l.at > from; j++ {
			events = append(events, event{l.ended[j].Asset, int32(i), int32(j)})
		}
	}
	for j, c := range counts {
		events = append(events, event{state.Asset{Tenant: c.Tenant, VM: c.VM}, int32(len(m.looks)), int32(j)})
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Or(a.Compare(b.Asset), cmp.Compare(a.look, b.look)) })
	return events
}

// rows gives, in order, those of the time from a second on. The bytes of the VMs on unheard hosts are incomplete.
func (m *meter) rows(from Second, counts []vm.Count, unheard map[id.Host]bool, add func(*row)) {
	events, whole, r := m.events(from, counts), Period{from, m.watched.To}, new(row)
	visit := func(a state.Asset) {
		r.reset(a)
		rest := whole
		for ; len(events) > 0 && events[0].Asset == a; events = events[1:] {
			if int(events[0].look) == len(m.looks) {
				c := &counts[events[0].index]
				r.addCount(count{whole, c.Traffic, c.Incomplete})
				continue
			}
			l := &m.looks[events[0].look]
			e := &l.ended[events[0].index]
			rename(r, l.names[e.names[0]:e.names[1]], l.names[e.names[1]:e.names[2]])
			r.addSpan(span{Period{rest.From, l.at}, e.holds})
			rest.From = l.at
		}
		now := m.state.Holding(a)
		rename(r, now.TenantName, now.Name)
		r.addSpan(span{rest, now.Holds})
		if unheard[now.Host] {
			r.addCount(count{Period: whole, incomplete: true})
		}
		if len(r.spans)+len(r.counts) > 0 {
			add(r)
		}
	}
	for a := range m.state.Assets() {
		for len(events) > 0 && events[0].Compare(a) < 0 {
			visit(events[0].Asset)
		}
		visit(a)
	}
	for len(events) > 0 {
		visit(events[0].Asset)
	}
}
