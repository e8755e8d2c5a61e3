package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// The address must travel from the agent to the state while its network is closed, or the opening would uncover it until the next report.
func TestAHostsAddressInAClosedNetworkStaysClosedAsThatOpens(t *testing.T) {
	t.Parallel()
	w, network := newWorld(1, nil), policy.Prefix{Addr: 172<<24 | 30<<16, Bits: 24}
	ideal(w)
	w.voters, w.nonVoters, w.fleet = 1, 0, 8
	w.act(w.startControllers, w.found, func() {
		w.pass(recovery + time.Second)
		p := w.hosts[0].agent
		p.handle(func(now time.Time) { p.core.SetAddresses(now, []policy.Addr{network.Addr + 1}) })
		w.pass(3 * time.Second)
		w.administer(state.Command{DecideNetwork: &state.DecideNetwork{Prefix: network, Open: true}})
		if outside := w.truth.Outside(); !outside.Closes(network.Addr+1) || outside.Closes(network.Addr+2) {
			t.Errorf("hosts are told %+v", outside)
		}
	})
	for _, v := range w.outcome.Violations {
		t.Error(v)
	}
}

func TestKnownAnAddressThatIsGainedInAnOutageStaysOpenUntilItEnds(t *testing.T) {
	gained, open := policy.Addr(198<<24|51<<16|100<<8|7), false
	scriptOn(t, twoTenants, func(w *world) {
		closed := func() bool { return new(w.truth.Outside()).Closes(gained) }
		w.blackout(8*time.Second, true)
		p := w.hosts[0].agent
		p.handle(func(now time.Time) { p.core.SetAddresses(now, []policy.Addr{gained}) })
		w.pass(5 * time.Second)
		open = !closed()
		w.await(3*time.Second+regrouping+timing.Lease, "the address to be closed", closed)
	})
	known.Issue(t, open)
}
