package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// MaxWaiting is the most hosts that a Progress names.
const MaxWaiting = 20

// Progress is how far one change has got, as one replica knows it.
type Progress struct {
	Hosts, Done int
	// Waiting names the hosts that are furthest behind.
	Waiting []Waiting
}

// Waiting is a host that a change waits for.
type Waiting struct {
	Host   id.Host
	Fenced bool
	// LosesLeaseIn is zero unless the wait for a fenced lease has begun.
	LosesLeaseIn time.Duration
}

// HostState is the state of a host's lease.
type HostState string

// The states of a host.
const (
	HostLeased HostState = "leased"
	HostQuiet  HostState = "quiet"  // not fenced, but not heard from for longer than its renewals allow
	HostFenced HostState = "fenced" // no one renews its lease, which may not have run out yet
	HostDown   HostState = "down"   // the log gives it no session, or it keeps saying that its lease is over
	// HostUnknown may have a lease, and this replica has no fresh evidence either way.
	HostUnknown HostState = "unknown"
	HostOff     HostState = "off" // declared off by the operator
)

// HostStatus is one host as one replica knows it.
type HostStatus struct {
	Host  id.Host
	State HostState
	// Acked and HeardAgo are zero if unknown.
	Acked id.Version
	// Lag is the age of the oldest change that concerns the host, and that it has not acknowledged.
	Lag      time.Duration
	HeardAgo time.Duration
	Witness  bool
	Cloned   bool
	// Awaited says that the host has not joined since a restore or an upgrade.
	Awaited bool
	// Unloaded says that it has been loading some tenant for longer than a lease, and so denies that tenant's traffic.
	Unloaded bool
}

// Rollout is a tenant's oldest unconfirmed change.
type Rollout struct {
	Tenant  id.Tenant
	Version id.Version
	Age     time.Duration
	dateMS  int64
	// Pending counts all of the tenant's unconfirmed changes.
	Pending  int
	Progress Progress
}

// MaxRollouts is the most rollouts that an Overview lists.
const MaxRollouts = 100

// Overview is the whole fleet as one replica knows it.
type Overview struct {
	Hosts    []HostStatus // in the order of their ids
	Rollouts []Rollout    // the oldest first
	// Pending counts the unconfirmed changes of all tenants.
	Pending int
	// SilentWitnesses is empty unless too few witnesses are in touch for any host to be fenced.
	// They may be of a panel that is being replaced.
	SilentWitnesses []id.Host
}

// Progress reports on a change of a tenant.
func (t *Tracker) Progress(now time.Time, tenant id.Tenant, v id.Version) Progress {
	members := t.ledger.Members(tenant)
	progress := Progress{Hosts: len(members), Done: len(members)}
	if t.ledger.held {
		return t.ledger.rejoining()
	}
	w := t.ledger.published.rolling.Get(tenant)
	if w == nil || w.find(v) == nil {
		return progress
	}
	// A change waits for those before it too, and a host that holds any of them owes something.
	// Every client that waits asks this each second, so it keeps no more hosts in order than it will name.
	p := w.find(v)
	needed, furthest := max(v, p.FloorAt), make([]slot, 0, MaxWaiting+1)
	var loaders []slot
	if p.Effect.Grants {
		loaders = slices.Sorted(t.loaders(tenant, needed))
	}
	for _, s := range members {
		holds := t.reached[s] < needed && t.reached[s] < t.newest[s] && !t.passes(s, tenant, needed) &&
			(min(w.before, t.gained[s]) < needed || t.hosts[s].hadTenant(tenant, needed))
		if !holds && !has(loaders, s) {
			continue
		}
		progress.Done--
		i := len(furthest)
		for i > 0 && t.reached[s] < t.reached[furthest[i-1]] {
			i--
		}
		if i < MaxWaiting {
			furthest = slices.Insert(furthest, i, s)[:min(len(furthest)+1, MaxWaiting)]
		}
	}
	for _, s := range furthest {
		oldest := &t.Sessions(s)[0]
		waiting := Waiting{Host: t.hosts[s].ID, Fenced: oldest.FencedAt != 0}
		if !oldest.LostAt.IsZero() {
			waiting.LosesLeaseIn = max(oldest.LostAt.Sub(now), time.Millisecond)
		}
		progress.Waiting = append(progress.Waiting, waiting)
	}
	return progress
}

func has(sorted []slot, s slot) bool {
	_, ok := slices.BinarySearch(sorted, s)
	return ok
}

// Countdown is how long a fenced session's lease has left. Only the leader can work that out, and the others only show it.
type Countdown struct {
	_       struct{} `cbor:",toarray"`
	Session SessionRef
	Left    time.Duration
}

// Countdowns lists those that have begun.
func (t *Tracker) Countdowns(now time.Time) (all []Countdown) {
	for _, s := range t.Fenced() {
		if v := &t.Sessions(s)[0]; !v.LostAt.IsZero() {
			all = append(all, Countdown{Session: SessionRef{t.hosts[s].ID, v.ID}, Left: v.LostAt.Sub(now)})
		}
	}
	return all
}

// HearCountdowns takes the leader's.
func (t *Tracker) HearCountdowns(now time.Time, all []Countdown) {
	for _, c := range all {
		if s, ok := t.SlotOf(c.Session.Host); ok {
			if views := t.Sessions(s); len(views) > 0 && views[0].ID == c.Session.Session {
				views[0].LostAt = now.Add(c.Left)
			}
		}
	}
}

// rejoining is the progress of every change during the hold, which waits for hosts whatever their tenants.
func (l *Ledger) rejoining() Progress {
	progress := Progress{Hosts: l.published.hosts.Len()}
	for s := range slot(l.Slots()) {
		switch h := l.HostAt(s); {
		case h == nil:
		case !l.HoldsFor(h):
			progress.Done++
		case len(progress.Waiting) < MaxWaiting:
			progress.Waiting = append(progress.Waiting, Waiting{Host: h.ID})
		}
	}
	return progress
}

// Rollouts is an Overview with no Hosts, and no Progress in its rollouts.
func (t *Tracker) Rollouts(now time.Time) Overview {
	o := Overview{SilentWitnesses: t.silentWitnesses(now)}
	for tenant, w := range t.ledger.published.rolling.All() {
		first := w.pending[0].Version
		o.Pending += len(w.pending)
		o.Rollouts = append(o.Rollouts, Rollout{Tenant: tenant, Version: first, Age: t.Age(now, first), dateMS: w.pending[0].DateMS, Pending: len(w.pending)})
	}
	slices.SortFunc(o.Rollouts, func(a, b Rollout) int { return cmp.Compare(a.Version, b.Version) })
	o.Rollouts = o.Rollouts[:min(len(o.Rollouts), MaxRollouts)]
	return o
}

// AppendHosts appends the status of the hosts from one slot up to another.
func (t *Tracker) AppendHosts(to []HostStatus, now time.Time, from, end int32) []HostStatus {
	for s := from; s < min(end, slot(t.ledger.Slots())); s++ {
		if h := t.ledger.HostAt(s); h != nil {
			to = append(to, t.hostStatus(now, h))
		}
	}
	return to
}

// AgedAt counts each rollout's age from its date in the log, up to the time of day that the controllers agree on.
// A replica's own Timeline begins again at each start, and reaches back only a minute or two.
func (o Overview) AgedAt(agreed time.Time) Overview {
	for i := range o.Rollouts {
		if r := &o.Rollouts[i]; r.dateMS != 0 {
			r.Age = max(r.Age, agreed.Sub(time.UnixMilli(r.dateMS)))
		}
	}
	return o
}

// WitnessesHeard reports whether enough of each panel to acknowledge a fence has been heard since a time.
func (t *Tracker) WitnessesHeard(since time.Time) bool {
	heard := func(seat Seat) bool { return t.seatHeard(seat, since) }
	return t.ledger.panel.Blocked(heard) && t.ledger.previous.Blocked(heard)
}

func (t *Tracker) seatHeard(seat Seat, since time.Time) bool {
	h := t.ledger.Host(seat.Host)
	if h != nil && len(h.Sessions) == 0 { // a revoked one answers for its seat, and cannot join again
		return t.HeardSince(h.slot, since)
	}
	return h != nil && slices.ContainsFunc(t.Sessions(h.slot), func(v View) bool { return v.Witness == seat.Addr && v.Heard.After(since) })
}

// stoppedAsking reports whether a host's live session has made no new request lately. What else is heard of it may be copies of old datagrams.
func (t *Tracker) stoppedAsking(now time.Time, host id.Host) bool {
	return t.ledger.Live(host) && t.Sightings.Of(now, SessionRef{Host: host, Session: t.ledger.Host(host).Live().ID}).Ago > timing.Late
}

// silentWitnesses lists those that have not been heard lately, of each panel that needs some of them.
func (t *Tracker) silentWitnesses(now time.Time) (hosts []id.Host) {
	heard := func(seat Seat) bool {
		return t.seatHeard(seat, now.Add(-timing.Late)) && !t.stoppedAsking(now, seat.Host)
	}
	for _, panel := range [...]Panel{t.ledger.panel, t.ledger.previous} {
		if panel.Blocked(heard) {
			continue
		}
		for _, seat := range panel.Seats {
			if !seat.Off && !heard(seat) && !slices.Contains(hosts, seat.Host) {
				hosts = append(hosts, seat.Host)
			}
		}
	}
	return hosts
}

func (t *Tracker) hostStatus(now time.Time, h *Host) HostStatus {
	status := HostStatus{Host: h.ID, State: HostDown, Witness: t.ledger.panel.Has(h.ID), Cloned: h.Cloned, Awaited: t.ledger.HoldsFor(h)}
	if heard := t.contacts[h.slot].heard; heard != 0 {
		status.HeardAgo = max(now.Sub(t.began)-heard, time.Nanosecond)
	}
	v := t.Latest(h.slot)
	if v == nil {
		if h.Off {
			status.State = HostOff
		} else if t.ledger.MayHoldOldLease(h) {
			status.State = HostUnknown
		}
		return status
	}
	status.Acked, status.Lag = v.Head, t.Age(now, t.Owes(h.slot))
	status.Unloaded = slices.ContainsFunc(v.loading, func(l load) bool { return now.Sub(l.began) > timing.Lease })
	said := t.Sightings.Of(now, SessionRef{Host: h.ID, Session: v.ID})
	switch {
	case v.FencedAt != 0:
		status.State = HostFenced
	case status.HeardAgo == 0 || now.Sub(v.Heard) > timing.Late: // a replayed join says nothing of the lease
		status.State = HostQuiet
	case said.Ago > timing.Late:
		status.State = HostUnknown
	case said.Lease == wire.LeaseRunning, said.Lease == wire.LeaseAwaited && v.Leased:
		status.State = HostLeased
	case said.Lease == wire.LeaseOver && v.Dark(now) >= timing.Renew: // a host that has merely asked too late is answered sooner
		status.State = HostDown
	default:
		status.State = HostUnknown
	}
	return status
}

// Doubting is for a replica that may itself have been out of touch, and so cannot blame a host for its silence.
func (o Overview) Doubting() Overview {
	for i := range o.Hosts {
		if h := &o.Hosts[i]; h.State == HostQuiet {
			h.State = HostUnknown
		}
	}
	return o
}
