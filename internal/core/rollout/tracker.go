package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Tracker is one replica's knowledge of how far hosts have got. All that it holds
// stays true whoever leads, so every replica keeps one, and a new leader starts informed.
//
// It follows frozen copies of the ledger, and so runs beside its commands.
type Tracker struct {
	Timeline
	Sightings *Sightings
	ledger    *Ledger // each Applied overwrites it
	slots     SlotIndex

	// These are indexed by slot. All but the first two are small and flat, so that nearly every acknowledgement,
	// and a scan of a tenant's hosts, stays in the cache. Read views only through Sessions.
	hosts    []*Host // as of the last change of their sessions or tenants
	views    [][]View
	contacts []contact
	reached  []id.Version // up to which no session of the host holds a barrier
	ahead    []id.Version // the newest that any has acknowledged for only some tenants
	gained   []id.Version // the latest of each host's before
	// The latest session owes barriers something while paid < newest. A wide change touches these for every host.
	paid, oldest, newest []id.Version

	fenced  map[slot]struct{} // hosts with a fenced session
	loads   loads
	changed map[id.Tenant]struct{} // tenants that a Planner has yet to look at
	began   time.Time
	joined  id.Version // the beginning of the latest session
	panel   id.Version // the ID of the newest
	// previous is the ledger's as of the last Applied. retired is empty, or the one panel that the last retirement ended.
	previous, retired Panel
	// off is when this replica saw each host declared off.
	off map[id.Host]time.Time
	// hostsAt is the last version that changed any host's sessions, rack or zone.
	hostsAt    id.Version
	prefetched id.Version // keeps the compiler from dropping those reads
}

// contact is what changes with each acknowledgement of a host's latest session.
type contact struct {
	token        id.Token // zero if it has no session
	head, joined id.Version
	// heard is from began until the host was last heard, or zero.
	heard time.Duration
	// plain says that the session is the only one, is leased and is loading nothing. ahead says that its View lacks head and heard.
	plain, ahead bool
	live         bool // not fenced
}

// View is what a replica knows of a session.
type View struct {
	Session
	// Head is the newest version that the session's token has acknowledged.
	Head id.Version
	// Seen is when this replica learnt of the session, and Heard when it last heard its token, or else Seen.
	Seen, Heard time.Time
	Leased      bool
	// OldPanels is a time after which the session asked no panel that has been retired. OlderPanels leaves out the RetiredPanel.
	OldPanels, OlderPanels time.Time
	// knew is when the session was first heard to know the panel that knows names.
	knows id.Version
	knew  time.Time

	// The leader keeps these: see package lease. Granted is the latest grant that this replica noted,
	// and Asked its request's time on the host's clock.
	Granted time.Time
	Asked   int64
	// Waived is the latest grant that needed no version.
	Waived time.Time
	// RoundTrip is how long the host says that its renewal before that took.
	RoundTrip time.Duration
	// Vouched is zero until the witnesses have acknowledged the fence, and then no earlier than their last majority.
	Vouched time.Time
	// LostAt is zero or when the lease will surely be over.
	LostAt time.Time

	// cleared is a version without which the session can have no lease any more.
	cleared id.Version
	// excused is the same, but holds only for the term in which it was set: see Excuse.
	excused id.Version
	ahead   wire.Ahead
	loading []load
	dark    darkness
}

// reached is the newest version whose barriers the session does not hold.
// A session has no lease before it is up to date, so those before its join do not wait for it.
func (v *View) reached() id.Version { return max(v.Head, v.ID.Joined(), v.cleared, v.excused) }

// NewTracker starts from a frozen ledger.
func NewTracker(now time.Time, l *Ledger) *Tracker {
	t := &Tracker{
		Timeline: NewTimeline(now, l.version), ledger: new(*l), loads: newLoads(), Sightings: new(Sightings),
		fenced: map[slot]struct{}{}, changed: map[id.Tenant]struct{}{}, began: now, panel: l.panel.ID, previous: l.previous, off: map[id.Host]time.Time{},
	}
	t.grow()
	for h := range l.Hosts() {
		t.follow(now, h)
	}
	for w := range l.published.rolling.Values() {
		t.charge(w.members, l.version)
	}
	return t
}

// Ledger is the frozen one that it has reached. The same pointer shows the next after each Applied.
func (t *Tracker) Ledger() *Ledger { return t.ledger }

// SlotOf is a host's Slot.
func (t *Tracker) SlotOf(h id.Host) (int32, bool) {
	return t.slots.Of(h)
}

// HostOf is the inverse of SlotOf.
func (t *Tracker) HostOf(s int32) id.Host { return t.ledger.published.slots[s] }

// HostsAt changes whenever a host comes, goes or moves to another rack or zone.
func (t *Tracker) HostsAt() id.Version { return t.hostsAt }

// Applied takes the events of all commands since the last call, which were committed no later than now, and the frozen ledger that they left.
func (t *Tracker) Applied(now time.Time, l *Ledger, events *Events) {
	*t.ledger = *l
	t.grow()
	for _, host := range events.Hosts {
		h := l.Host(host)
		t.hostsAt = l.version
		if s, known := t.slots.Of(host); known && l.HostAt(s) == nil {
			t.hosts[s], t.views[s] = nil, nil
			delete(t.fenced, s)
			t.slots.Remove(host)
			t.loads.index(s, nil)
			t.summarise(s)
		}
		if h != nil {
			t.follow(now, h)
		}
	}
	for _, s := range events.TenantsChanged {
		t.setHost(s, l.HostAt(s))
	}
	for _, host := range events.Off {
		t.off[host] = now
	}
	for _, b := range events.Barriers {
		t.charge(t.ledger.Awaits(b), b.Version)
		t.changed[b.Tenant] = struct{}{}
	}
	for _, e := range events.Edits {
		t.changed[e.Tenant] = struct{}{}
		if e.Gone {
			delete(t.changed, e.Tenant)
		}
	}
	if t.panel != t.ledger.panel.ID { // these commands may have retired others too
		t.panel, t.previous = t.ledger.panel.ID, Panel{}
	}
	if events.PanelRetired {
		t.retirePanel(now)
	}
	t.previous = t.ledger.previous
	t.Add(now, t.ledger.version)
}

func (t *Tracker) charge(hosts []slot, v id.Version) {
	for _, s := range hosts {
		if t.newest[s] <= t.paid[s] {
			t.oldest[s] = v
		}
		t.newest[s] = v
	}
}

// RetiredPanel has no seat that is off, since no join would turn it on again.
func (t *Tracker) RetiredPanel() Panel { return t.retired }

func (t *Tracker) retirePanel(now time.Time) {
	t.retired = Panel{ID: t.previous.ID}
	for _, seat := range t.previous.Seats {
		t.retired.Seats = append(t.retired.Seats, Seat{Host: seat.Host, Addr: seat.Addr})
	}
	for s := range t.views {
		for i := range t.Sessions(slot(s)) {
			// A host that is heard may yet be deaf, and its wait must not begin again now.
			v := &t.views[s][i]
			v.OlderPanels = v.OldPanels
			switch {
			case v.ID.Joined() >= t.panel:
			case v.knows == t.panel:
				v.OldPanels = v.knew
			case v.Head >= t.panel: // it acknowledged the panel before this replica had that
				v.OldPanels = v.Heard
			default:
				v.OldPanels = now
			}
		}
	}
}

// grow gives each of the ledger's slots a place, as one that owes nothing: its host may have come and gone unseen.
func (t *Tracker) grow() {
	for s := slot(len(t.views)); int(s) < t.ledger.Slots(); s++ {
		t.hosts, t.gained, t.ahead = Grown(t.hosts, s), Grown(t.gained, s), Grown(t.ahead, s)
		t.views, t.reached, t.contacts = Grown(t.views, s), Grown(t.reached, s), Grown(t.contacts, s)
		t.paid, t.oldest, t.newest = Grown(t.paid, s), Grown(t.oldest, s), Grown(t.newest, s)
		t.summarise(s)
	}
}

func (t *Tracker) setHost(s slot, h *Host) {
	t.hosts[s], t.gained[s] = h, 0
	if h != nil && len(h.before) > 0 {
		t.gained[s] = slices.Max(h.before)
	}
}

// follow brings the view of a host into line with its sessions in the ledger.
func (t *Tracker) follow(now time.Time, h *Host) {
	*t.slots.At(h.ID) = h.slot
	t.setHost(h.slot, h)
	old, next := t.Sessions(h.slot), make([]View, len(h.Sessions))
	for i, s := range h.Sessions {
		next[i] = View{Seen: now, Heard: now, OldPanels: now, OlderPanels: now}
		if j := slices.IndexFunc(old, func(v View) bool { return v.ID == s.ID }); j >= 0 {
			next[i] = old[j]
		}
		next[i].Session, t.joined = s, max(t.joined, s.ID.Joined())
	}
	t.views[h.slot] = next
	t.loads.index(h.slot, next)
	delete(t.fenced, h.slot)
	if len(next) > 0 && next[0].FencedAt != 0 {
		t.fenced[h.slot] = struct{}{}
	}
	t.summarise(h.slot)
}

func (t *Tracker) summarise(s slot) {
	c := &t.contacts[s]
	*c, t.paid[s], t.reached[s] = contact{heard: c.heard}, id.Forever, id.Forever
	for i := range t.views[s] {
		v := &t.views[s][i]
		c.token, c.head, t.paid[s], c.plain = v.Token, v.Head, v.reached(), i == 0 && v.Leased && len(v.loading) == 0
		c.joined, c.live, t.reached[s] = v.ID.Joined(), v.FencedAt == 0, min(t.reached[s], t.paid[s])
	}
}

// Hear records an acknowledgement, however late. It stands for every session of the same filter.
// It reports whether a barrier may have been waiting for it.
func (t *Tracker) Hear(now time.Time, s int32, a *wire.Ack) bool {
	return t.hear(now.Sub(t.began), s, a)
}

func (t *Tracker) hear(sinceBegan time.Duration, s slot, a *wire.Ack) bool {
	c := &t.contacts[s]
	heard := max(c.heard, sinceBegan+1) // calls may overtake each other
	if newPanel := c.head < t.panel && a.Head >= t.panel; c.plain && c.token == a.Token && len(a.Loading) == 0 && a.Ahead.Head == 0 && !newPanel {
		awaited := t.paid[s] < min(t.newest[s], a.Head)
		c.head, t.paid[s], c.heard, c.ahead = max(c.head, a.Head), max(t.paid[s], a.Head), heard, true
		t.reached[s] = t.paid[s]
		return awaited
	}
	views, moved := t.Sessions(s), false
	c.heard = heard
	for i := range views {
		v := &views[i]
		if v.Token != a.Token {
			continue
		}
		leased := v.Leased || a.Leased && a.Head >= v.ID.Joined()
		moved = moved || a.Head > v.Head || leased != v.Leased
		if v.hearAhead(&a.Ahead) {
			moved, t.ahead[s] = true, max(t.ahead[s], a.Ahead.Head)
		}
		// At one head the list of loading tenants only shrinks.
		if (a.Head > v.Head || a.Head == v.Head && len(a.Loading) < len(v.loading)) && v.setLoading(t.began.Add(sinceBegan), a) {
			moved = true
			t.loads.index(s, views)
		}
		v.Head, v.Heard, v.Leased = max(v.Head, a.Head), t.began.Add(heard), leased
		if v.knows < t.panel && v.Head >= t.panel {
			v.knows, v.knew = t.panel, v.Heard
		}
	}
	t.summarise(s)
	return moved
}

// Sessions returns the views of a host's sessions, oldest first. They are valid until the next command or acknowledgement.
func (t *Tracker) Sessions(s int32) []View {
	if c := &t.contacts[s]; c.ahead {
		t.views[s][0].Head, t.views[s][0].Heard, c.ahead = c.head, t.began.Add(c.heard), false
	}
	return t.views[s]
}

// Latest returns the view of a host's latest session that is not lost, or nil.
func (t *Tracker) Latest(s int32) *View {
	if views := t.Sessions(s); len(views) > 0 {
		return &views[len(views)-1]
	}
	return nil
}

// Head is the Token and Head of Latest, or zeros, at a fraction of the cost.
func (t *Tracker) Head(s int32) (id.Token, id.Version) {
	return t.contacts[s].token, t.contacts[s].head
}

// Heard is when a host was last heard, or else when the Tracker began.
func (t *Tracker) Heard(s int32) time.Time { return t.began.Add(t.contacts[s].heard) }

// HeardSince reports whether a host has been heard after a time.
func (t *Tracker) HeardSince(s int32, since time.Time) bool {
	return t.contacts[s].heard > max(since.Sub(t.began), 0)
}

// Fenced lists, in order, the hosts that have a fenced session.
func (t *Tracker) Fenced() []int32 { return slices.Sorted(maps.Keys(t.fenced)) }

// CountFenced is how many Fenced lists.
func (t *Tracker) CountFenced() int { return len(t.fenced) }

// Ack is all that has been heard of a host's latest session, for another replica.
func (t *Tracker) Ack(s int32) wire.Ack {
	c := &t.contacts[s]
	a := wire.Ack{Token: c.token, Head: c.head, Leased: true}
	if !c.plain && c.token != 0 {
		v := t.Latest(s)
		a.Leased = v.Leased
		for _, l := range v.loading {
			a.Loading = append(a.Loading, l.tenant)
			if l.shed {
				a.Shed = append(a.Shed, l.tenant)
			}
		}
	}
	return a
}

// Owes returns the oldest version that a barrier may wait for from a host's latest session, or id.Forever.
func (t *Tracker) Owes(slot int32) id.Version {
	if t.paid[slot] < t.newest[slot] {
		return max(t.oldest[slot], t.paid[slot]+1)
	}
	return id.Forever
}

// DeclaredOff is no earlier than the operator's latest word that a host is off.
func (t *Tracker) DeclaredOff(h id.Host) time.Time { return cmp.Or(t.off[h], t.began) }

// Clear says that one of a host's sessions can never again have a lease without a version.
func (t *Tracker) Clear(slot int32, v *View, version id.Version) {
	v.cleared = max(v.cleared, version)
	t.summarise(slot)
}
