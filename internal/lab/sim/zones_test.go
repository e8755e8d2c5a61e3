package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// toggle grants and revokes a rule of the first tenant, in turn, for a time.
func (w *world) toggle(d time.Duration) {
	t, until := w.tenants[0], w.now.Add(d)
	for port := uint16(20000); w.now < until && !w.halted; port++ {
		var grant, revocation draft
		rule := policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port}
		grant.addRule(t.groups[0], rule)
		revocation.removeRule(t.groups[0], rule)
		for _, change := range []draft{grant, revocation} {
			w.send(t, change)
			w.await(5*time.Second, "a change to be logged", func() bool { return len(w.truth.waiting) == 0 })
			w.probe()
			w.pass(w.between(0, 2*timing.Retry))
		}
	}
}

// The run's own checks hold the other zones' hosts to their leases and their packets, and the lost zone to its return.
func TestChangesAreConfirmedSoonAfterAZoneIsLost(t *testing.T) {
	const d = 20 * time.Second
	for _, kind := range []record.FaultKind{"power", record.ZoneCut, record.Mute, record.Deaf} {
		for _, fleet := range []int{3, 15} {
			t.Run(fmt.Sprint(kind, " of ", fleet), func(t *testing.T) {
				shape := func(w *world) { w.zones, w.fleet, w.tenantCount, w.pool.Bits = 3, fleet, 1, 27 }
				scriptOn(t, shape, func(w *world) {
					w.fillRack()
					z, first := w.zone(slices.Index(w.controllers, pick(w.schedule, w.leader(), w.leader(), w.follower()))), len(w.rec.Changes)
					w.after(time.Second, func() {
						if kind == "power" {
							w.cutPower(d, z)
						} else {
							w.cutZone(kind, d, z)
						}
					})
					w.toggle(d - 4*time.Second)
					w.pass(time.Second)
					w.expectWaits(w.rec.Changes[first:], 8*time.Second)
					panel := w.truth.Ledger().Panel()
					if slices.ContainsFunc(z.hosts, func(h *host) bool { return panel.Has(h.id) || h.leased() }) || len(panel.Seats) != min(fleet-1, rollout.PanelSize) {
						w.fail(Progress, "the lost zone has a lease or a seat: the panel is %v", panel)
					}
				})
			})
		}
	}
}

// expectWaits counts from each change's request. One of them must have waited for a lease, or the story has shown nothing.
func (w *world) expectWaits(changes []record.Change, limit time.Duration) {
	var longest time.Duration
	for _, c := range changes {
		took := c.Confirmed.Sub(c.Sent)
		if c.Outcome != record.Enforced || took > limit {
			w.fail(Progress, "version %d %v was not confirmed in %v: it is %v after %v", c.Version, c.Edits, limit, c.Outcome, took)
		}
		longest = max(longest, took)
	}
	if longest < timing.Off {
		w.fail(Progress, "no change waited over %v", longest)
	}
}

func TestAHostWhoseJoinIsLostAsksAgainSoon(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		w.joinsToLose = 1
		w.begin("reboot", true, h)()
		h.powerOff()()
		w.await(time.Second, "its join", func() bool { return w.joinsToLose == 0 })
		w.await(timing.MaxRetry, "its lease", h.leased)
	})
}
