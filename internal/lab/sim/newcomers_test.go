package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// rejoin has a host lose its lease in a power cut, and returns as soon as its next join is logged.
func (w *world) rejoin(h *host) (end func()) {
	end, boot := w.begin("reboot", true, h), h.powerOff()
	w.expectLost(h, 2*timing.Lease)
	h.tap = func([]byte) {
		if w.truth.Ledger().Live(h.id) {
			h.losesDatagram = func([]byte) bool { return true }
		}
	}
	boot()
	w.await(recovery, "its join", func() bool { return h.losesDatagram != nil })
	h.tap = nil
	return end
}

func TestASessionHoldsNoBarrierBeforeItsFirstGrant(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		end := w.rejoin(h)
		h.muted++
		for range 4 {
			w.expectConfirmed(2 * timing.Retry)
		}
		if !w.truth.Ledger().Live(h.id) {
			w.fail(Progress, "it was fenced, so the story has shown nothing")
		}
		h.losesDatagram, h.muted = nil, h.muted-1
		w.await(recovery, "its lease", h.leased)
		end()
	})
}

// The host is cut off as it takes its first lease, so no replica learns that it has one.
func TestAFirstGrantIsWaitedOut(t *testing.T) {
	for name, handsOver := range map[string]bool{"by its leader": false, "by the next": true} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, ideal, func(w *world) {
				h := w.ordinary()
				end := w.rejoin(h)
				var heal func()
				h.losesDatagram, h.tap = nil, func([]byte) {
					if heal == nil && h.leased() {
						end()
						end = w.begin(record.Cut, true, h)
						heal = w.net.sever([]*node{h.node}, slices.Concat(w.controllerNodes(nil), w.machineNodes()))
					}
				}
				w.await(timing.Late, "its lease", func() bool { return heal != nil })
				if handsOver {
					old := w.leader()
					w.handOverTo(old, w.follower)
					w.await(time.Second, "the hand-over", func() bool { return !old.leads() && slices.ContainsFunc(w.controllers, (*controller).leads) })
				}
				w.expectConfirmed(bound + timing.Renew)
				heal()
				w.await(recovery, "its next lease", h.leased)
				end()
			})
		})
	}
}

// Each tenant has changed by more than an update holds.
func TestAHostThatWasCutOffPullsAllThatItMissedAtOnce(t *testing.T) {
	scriptOn(t, func(w *world) { twoTenants(w); w.maxUpdate = 2000 }, func(w *world) {
		h := w.ordinary()
		for _, t := range w.tenants {
			w.bring(t, h)
		}
		w.pass(timing.Late)
		w.cutFor(2*timing.Lease, h)
		w.expectLost(h, 2*timing.Lease)
		for _, t := range w.tenants {
			w.send(t, bulk(t, 90, true))
		}
		pulls, channel := map[wire.PullID]bool{}, w.channel(h)
		h.tap = func(b []byte) {
			var q wire.PullRequest
			if body, ok := channel.Open(slices.Clone(b)); ok && wire.KindOf(b) == wire.KindPull && wire.Unmarshal(body, &q) == nil && q.Pull != nil && len(q.Pull.Tenants) > 0 {
				pulls[q.ID] = true
			}
		}
		if w.await(2*timing.Lease, "its lease", h.leased); len(pulls) != 1 {
			w.fail(Progress, "it made %d pulls of changes", len(pulls))
		}
	})
}
