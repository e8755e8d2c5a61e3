package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// allShow reports whether every controller has such a status of a host.
func (w *world) allShow(h *host, holds func(rollout.HostStatus) bool) bool {
	return !slices.ContainsFunc(w.controllers, func(c *controller) bool {
		return !slices.ContainsFunc(c.replica.Overview(c.clock()).Hosts, func(s rollout.HostStatus) bool { return s.Host == h.id && holds(s) })
	})
}

func TestAHostThatIsHeardButDeafIsShownDarkAndFenced(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		end, heal := w.begin("one-way-cut", true, h), w.net.cut(append(w.controllerNodes(nil), w.machineNodes()...), []*node{h.node})
		w.pass(timing.Lease + timing.Late)
		if !w.allShow(h, func(s rollout.HostStatus) bool { return s.State != rollout.HostLeased }) {
			w.fail(Progress, "%s is dark, and is shown with a lease", h.name)
		}
		w.await(timing.Fence, "its fence", func() bool { return !w.truth.Ledger().Live(h.id) })
		heal()
		end()
		w.pass(2 * timing.Lease)
		if !w.allShow(h, func(s rollout.HostStatus) bool { return s.State == rollout.HostLeased }) {
			w.fail(Progress, "%s is back, and is shown with no lease", h.name)
		}
	})
}

func TestAHostWhosePullsFailSaysSo(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount, w.pool.Bits = 2, 28 }, func(w *world) {
		h, loaded := w.ordinary(), w.tenants[1]
		cutOff := func() (is bool) {
			w.leader().replica.View(func(s *state.Live) {
				record, _ := s.Host(h.id)
				is = record.CutOff
			})
			return is
		}
		w.evict(loaded, h)
		h.pullTime = 8 * time.Second
		end := w.begin("slow-pulls", true, h)
		w.bring(loaded, h)
		w.pass(7 * time.Second)
		if cutOff() || !w.allShow(h, func(s rollout.HostStatus) bool { return s.Unloaded }) {
			w.fail(Progress, "%s is slow to load, and is not shown as just that", h.name)
		}
		h.pullTime, h.refusesLoads = 0, true
		w.await(2*timing.Lease, "its word that it cannot pull", cutOff)
		h.refusesLoads = false
		w.await(2*timing.Lease, "its word that it can", func() bool { return !cutOff() })
		end()
	})
}

func TestOnlySilentWitnessesAreBlamed(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		var dead []id.Host
		for _, seat := range w.truth.Ledger().Panel().Seats[:3] {
			h := w.hostByID(seat.Host)
			dead = append(dead, h.id)
			w.lasting(10*time.Second, w.begin("power-cut", true, h), h.powerOff())
		}
		w.pass(9 * time.Second)
		blamed := w.leader().replica.Overview(w.leader().clock()).SilentWitnesses
		slices.Sort(blamed)
		if !slices.Equal(blamed, slices.Sorted(slices.Values(dead))) {
			w.fail(Progress, "%v are dead, and %v are blamed", dead, blamed)
		}
	})
}
