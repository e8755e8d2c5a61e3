package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A follower passes an acknowledgement on as it comes, and again when it shares all that it has heard. Here both are lost.
func TestTheLeaderIsToldAgainOfAnAcknowledgementThatItMissed(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		leader := w.leader()
		w.lasting(5*time.Second, w.begin("one-way", true, h), w.net.cut([]*node{h.node}, []*node{leader.node}))
		w.pass(time.Second)
		for range 4 {
			for _, c := range w.controllers {
				c.loses = func(to *controller, payload []byte) bool {
					var m struct {
						Acks []byte `cbor:"2,keyasint"`
						Echo any    `cbor:"6,keyasint"`
					}
					w.must(wire.Unmarshal(payload, &m))
					return to == leader && m.Acks != nil && m.Echo == nil
				}
			}
			w.expectConfirmed(timing.Share + timing.Beat)
			for _, c := range w.controllers {
				c.loses = nil
			}
			w.pass(330 * time.Millisecond)
		}
	})
}
