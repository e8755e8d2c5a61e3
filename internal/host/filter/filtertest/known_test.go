package filtertest

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Every version of the window allows the flows, which begin a millisecond apart, each to another port.
func TestKnownManyFlowsThatAreHandedBetweenGroupsUseUpTheirVMsShare(t *testing.T) {
	limited := func(turns int) bool {
		w := newWorld(t, Reference)
		a, b := w.pair(w.h2)
		turn := w.handAround(b, policy.Rule{Direction: policy.Ingress, Proto: policy.UDP, Lo: 2000, Hi: 2999, Peer: clients})
		for range turns {
			turn()
		}
		w.push(w.hosts()...)
		for port := range uint16(1000) {
			w.net.Sleep(time.Millisecond)
			// The reference network has carried a packet by the time that it is sent.
			if _, arrived := w.arrived[w.flow(a, b, service{policy.UDP, 2000 + port}).out.send()]; !arrived {
				return w.drops(b).To[packet.FlowLimit] > 0
			}
		}
		return false
	}
	known.Issue(t, limited(600) && !limited(2))
}
