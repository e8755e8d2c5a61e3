package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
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
	HostDown   HostState = "down"   // it has no lease, or not yet
	HostOff    HostState = "off"    // declared off by the operator
)

// HostStatus is one host as one replica knows it.
type HostStatus struct {
	Host  id.Host
	State HostState
	// Acked, Lag and HeardAgo are zero for a host that has no session.
	Acked id.Version
	// Lag is the age of the oldest change of its tenants that the host has not acknowledged.
	Lag      time.Duration
	HeardAgo time.Duration
	Witness  bool
	Cloned   bool
	// Awaited says that the host has not joined since a restore.
	Awaited bool
}

// Rollout is a tenant's oldest unconfirmed change.
type Rollout struct {
	Tenant  id.Tenant
	Version id.Version
	Age     time.Duration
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
	// WitnessesAnswer is false if too few witnesses are in touch for any host to be fenced.
	WitnessesAnswer bool
}

// Progress reports on a change of a tenant.
func (t *Tracker) Progress(now time.Time, tenant id.Tenant, v id.Version) Progress {
	members := t.ledger.Members(tenant)
	progress := Progress{Hosts: len(members), Done: len(members)}
	w := t.ledger.rolling[tenant]
	if w == nil || w.find(v) == nil {
		return progress
	}
	p := w.find(v)
	// Every client that waits asks this each second, and commands wait meanwhile. So it
	// reads only the flat array, and keeps no more hosts in order than it will name.
	needed, furthest := max(v, p.FloorAt), make([]slot, 0, MaxWaiting+1)
	waitsFor := func(s slot) {
		progress.Done--
		i := len(furthest)
		for i > 0 && t.reached[s] < t.reached[furthest[i-1]] {
			i--
		}
		if i < MaxWaiting {
			furthest = slices.Insert(furthest, i, s)[:min(len(furthest)+1, MaxWaiting)]
		}
	}
	for _, s := range members {
		if t.reached[s] < needed && w.holds[s].before < needed {
			waitsFor(s)
		}
	}
	if p.Effect.Grants {
		for _, s := range slices.Sorted(maps.Keys(t.loading)) {
			if t.reached[s] >= needed && w.holds[s].forms > 0 && w.holds[s].before < needed && t.loads(s, tenant, needed) {
				waitsFor(s)
			}
		}
	}
	for _, s := range furthest {
		oldest := &t.views[s][0]
		waiting := Waiting{Host: t.ledger.slots[s].ID, Fenced: oldest.FencedAt != 0}
		if !oldest.lostAt.IsZero() {
			waiting.LosesLeaseIn = max(oldest.lostAt.Sub(now), time.Millisecond)
		}
		progress.Waiting = append(progress.Waiting, waiting)
	}
	return progress
}

// Overview reports on every host, and on the oldest rollouts.
func (t *Tracker) Overview(now time.Time) Overview {
	o := Overview{Hosts: make([]HostStatus, 0, len(t.ledger.hosts)), WitnessesAnswer: t.witnessesAnswer(now)}
	owes := make([]id.Version, len(t.views)) // by slot: the oldest change that the host has not acknowledged
	for _, w := range t.ledger.rolling {
		first := w.pending[0].Version
		o.Pending += len(w.pending)
		o.Rollouts = append(o.Rollouts, Rollout{Tenant: w.tenant, Version: first, Age: t.age(now, first), Pending: len(w.pending)})
		for _, s := range w.members {
			if t.reached[s] >= w.pending[len(w.pending)-1].Version {
				continue
			}
			i, _ := slices.BinarySearchFunc(w.pending, t.reached[s]+1, byVersion)
			if v := w.pending[i].Version; owes[s] == 0 || v < owes[s] {
				owes[s] = v
			}
		}
	}
	slices.SortFunc(o.Rollouts, func(a, b Rollout) int { return cmp.Compare(a.Version, b.Version) })
	o.Rollouts = o.Rollouts[:min(len(o.Rollouts), MaxRollouts)]
	for i := range o.Rollouts {
		r := &o.Rollouts[i]
		r.Progress = t.Progress(now, r.Tenant, r.Version)
	}
	for h := range t.ledger.Hosts() {
		status := t.hostStatus(now, h)
		if v := owes[h.slot]; v != 0 {
			status.Lag = t.age(now, v)
		}
		o.Hosts = append(o.Hosts, status)
	}
	slices.SortFunc(o.Hosts, func(a, b HostStatus) int { return cmp.Compare(a.Host, b.Host) })
	return o
}

func (t *Tracker) hostStatus(now time.Time, h *Host) HostStatus {
	status := HostStatus{Host: h.ID, State: HostDown, Witness: t.ledger.panel.Has(h.ID), Cloned: h.Cloned, Awaited: h.Awaited}
	views := t.views[h.slot]
	if len(views) == 0 {
		if h.Off {
			status.State = HostOff
		}
		return status
	}
	v := &views[len(views)-1]
	status.Acked, status.HeardAgo = max(v.head, t.told[h.slot]), now.Sub(v.heard)
	switch {
	case v.FencedAt != 0:
		status.State = HostFenced
	case status.HeardAgo > t.timing.quietAfter():
		status.State = HostQuiet
	case v.leased:
		status.State = HostLeased
	}
	return status
}
