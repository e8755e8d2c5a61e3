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
			if w.pass(2 * time.Second); dark {
				h.powerOff()()
			}
		})
		if caught := o.Check.Broken[check.NoNeedlessDrop] > 0 && o.Check.HealthyLeasesLost == 1; caught != dark {
			t.Errorf("dark: %v; violations: %v", dark, o.Violations)
		}
	}
}
