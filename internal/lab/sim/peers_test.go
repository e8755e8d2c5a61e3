package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// missReplacement keeps a host away for over a lease, and brings it back knowing none of the controllers.
func (w *world) missReplacement(h *host, leave func() (back func()), meanwhile func()) (end func()) {
	end, back := w.begin("reboot", true, h), leave()
	w.pass(2 * timing.Lease)
	meanwhile()
	h.outdated = true
	back()
	return end
}

func TestAHostFindsReplacedControllersThroughItsPeers(t *testing.T) {
	stop := func(h *host) func() func() { return h.stopAgent }
	off := func(h *host) func() func() { return h.powerOff }
	for name, test := range map[string]struct {
		leave    func(*host) func() func()
		restores bool
	}{"with its keys": {stop, false}, "after a boot": {off, false}, "after a restore": {off, true}} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				h := w.ordinary()
				defer w.missReplacement(h, test.leave(h), func() {
					if test.restores {
						w.restore(nil)
						w.pass(timing.Lease)
						w.administer(apply.Command{DeclareHostOff: &apply.HostCommand{Host: h.id}})
						w.await(4*timing.Lease, "the hold to end", func() bool { return !w.truth.Ledger().Held() })
					}
				})()
				w.await(2*timing.Lease, "the host to be leased", h.leased)
			})
		})
	}
}

// A restore that still waits for hosts may be a trial, to which one of the witnesses was lent.
func TestNoHostIsReferredToARestoreThatWaitsForIt(t *testing.T) {
	script(t, func(w *world) {
		h := w.ordinary()
		defer w.missReplacement(h, h.powerOff, func() {
			w.restore(nil)
			w.pass(timing.Lease)
		})()
		w.pass(20 * time.Second)
		if epochs := h.saved.Epochs; len(epochs) != 1 {
			w.fail(Progress, "the host has been in the epochs %v", epochs)
		}
		h.outdated = false
		h.stopAgent()()
	})
}
