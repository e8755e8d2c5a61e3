package replica

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// An agent that was restarted early has its keys from the earlier release, and calls from the moment that a controller listens.
func TestNoDatagramIsActedOnBeforeTheUpgradeHasFinished(t *testing.T) {
	s := upgraded(t)
	before, sent := s.state.Ledger().Version(), 0
	for h := range s.state.Ledger().Hosts() {
		known := s.newest.Load().hosts.Get(h.ID)
		channel := s.lanes[known.lane].channelTo(known)
		if channel == (wire.Channel{}) { // It is revoked.
			continue
		}
		request := &wire.Ack{Token: h.Token, Head: before, Request: &wire.Request{ID: wire.RequestID{At: 1}, Session: h.Latest}}
		for kind := range 256 {
			datagram := channel.Seal(nil, request)
			datagram[0] = byte(kind)
			s.Receive(Datagram{Data: datagram})
			s.now = s.now.Add(timing.Batch)
			if grants := s.renew(); len(grants) > 0 {
				t.Fatalf("kind %#x is answered", kind)
			}
			s.lanes[known.lane].Turn(s.now, new(Outbox))
			sent++
		}
	}
	for _, c := range s.step().Propose {
		if c.Rollout == nil || c.Rollout.Start == 0 {
			t.Errorf("it proposes %+v", c)
		}
	}
	if sent == 0 {
		t.Fatal("the state has no host that could call")
	}
}
