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
type Tracker struct {
	Timeline
	ledger *Ledger

	// These are indexed by slot. The last two are small and flat, so that nearly every acknowledgement,
	// and a scan of a tenant's hosts, stays in the cache. Read views only through Sessions.
	views    [][]View
	contacts []contact
	reached  []id.Version // up to which no session of the host holds a barrier

	fenced  map[slot]struct{} // hosts with a fenced session
	loads   loads
	changed map[id.Tenant]struct{} // tenants that a Planner has yet to look at
	began   time.Time
	// off is when this replica saw each host declared off.
	off map[id.Host]time.Time
}

// contact is what changes with each acknowledgement of a host's latest session.
type contact struct {
	token id.Token // zero if it has no session
	head  id.Version
	// The session owes barriers something while paid < newest.
	paid, oldest, newest id.Version
	// heard is from began until the host was last heard, or zero.
	heard time.Duration
	// plain says that the session is the only one, is leased and is loading nothing. ahead says that its View lacks head and heard.
	plain, ahead bool
}

// View is what a replica knows of a session.
type View struct {
	Session
	// Head is the newest version that the session's token has acknowledged.
	Head id.Version
	// Seen is when this replica learnt of the session, and Heard when it last heard its token, or else Seen.
	Seen, Heard time.Time
	Leased      bool
	// OldPanels is a time after which the session asked no panel that has been retired.
	OldPanels time.Time

	// The leader keeps these: see package lease. Granted is the latest grant that this replica noted,
	// and Asked its request's time on the host's clock.
	Granted time.Time
	Asked   int64
	// Vouched is zero until the witnesses have acknowledged the fence, and then no earlier than their last majority.
	Vouched time.Time
	// LostAt is zero or when the lease will surely be over.
	LostAt time.Time

	// cleared is a version without which the session can have no lease any more.
	cleared id.Version
	loading []load
}

// reached is the newest version whose barriers the session does not hold.
// A session has no lease before it is up to date, so those before its join do not wait for it.
func (v *View) reached() id.Version { return max(v.Head, v.ID.Joined(), v.cleared) }

// NewTracker starts to follow a ledger. Call Applied after each of its commands.
func NewTracker(now time.Time, l *Ledger) *Tracker {
	t := &Tracker{ledger: l, Timeline: Timeline{[]sample{{l.version, now, now}}}, loads: newLoads(), fenced: map[slot]struct{}{}, changed: map[id.Tenant]struct{}{}, began: now, off: map[id.Host]time.Time{}}
	for h := range l.Hosts() {
		t.follow(now, h)
	}
	for _, w := range l.rolling {
		t.charge(w.members)
	}
	return t
}

// Ledger is the one that it follows.
func (t *Tracker) Ledger() *Ledger { return t.ledger }

// Applied takes note of the ledger's latest command, which was committed no later than now.
func (t *Tracker) Applied(now time.Time) {
	events := &t.ledger.events
	for _, host := range events.Hosts {
		if h := t.ledger.hosts[host]; h != nil {
			t.follow(now, h)
		}
	}
	for _, s := range events.Removed {
		t.views[s] = nil
		delete(t.fenced, s)
		t.summarise(s)
	}
	for _, b := range events.Barriers {
		t.charge(b.Hosts)
		t.changed[b.Tenant] = struct{}{}
	}
	for _, e := range events.Edits {
		if t.changed[e.Tenant] = struct{}{}; e.Gone {
			delete(t.changed, e.Tenant)
		}
	}
	if events.PanelRetired {
		t.retirePanel(now)
	}
	t.add(now, t.ledger.version)
}

func (t *Tracker) charge(hosts []slot) {
	for _, s := range hosts {
		d := &t.contacts[s]
		if d.newest <= d.paid {
			d.oldest = t.ledger.version
		}
		d.newest = t.ledger.version
	}
}

func (t *Tracker) retirePanel(now time.Time) {
	for s := range t.views {
		for i := range t.Sessions(slot(s)) {
			v := &t.views[s][i]
			if v.OldPanels = now; max(v.Head, v.ID.Joined()) >= t.ledger.panel.ID {
				v.OldPanels = v.Heard
			}
		}
	}
}

// follow brings the view of a host into line with its sessions in the ledger.
func (t *Tracker) follow(now time.Time, h *Host) {
	t.views, t.reached, t.contacts = Grown(t.views, h.slot), Grown(t.reached, h.slot), Grown(t.contacts, h.slot)
	if h.Off && h.Latest == id.Session(t.ledger.version) {
		t.off[h.ID] = now
	}
	old, next := t.Sessions(h.slot), make([]View, len(h.Sessions))
	for i, s := range h.Sessions {
		next[i] = View{Seen: now, Heard: now, OldPanels: now}
		if j := slices.IndexFunc(old, func(v View) bool { return v.ID == s.ID }); j >= 0 {
			next[i] = old[j]
		}
		next[i].Session = s
	}
	t.views[h.slot] = next
	if delete(t.fenced, h.slot); len(next) > 0 && next[0].FencedAt != 0 {
		t.fenced[h.slot] = struct{}{}
	}
	t.summarise(h.slot)
}

func (t *Tracker) summarise(s slot) {
	c := &t.contacts[s]
	c.token, c.head, c.paid, c.plain, c.ahead, t.reached[s] = 0, 0, id.Forever, false, false, id.Forever
	for i := range t.views[s] {
		v := &t.views[s][i]
		c.token, c.head, c.paid, c.plain = v.Token, v.Head, v.reached(), i == 0 && v.Leased && len(v.loading) == 0
		t.reached[s] = min(t.reached[s], c.paid)
	}
	t.loads.index(s, t.views[s])
}

// Hear records an acknowledgement, however late. It stands for every session of the same filter.
// It reports whether a barrier may have been waiting for it.
func (t *Tracker) Hear(now time.Time, s int32, a *wire.Ack) bool {
	c, heard := &t.contacts[s], now.Sub(t.began)+1
	if c.plain && c.token == a.Token && len(a.Loading) == 0 {
		awaited := c.paid < min(c.newest, a.Head)
		c.head, c.paid, c.heard, c.ahead = max(c.head, a.Head), max(c.paid, a.Head), heard, true
		t.reached[s] = c.paid
		return awaited
	}
	views := t.Sessions(s)
	c.heard = heard
	for i := range views {
		v := &views[i]
		if v.Token != a.Token {
			continue
		}
		// At one head the list of loading tenants only shrinks.
		if a.Head > v.Head || a.Head == v.Head && len(a.Loading) < len(v.loading) {
			v.setLoading(now, a.Loading)
		}
		v.Head, v.Heard, v.Leased = max(v.Head, a.Head), now, v.Leased || a.Leased && a.Head >= v.ID.Joined()
	}
	t.summarise(s)
	return len(views) > 0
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

// Fenced lists, in order, the hosts that have a fenced session.
func (t *Tracker) Fenced() []int32 { return slices.Sorted(maps.Keys(t.fenced)) }

// Ack is all that has been heard of a host's latest session, for another replica.
func (t *Tracker) Ack(s int32) wire.Ack {
	c := &t.contacts[s]
	a := wire.Ack{Token: c.token, Head: c.head, Leased: true}
	if !c.plain && c.token != 0 {
		v := t.Latest(s)
		a.Leased = v.Leased
		for _, l := range v.loading {
			a.Loading = append(a.Loading, l.tenant)
		}
	}
	return a
}

// Owes returns the oldest version that a barrier may wait for from a host's latest session, or id.Forever.
func (t *Tracker) Owes(slot int32) id.Version {
	if d := &t.contacts[slot]; d.paid < d.newest {
		return max(d.oldest, d.paid+1)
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
