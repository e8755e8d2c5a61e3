package usage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// longestBlink is the most time between two looks at the state that still counts as watched. It outlasts an election.
	longestBlink Second = 15
	// memory is how far back a meter can tell, which lets a new leader go on where the last one's sheets end.
	memory = 3 * minute
)

// scene is a state, and what is known of its hosts at the same moment.
type scene struct {
	*store.View
	// absent has the hosts that are not model.HostLit.
	absent map[id.Host]model.Presence
}

// holding gives a VM its size only on a host that says that it has a lease.
func (s scene) holding(a model.Asset) (model.Holding, evidence) {
	h := s.Holding(a)
	presence := s.absent[h.Host]
	if presence != model.HostLit {
		h.Holds[model.HeldCPUs], h.Holds[model.HeldMemoryMiB] = 0, 0
	}
	if presence == model.HostUnseen {
		return h, unseen
	}
	return h, seen
}

// meter knows what every asset has held for the last while. It keeps only the newest scene and what has changed,
// so a VM that stays as it is costs it nothing. A copy of it never changes.
type meter struct {
	watched Period
	scene   scene
	looks   []look
}

// look has the holdings that ended at one time. None holds a pointer, so the collector of garbage skips them.
type look struct {
	at    Second
	ended []ended
	names []byte
	// occupied has the hosts that had no VM and have one now, and rejoined those that can have no more strays.
	occupied, rejoined []id.Host
}

type ended struct {
	model.Asset
	holds    model.Holds
	evidence evidence
	// left says that the VM is no longer on host.
	left bool
	host id.Host
	// The names of its tenant and its own lie between these places in the look's.
	names [3]uint32
}

// see takes a scene that is current at a time. It calls rest between its steps.
func (m *meter) see(s scene, now Second, rest func()) {
	if m.scene.View == nil || now < m.watched.To-longestBlink || now > m.watched.To+longestBlink {
		*m = meter{watched: Period{now, now}, scene: s}
	}
	if now <= m.watched.To {
		return
	}
	m.watched = Period{max(m.watched.From, now-memory), now}
	m.looks = slices.DeleteFunc(slices.Clone(m.looks), func(l look) bool { return l.at <= m.watched.From })
	if s.View != m.scene.View || !maps.Equal(s.absent, m.scene.absent) {
		m.looks, m.scene = append(m.looks, compare(m.scene, s, now, rest)), s
	}
}

func compare(before, after scene, at Second, rest func()) look {
	l := look{at: at}
	for _, h := range after.HostIDs() {
		if !before.Occupied(h) && after.Occupied(h) {
			l.occupied = append(l.occupied, h)
		}
		if before.mayHaveStrays(h) && !after.mayHaveStrays(h) {
			l.rejoined = append(l.rejoined, h)
		}
	}
	for _, a := range after.TouchedSince(before.View, func(h id.Host) bool { return before.absent[h] != after.absent[h] }, rest) {
		rest()
		was, wasKnown := before.holding(a)
		if now, known := after.holding(a); was.Holds != now.Holds || was.Host != now.Host || wasKnown != known {
			start := uint32(len(l.names))
			l.names = append(append(append(l.names, was.TenantName...), was.TenantLabels...), was.Name...)
			names := [3]uint32{start, start + uint32(len(was.TenantName)+len(was.TenantLabels)), uint32(len(l.names))}
			l.ended = append(l.ended, ended{a, was.Holds, wasKnown, was.Host != 0 && was.Host != now.Host, was.Host, names})
		}
	}
	l.ended = slices.Clone(l.ended) // It is kept for minutes, so it gets no room to grow.
	return l
}

// event is the place of an ended holding among the looks.
type event struct {
	model.Asset
	look, index int32
}

// events lists them by asset, and then by time.
func (m *meter) events(from Second) (events []event) {
	for i, l := range m.looks {
		for j := 0; j < len(l.ended) && l.at > from; j++ {
			events = append(events, event{l.ended[j].Asset, int32(i), int32(j)})
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Or(a.Compare(b.Asset), cmp.Compare(a.look, b.look)) })
	return events
}

// rows gives, in order, those of a period that it has watched. The bytes of the VMs on unheard hosts are incomplete.
func (m *meter) rows(in Period, unheard map[id.Host]bool, add func(*row)) {
	events, r := m.events(in.From), new(row)
	visit := func(a model.Asset) {
		r.reset(a)
		from := in.From
		for ; len(events) > 0 && events[0].Asset == a; events = events[1:] {
			l := &m.looks[events[0].look]
			e := &l.ended[events[0].index]
			rename(r, l.names[e.names[0]:e.names[1]], l.names[e.names[1]:e.names[2]])
			r.addSpan(span{in.within(Period{from, l.at}), e.holds, e.evidence})
			from = l.at
		}
		now, known := m.scene.holding(a)
		rename(r, now.TenantName, now.Name)
		r.tenantName = append(r.tenantName, now.TenantLabels...)
		r.addSpan(span{Period{from, in.To}, now.Holds, known})
		if unheard[now.Host] {
			r.addCount(count{Period: in, incomplete: true})
		}
		if len(r.spans)+len(r.counts) > 0 {
			add(r)
		}
	}
	for a := range m.scene.Assets() {
		for len(events) > 0 && events[0].Compare(a) < 0 {
			visit(events[0].Asset)
		}
		visit(a)
	}
	for len(events) > 0 {
		visit(events[0].Asset)
	}
}

// questions lists what only the hosts can say of a period that it has watched.
func (m *meter) questions(in Period) questions {
	open, since := questions{}, map[model.Asset]Second{}
	until := func(a model.Asset, to Second) Period { return in.within(Period{since[a], to}) }
	for _, l := range m.looks {
		for _, h := range l.rejoined {
			open.addUnseen(h, straysOf(h), until(straysOf(h), l.at))
		}
		for i := 0; i < len(l.ended) && l.at > in.From; i++ {
			e := &l.ended[i]
			if e.evidence == unseen {
				open.addUnseen(e.host, e.Asset, until(e.Asset, l.at))
			}
			if e.left && l.at <= in.To {
				open.addLeft(e.host, e.Asset, l.at)
			}
			since[e.Asset] = l.at
		}
	}
	for h, presence := range m.scene.absent {
		if m.scene.mayHaveStrays(h) {
			open.addUnseen(h, straysOf(h), in)
		}
		if presence == model.HostUnseen {
			for _, a := range m.scene.AssetsOn(h) {
				open.addUnseen(h, a, until(a, in.To))
			}
		}
	}
	return open
}
