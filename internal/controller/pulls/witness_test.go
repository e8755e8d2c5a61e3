package pulls

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// This is one replica's share of a region that has lost a zone, on a congested link.
// Each answer has the fences of 4,000 hosts and as much in edits, so it takes two turns.
func TestAWitnessGetsAZonesFencesAheadOfTheFleet(t *testing.T) {
	const hosts, firstTurn = 2700, 16
	r := newRig(2 * wire.MaxUpdate)
	r.trip, r.witness = timing.MaxRetry, hosts/2
	requests := make([]wire.PullRequest, hosts+1)
	for h := range requests {
		requests[h] = wire.PullRequest{ID: 1, Turn: 1, Spans: []wire.Span{{End: firstTurn}}, Run: 1, Pull: &wire.Pull{Epoch: 1}}
	}
	next := map[time.Duration][]id.Host{} // the hosts whose second request arrives then
	var took time.Duration
	for got := 0; got < 2*wire.MaxUpdate && took < timing.MassFence; took += timing.Step {
		for h := id.Host(1); h <= hosts && took%timing.Renew == 0; h++ {
			r.request(h, &requests[h])
		}
		r.BeginRead()(true)
		for _, h := range next[took] {
			requests[h].Turn, requests[h].Spans = 2, []wire.Span{{First: firstTurn, End: wire.MaxWindow}}
			r.request(h, &requests[h])
		}
		for _, a := range r.send(timing.Step) {
			if a.State == wire.Sending && a.First == 0 {
				next[took+r.trip] = append(next[took+r.trip], a.host)
			}
			if a.host == r.witness {
				got += len(a.Bytes)
			}
		}
	}
	if took > 2*r.trip {
		t.Errorf("the witness waited %v for the fences", took)
	}
}
