package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// crowd is a fleet in which the witnesses are few, and all hosts share a tenant.
func crowd(w *world) {
	ideal(w)
	w.fleet, w.racks, w.nonVoters, w.lanes = 20, 4, 0, 1
	w.smallTenant, w.tenantCount, w.pool.Bits, w.snapshotEvery = 1, 1, 27, 0
}

// meter counts the requests for leases that reach the controllers, directly or through a witness.
type meter struct {
	*world
	requests int
}

func (w *world) newMeter() *meter {
	m := &meter{world: w}
	for _, c := range w.controllers {
		c.tap = m.count
	}
	return m
}

func (m *meter) count(b []byte) {
	switch wire.KindOf(b) {
	case wire.KindGathered:
		wire.EachGathered(b, func(_ id.Host, inner []byte) { m.count(inner) })
	case wire.KindRequest:
		m.requests++
	}
}

// rate is the requests a second, over a time in which no host may be dark.
func (m *meter) rate(d time.Duration) float64 {
	m.requests = 0
	for end := m.now.Add(d); m.now < end && !m.halted; {
		m.pass(timing.Beat)
		if i := slices.IndexFunc(m.hosts, func(h *host) bool { return !h.leased() }); i >= 0 {
			m.fail(Progress, "%s is dark", m.hosts[i].name)
		}
	}
	return float64(m.requests) / d.Seconds()
}

// churn makes twenty changes a second that concern every host, with no scheduler in their way.
func (w *world) churn(t *tenant) (stop func()) {
	floods, adds := true, false
	w.unscheduled = true
	w.every(func() time.Duration { return 50 * time.Millisecond }, func() bool {
		if adds = !adds; floods {
			w.send(t, bulk(t, 1, adds))
		}
		return floods
	})
	return func() { floods = false }
}

// expectNormal wants a cluster that is as it was before some load, and has fenced nobody.
func (m *meter) expectNormal(calm float64) {
	m.expectConfirmed(250 * time.Millisecond)
	if after := m.rate(timing.Late); after > calm*1.2 {
		m.fail(Progress, "hosts make %.0f requests a second after the load, and made %.0f before", after, calm)
	}
	m.expectShed(false)
}

// expectShed says whether some host must have shed a tenant, or none.
func (w *world) expectShed(want bool) {
	if w.outcome.Paths[TenantShed] != want {
		w.fail(Progress, "whether a tenant was shed is not %v", want)
	}
}

// Hosts find out that answers are slow by asking again, so the first seconds are allowed a few more requests.
func TestNoBacklogCostsALeaseOrBreedsRequests(t *testing.T) {
	const onset, lasts, settles = 3 * time.Second, 12 * time.Second, 5 * time.Second
	all := func(takes capacity) func(*world) {
		return func(w *world) {
			for _, c := range w.controllers {
				c.takes = takes
			}
		}
	}
	hosts := func(w *world) {
		for _, h := range w.hosts {
			h.readTime = 80 * time.Millisecond
		}
	}
	for name, slow := range map[string]func(*world){
		"of the appliers":         all(capacity{command: 60 * time.Millisecond}),
		"of the leader's applier": func(w *world) { w.leader().takes.command = 60 * time.Millisecond },
		"of the lanes":            all(capacity{datagram: 100 * time.Millisecond}),
		"of the steps":            all(capacity{step: 600 * time.Millisecond}),
		"of the renewals":         all(capacity{renewals: 400 * time.Millisecond}),
		"of the hosts":            hosts,
		"of all of them": func(w *world) {
			all(capacity{60 * time.Millisecond, 100 * time.Millisecond, 600 * time.Millisecond, 50 * time.Millisecond})(w)
			hosts(w)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, crowd, func(w *world) {
				tenant, m := w.fillRack(), w.newMeter()
				calm := m.rate(timing.Late)
				ends := []func(){w.churn(tenant)}
				for _, c := range w.controllers {
					ends = append(ends, w.slowControl("overload", c, lasts))
				}
				slow(w)
				first, later := m.rate(onset), m.rate(lasts-onset)
				t.Logf("requests a second: %.0f when calm, %.0f at first, %.0f later", calm, first, later)
				if first > 2*calm || later > 1.25*calm {
					w.fail(Progress, "requests a second went from %.0f to %.0f, and then %.0f", calm, first, later)
				}
				if slices.ContainsFunc(w.hosts, func(h *host) bool { return w.now.Sub(h.renewedAt) > timing.Off }) {
					w.fail(Progress, "a host has its lease only from the witnesses")
				}
				all(capacity{})(w)
				for _, h := range w.hosts {
					h.readTime = 0
				}
				w.lasting(0, ends...)
				m.rate(settles)
				w.expectNoFence()
				m.expectNormal(calm)
			})
		})
	}
}

// The hosts wake to a backlog of changes, and to controllers that are slow to send it to so many.
func TestAFleetThatStandsStillLosesNoLeaseOrSoonHasThemBack(t *testing.T) {
	for _, stall := range []time.Duration{mild, 4500 * time.Millisecond, 8 * time.Second} {
		t.Run(fmt.Sprint("for ", stall), func(t *testing.T) {
			scriptOn(t, crowd, func(w *world) {
				tenant, m := w.fillRack(), w.newMeter()
				calm := m.rate(timing.Late)
				ends := []func(){w.churn(tenant), w.begin("pause", true, w.hosts...)}
				for _, c := range w.controllers {
					c.takes.datagram = 60 * time.Millisecond
					ends = append(ends, w.slowControl("overload", c, timing.MassFence), func() { c.takes = capacity{} })
				}
				for _, h := range w.hosts {
					h.readTime, h.pullTime = 40*time.Millisecond, 2*time.Second
					w.lasting(stall, h.pause())
					ends = append(ends, func() { h.readTime, h.pullTime = 0, 0 })
				}
				if stall > mild {
					w.pass(stall + timing.Renew)
					w.await(timing.Recovery-timing.Renew, "every host to have a lease", func() bool {
						return !slices.ContainsFunc(w.hosts, func(h *host) bool { return !h.leased() })
					})
				}
				m.rate(timing.Recovery)
				w.lasting(0, ends...)
				m.rate(timing.Lease)
				m.expectNormal(calm)
			})
		})
	}
}
