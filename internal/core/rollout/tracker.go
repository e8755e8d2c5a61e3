package rollout

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Ack says that a host's filter holds every version up to Head.
type Ack struct {
	Host  id.Host
	Token id.Token
	Head  id.Version
	// Loading are tenants new to the host. It denies them all traffic until they
	// are loaded, which clears their revocations but opens none of their grants.
	Loading []id.Tenant
	// Leased is the latest session whose lease the acknowledging link has renewed.
	Leased id.Session
	// Routine says that the update neither renewed a lease nor ended a load. It is not passed on.
	Routine bool
}

// Tracker is one replica's knowledge of how far hosts have got. All that it holds
// stays true whoever leads, so every replica keeps one, and a new leader starts informed.
type Tracker struct {
	ledger *Ledger
	timing Timing

	// These are indexed by slot. All but views are small and flat, so that
	// a scan of a tenant's hosts, or a batch of Reaches, stays in the cache.
	views   []view
	reached []id.Version    // up to which the host holds up no barrier
	told    []id.Version    // the newest Reach
	heard   []time.Duration // from began until its live session was last heard, or noSession
	served  []time.Duration // the same, but unheard if that session has not been heard, or all are fenced
	slots   slotIndex
	began   time.Time

	loading map[slot]struct{} // hosts that are loading a tenant
	fenced  map[slot]struct{} // hosts with a fenced session
	// returned are the hosts that have been heard only once since a silence, and when.
	returned map[slot]time.Time
	timeline []sample // when this replica applied versions, oldest first
}

const noSession, unheard = time.Duration(math.MaxInt64), time.Duration(math.MinInt64)

// view is what has been heard of a host's sessions, in the order of Host.Sessions.
type view []sessionView

type sessionView struct {
	Session
	head    id.Version // acknowledged by the session's token
	heard   time.Time
	leased  bool
	loading []load
	// lostAt is when a fenced session's lease will surely be over, or zero while someone might still extend it.
	lostAt time.Time
}

// load is a tenant that a host is loading. Each is timed by itself: a busy host may never be without one.
type load struct {
	tenant id.Tenant
	began  time.Time
}

func (s *sessionView) load(tenant id.Tenant) int {
	return slices.IndexFunc(s.loading, func(l load) bool { return l.tenant == tenant })
}

func (s *sessionView) setLoading(now time.Time, tenants []id.Tenant) {
	var next []load
	for _, tenant := range tenants {
		l := load{tenant, now}
		if i := s.load(tenant); i >= 0 {
			l = s.loading[i]
		}
		next = append(next, l)
	}
	s.loading = next
}

// reached is the newest version whose barriers the session does not hold up.
// A session has no lease before it is up to date, so those before its join do not wait for it.
func (s *sessionView) reached() id.Version { return max(s.head, s.ID.Joined()) }

type sample struct {
	version id.Version
	at      time.Time
}

// NewTracker starts to follow a ledger. Call Applied after each of its commands.
func NewTracker(now time.Time, l *Ledger, timing Timing) *Tracker {
	t := &Tracker{ledger: l, timing: timing, began: now, slots: newSlotIndex(8), loading: map[slot]struct{}{}, fenced: map[slot]struct{}{}, returned: map[slot]time.Time{}}
	for h := range l.Hosts() {
		t.follow(now, h)
	}
	t.timeline = []sample{{l.version, now}}
	return t
}

// Applied takes note of the ledger's latest command.
func (t *Tracker) Applied(now time.Time) {
	for _, host := range t.ledger.events.Hosts {
		if h := t.ledger.hosts[host]; h != nil {
			t.follow(now, h)
		}
	}
	// A sample also stands for the versions of the next 10 ms.
	if last := &t.timeline[len(t.timeline)-1]; now.Sub(last.at) < 10*time.Millisecond {
		last.version = t.ledger.version
		return
	}
	if len(t.timeline) >= 1<<14 {
		// Over 80 s of them remain. The oldest then stands for all before it.
		t.timeline = slices.Delete(t.timeline, 0, 1<<13)
	}
	t.timeline = append(t.timeline, sample{t.ledger.version, now})
}

// versionAt is the newest version that this replica had applied at the time.
func (t *Tracker) versionAt(at time.Time) id.Version {
	i := sort.Search(len(t.timeline), func(i int) bool { return t.timeline[i].at.After(at) })
	if i == 0 {
		return 0
	}
	return t.timeline[i-1].version
}

// age is how long ago this replica applied the version.
func (t *Tracker) age(now time.Time, v id.Version) time.Duration {
	i := sort.Search(len(t.timeline), func(i int) bool { return t.timeline[i].version >= v })
	if i == len(t.timeline) {
		return 0
	}
	return now.Sub(t.timeline[i].at)
}

// follow brings the view of a host into line with its sessions in the ledger.
func (t *Tracker) follow(now time.Time, h *Host) {
	for int(h.slot) >= len(t.views) {
		t.views, t.reached = append(t.views, nil), append(t.reached, id.Forever)
		t.told, t.heard, t.served = append(t.told, 0), append(t.heard, noSession), append(t.served, noSession)
	}
	t.slots.set(h.ID, h.slot)
	old, next := t.views[h.slot], make(view, len(h.Sessions))
	delete(t.fenced, h.slot)
	for i, s := range h.Sessions {
		next[i].heard = now
		for _, o := range old {
			if o.ID == s.ID {
				next[i] = o
			}
		}
		if next[i].Session = s; s.FencedAt != 0 {
			t.fenced[h.slot] = struct{}{}
		}
	}
	t.views[h.slot] = next
	t.summarise(h.slot)
}

func (t *Tracker) summarise(s slot) {
	reached, loading := id.Forever, false
	for i := range t.views[s] {
		v := &t.views[s][i]
		reached, loading = min(reached, v.reached()), loading || len(v.loading) > 0
	}
	t.reached[s], t.heard[s], t.served[s] = max(reached, t.told[s]), noSession, noSession
	if len(t.views[s]) > 0 {
		t.served[s] = unheard
	}
	if v := t.live(s); v != nil {
		if t.heard[s] = v.heard.Sub(t.began); v.head != 0 {
			t.served[s] = t.heard[s]
		}
	}
	if loading {
		t.loading[s] = struct{}{}
	} else if len(t.loading) > 0 {
		delete(t.loading, s)
	}
}

// Hear records an acknowledgement, however late. It stands for every session of the same filter.
func (t *Tracker) Hear(now time.Time, a *Ack) {
	h := t.ledger.hosts[a.Host]
	if h == nil {
		return
	}
	for i := range t.views[h.slot] {
		v := &t.views[h.slot][i]
		if v.Token != a.Token || a.Head < v.head {
			continue
		}
		// At one head the list of loading tenants only shrinks.
		if a.Head > v.head || len(a.Loading) < len(v.loading) {
			v.setLoading(now, a.Loading)
		}
		t.noteReturn(now, h.slot, v)
		v.head, v.heard, v.leased = a.Head, now, v.leased || a.Leased == v.ID
	}
	t.summarise(h.slot)
}

// loads reports whether a session that has a lease, or is from before a version, is still loading the tenant.
func (t *Tracker) loads(s slot, tenant id.Tenant, before id.Version) bool {
	return slices.ContainsFunc(t.views[s], func(v sessionView) bool { return (v.leased || v.ID.Joined() < before) && v.load(tenant) >= 0 })
}

// eachLoad visits the tenants with unconfirmed changes that one of their hosts is still loading.
func (t *Tracker) eachLoad(visit func(s slot, v *sessionView, w *window, began time.Time)) {
	for s := range t.loading {
		for i := range t.views[s] {
			for _, l := range t.views[s][i].loading {
				if w := t.ledger.rolling[l.tenant]; w != nil && w.holds[s].forms > 0 {
					visit(s, &t.views[s][i], w, l.began)
				}
			}
		}
	}
}

// live returns the view of the host's unfenced session, or nil.
func (t *Tracker) live(s slot) *sessionView {
	if v := t.views[s]; len(v) > 0 && v[len(v)-1].FencedAt == 0 {
		return &v[len(v)-1]
	}
	return nil
}

// seated reports whether any session of the machine in this seat passes the test.
func (t *Tracker) seated(seat Seat, test func(*sessionView) bool) bool {
	h := t.ledger.hosts[seat.Host]
	return h != nil && slices.ContainsFunc(t.views[h.slot], func(v sessionView) bool { return v.Witness == seat.Addr && test(&v) })
}

// Tick starts the wait for each fenced lease that no one can extend any more.
// Replicas refuse from the fence on; witnesses once they have acknowledged it.
func (t *Tracker) Tick(now time.Time) {
	for s := range t.fenced {
		if t.ledger.slots[s] == nil {
			delete(t.fenced, s)
			continue
		}
		for i := range t.views[s] {
			if v := &t.views[s][i]; v.FencedAt != 0 && v.lostAt.IsZero() && t.witnessesKnow(v.FencedAt) {
				v.lostAt = now.Add(outlast(v.Lease))
			}
		}
	}
}

// witnessesKnow reports whether no panel that a session fenced at this version may ask has a majority left to vouch.
// It cannot ask a later panel: the update that names one also says that it is fenced.
func (t *Tracker) witnessesKnow(fence id.Version) bool {
	knows := func(p *Panel) bool {
		return p.ID > fence || p.blocked(func(s Seat) bool {
			return t.seated(s, func(v *sessionView) bool { return v.head >= fence })
		})
	}
	return knows(&t.ledger.panel) && knows(&t.ledger.previous)
}
