package sim

import (
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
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
		w.administer(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: network, Open: true}})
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
	return takesCallsIn(t, "first boot", m, file, a)
}

func takesCallsIn(t *testing.T, boot string, m *host, file string, a policy.Addr) bool {
	keeper := reachable.OpenOnHost(file, boot, netip.Addr{}, nil, slog.Default())
	if view, heard := m.agent.core.ReachableView(); heard {
		keeper.Follow(view, view.Own)
	}
	list, err := reachable.Read(file)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Contains(reachable.Admitted(boot, list), a.IP())
}

// gains gives the first host an address.
func gains(w *world, a policy.Addr) {
	p := w.hosts[0].agent
	p.handle(func(now time.Time) { p.core.SetAddresses(now, []policy.Addr{a}) })
}

// takesCallsOnceBarred waits for the first host to take calls at an address, and checks that no host with a lease then lets VMs reach it.
func takesCallsOnceBarred(t *testing.T, w *world, file string, a policy.Addr, within time.Duration) {
	w.await(within, "the address to take calls", func() bool { return takesCalls(t, w.hosts[0], file, a) })
	if outside := w.truth.Outside(); !outside.Closes(a) {
		t.Errorf("it takes calls while hosts are told %+v", outside)
	}
	for _, other := range w.hosts {
		if other.leased() && !other.outside.Closes(a) {
			t.Errorf("it takes calls while %s lets VMs reach it", other.name)
		}
	}
}

func TestAnAddressThatIsGainedInAnOutageTakesNoCallUntilEveryHostBarsIt(t *testing.T) {
	gained := policy.Addr(198<<24 | 51<<16 | 100<<8 | 7)
	scriptOn(t, twoTenants, func(w *world) {
		file := filepath.Join(t.TempDir(), reachable.File)
		takesCalls(t, w.hosts[0], file, gained)
		w.blackout(8*time.Second, true)
		gains(w, gained)
		takesCallsOnceBarred(t, w, file, gained, 8*time.Second+regrouping+timing.Lease)
	})
}

func TestANewAddressWaitsForAHostThatIsCutOff(t *testing.T) {
	gained := policy.Addr(198<<24 | 51<<16 | 100<<8 | 7)
	scriptOn(t, twoTenants, func(w *world) {
		file := filepath.Join(t.TempDir(), reachable.File)
		w.cutFor(3*time.Second, w.hosts[1])
		gains(w, gained)
		takesCallsOnceBarred(t, w, file, gained, 3*timing.Lease)
	})
}

// A host cannot rely on a closure that it did not cause, since it may not hear of its end.
func TestAHostThatMissesAnOpeningTakesNoCallAtANewAddressThere(t *testing.T) {
	network := policy.Prefix{Addr: 172<<24 | 30<<16, Bits: 24}
	scriptOn(t, twoTenants, func(w *world) {
		file := filepath.Join(t.TempDir(), reachable.File)
		takesCalls(t, w.hosts[0], file, network.Addr+1)
		w.cutFor(3*time.Second, w.hosts[0])
		gains(w, network.Addr+1)
		takesCalls(t, w.hosts[0], file, network.Addr+1)
		w.administer(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: network, Open: true}})
		takesCallsOnceBarred(t, w, file, network.Addr+1, 3*timing.Lease)
	})
}

func TestANewAddressInAClosedNetworkTakesCallsOnceItIsRecorded(t *testing.T) {
	gained := policy.Addr(172<<24 | 30<<16 | 1)
	scriptOn(t, twoTenants, func(w *world) {
		file := filepath.Join(t.TempDir(), reachable.File)
		gains(w, gained)
		takesCallsOnceBarred(t, w, file, gained, timing.Lease)
	})
}
