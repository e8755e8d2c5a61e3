package state

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestAHostIsCalledOnceMostOfABackupsHostsHaveRejoined(t *testing.T) {
	f := newFixture(t, 3, "10.0.0.0/24")
	socketOf := func(h id.Host) policy.Endpoint { return policy.Endpoint{Addr: policy.Addr(h), Port: 7000} }
	join := func(hosts ...id.Host) {
		for _, h := range hosts {
			f.must(Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: f.ledger.Host(h).Latest, Lease: time.Second, Witness: socketOf(h)}}})
		}
	}
	first, second, off := f.hostIDs[0], f.hostIDs[1], f.hostIDs[2]
	join(first, second, off)
	f.restoreClosed()
	f.restoreClosed()
	join(first, f.enrol(Size{1, 1}), f.enrol(Size{1, 1}))
	equal(t, "hosts that a trial calls", len(f.ledger.Absent()), 0)
	join(second)
	equal(t, "where the last is called", f.ledger.Absent()[off], socketOf(off))
	join(off)
	equal(t, "hosts that are called once all have joined", len(f.ledger.Absent()), 0)
}
