package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/check"
)

// A host whose agent restarts in an outage is robbed of its tables behind the record's back.
func TestARestartedHostThatGoesDarkInAnOutageIsCaught(t *testing.T) {
	for _, dark := range []bool{false, true} {
		w := newWorld(1, nil)
		w.voters, w.fleet = 3, 8
		o := w.play(func() {
			w.pass(2 * recovery)
			h := w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return !w.truth.Ledger().Panel().Has(h.id) })]
			for _, c := range w.controllers {
				w.lasting(10*time.Second, w.control("outage", c), c.stop())
			}
			w.lasting(time.Second, w.begin("kill", false, h), h.stopAgent())
			w.pass(2 * time.Second)
			if dark {
				h.powerOff()()
			}
		})
		if caught := o.Check.Broken[check.NoNeedlessDrop] > 0 && o.Check.HealthyLeasesLost == 1; caught != dark {
			t.Errorf("dark: %v; violations: %v", dark, o.Violations)
		}
	}
}

// A host lags by a second behind the record's back.
func TestALongWaitIsCaughtThoughControllersLoseMessages(t *testing.T) {
	for _, loss := range []float64{0, 0.002, 0.01} {
		w := newWorld(1, nil)
		ideal(w)
		w.voters, w.fleet, w.latePool, w.peerLoss = 3, 8, 0, loss
		o := w.play(func() {
			w.pass(recovery + time.Second)
			h := w.ordinary()
			h.lag = time.Second
			w.expectConfirmed(bound)
			h.lag = 0
		})
		if o.Check.Broken[check.BoundedWait] == 0 {
			t.Errorf("it passed at a loss of %v", loss)
		}
	}
}

// Its host is 3 s late to restart it, which ends the flows of those seconds. With no word of that in the record, their drops are needless.
func TestAVMThatMovesAwayAndBackLosesItsFlowsOnlyWhenItStops(t *testing.T) {
	for _, recorded := range []bool{true, false} {
		w := newWorld(1, nil)
		ideal(w)
		w.voters, w.fleet, w.latePool, w.tenantCount = 3, 8, 0, 1
		o := w.play(func() {
			w.pass(recovery + time.Second)
			h, tenant := w.alone()
			moved := w.vmsOf(tenant.id)[0].ID
			var grant, away, back draft
			grant.addRule(tenant.groups[0], fromOutside)
			away.moveVM(moved, w.witnesses()[0].id)
			back.moveVM(moved, h.id)
			for _, d := range []draft{grant, away, back} {
				w.send(tenant, d)
				w.pass(20 * time.Millisecond)
			}
			w.callFromOutside(h, tenant, 3*time.Second)
			g := h.guests[slices.IndexFunc(h.guests, func(g *guest) bool { return g.ID == moved })]
			h.unplug(g)
			if !recorded {
				w.rec.Stops = w.rec.Stops[:len(w.rec.Stops)-1]
			}
			h.plug(g)
			w.pass(3 * time.Second)
		})
		if (o.Check.Broken[check.NoNeedlessDrop] == 0) != recorded {
			t.Errorf("recorded: %v; violations: %v", recorded, o.Violations)
		}
	}
}
