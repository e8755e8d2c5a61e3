package replica

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Other replicas step in before a long back-off ends, so no further chase would ever leave a witness that is cut off.
func TestAHostThatAnotherReplicaHasReachedIsTriedDirectlyAgain(t *testing.T) {
	s := racked(t, 1, 12)
	ledger, l := s.state.Ledger(), s.lanes[0]
	var silent id.Host
	for _, host := range s.up {
		if !ledger.Panel().Has(host) {
			silent = host
		}
	}
	// change is acknowledged by all the others.
	change := func(pool policy.Addr) id.Version {
		v := s.apply(&state.Command{Actor: s.operator(), AddPool: &state.AddPool{Prefix: policy.Prefix{Addr: pool, Bits: 24}}}).Version
		for _, host := range s.up {
			if host != silent {
				l.hearHeads(s.now, []knownHead{{host, 77, v}})
			}
		}
		return v
	}
	relays := func() bool {
		out := new(Outbox)
		l.Turn(s.now, out)
		s.now = s.now.Add(timing.MaxRetry)
		return len(out.bundles) > 0 && len(out.parcels) == 1
	}
	v := change(10 << 24)
	for range earlyChases {
		relays()
	}
	if !relays() {
		t.Fatal("the last chase did not go through a witness")
	}
	l.hearHeads(s.now, []knownHead{{silent, 77, v}})
	s.Call(silent)
	if relays() {
		t.Error("the next update goes through that witness too")
	}
}
