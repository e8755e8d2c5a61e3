package sim

import (
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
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

// takesCalls has a host's agent bring its list of reachable addresses up to date, and reads that as its shield would.
func takesCalls(t *testing.T, m *host, file string, a policy.Addr) bool {
	view, _ := m.agent.core.ReachableView()
	reachable.Open(file, nil, slog.Default()).Follow(view)
	list, err := reachable.Read(file)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Contains(list.Addresses, a.IP()) || slices.ContainsFunc(list.Networks, func(p netip.Prefix) bool { return p.Contains(a.IP()) })
}

func TestAnAddressThatIsGainedInAnOutageTakesNoCallUntilEveryHostBarsIt(t *testing.T) {
	gained, file := policy.Addr(198<<24|51<<16|100<<8|7), filepath.Join(t.TempDir(), reachable.File)
	scriptOn(t, twoTenants, func(w *world) {
		m := w.hosts[0]
		takesCalls(t, m, file, gained)
		w.blackout(8*time.Second, true)
		m.agent.handle(func(now time.Time) { m.agent.core.SetAddresses(now, []policy.Addr{gained}) })
		w.await(8*time.Second+regrouping+timing.Lease, "the address to take calls", func() bool { return takesCalls(t, m, file, gained) })
		for _, other := range w.hosts {
			if view, _ := other.agent.core.ReachableView(); !view.Network.Outside.Closes(gained) {
				t.Errorf("it takes calls while %s lets VMs reach it", other.name)
			}
		}
	})
}

func TestKnownAHostThatMissesAnOpeningTakesCallsAtANewAddressThere(t *testing.T) {
	network, file, open := policy.Prefix{Addr: 172<<24 | 30<<16, Bits: 24}, filepath.Join(t.TempDir(), reachable.File), false
	scriptOn(t, twoTenants, func(w *world) {
		m := w.hosts[0]
		takesCalls(t, m, file, network.Addr+1)
		w.cutFor(3*time.Second, m)
		m.agent.handle(func(now time.Time) { m.agent.core.SetAddresses(now, []policy.Addr{network.Addr + 1}) })
		w.administer(state.Command{DecideNetwork: &state.DecideNetwork{Prefix: network, Open: true}})
		open = takesCalls(t, m, file, network.Addr+1) && !new(w.truth.Outside()).Closes(network.Addr+1)
	})
	known.Issue(t, open)
}
