package sim

import (
	"bytes"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/memory"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
)

// restoreStory has two tenants, each with a VM on a host of its own that is no witness. The first has a floating address.
// The backup is taken before since runs. Only the first host then finds the restored controller, until the story ends.
// The record cannot show a history that goes back, so it is not judged.
func restoreStory(t *testing.T, since, story func(w *world, first, second *host), afterwards ...func(*world)) {
	t.Helper()
	t.Parallel()
	w := newWorld(1, nil)
	ideal(w)
	w.voters, w.nonVoters, w.fleet, w.latePool, w.tenantCount, w.pool.Bits, w.snapshotEvery = 1, 0, 8, 0, 2, 28, 0
	w.act(w.startControllers, w.found, func() {
		w.pass(recovery + time.Second)
		hosts := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return w.truth.Ledger().Panel().Has(h.id) })
		for i, tenant := range w.tenants {
			w.evict(tenant, hosts[i])
			w.bring(tenant, hosts[i])
			w.pass(time.Second)
		}
		w.changeNow(w.tenants[0], change.Edit{Take: &change.Take{VM: &model.VMRef{ID: w.vmsOf(w.tenants[0].id)[0].ID}}})
		var backup bytes.Buffer
		w.must(w.truth.Snapshot()(&backup))
		since(w, hosts[0], hosts[1])

		c := w.controllers[0]
		w.begin("restore", true, w.hosts...)
		rest := w.net.sever([]*node{c.node}, slices.DeleteFunc(w.machineNodes(), func(n *node) bool { return n == hosts[0].node }))
		first := w.net.sever([]*node{c.node}, []*node{hosts[0].node})
		w.pass(time.Second)
		restored, err := state.Load(bytes.NewReader(backup.Bytes()))
		w.must(err)
		start, v := c.halt(false), restored.Ledger().Version()
		c.disk.Data, w.truth.Live, w.truth.log, w.truth.results = memory.Seed(backup.Bytes()), restored, w.truth.log[:v], w.truth.results[:v]
		start()
		w.administer(apply.Command{Restore: &apply.Restore{Epoch: restored.Ledger().Epoch() + 2, Revision: revision.Current}})
		for _, h := range w.hosts {
			h.owes = debts{}
		}
		first()
		story(w, hosts[0], hosts[1])

		rest()
		w.await(4*timing.Lease, "the restore to be enforced", func() bool { return w.truth.Settled(w.tenants[0].id) })
		if !hosts[0].serves(w.tenants[0]) {
			w.fail(Progress, "the restore is enforced, and %s does not serve its tenant", hosts[0].name)
		}
		for _, f := range afterwards {
			f(w)
		}
	})
	for _, v := range w.outcome.Violations {
		t.Error(v)
	}
}

func (w *world) changeNow(t *tenant, edits ...change.Edit) {
	w.administer(apply.Command{Change: &change.Change{Tenant: t.id, Edits: edits}})
	w.await(timing.Lease, "a change to be enforced", func() bool { return w.truth.Settled(t.id) })
}

func (h *host) serves(t *tenant) bool { return h.leased() && h.holds(t.id) }

// expectServing holds a host to one answer from its join, for over a lease.
func (w *world) expectServing(h *host, t *tenant, want bool) {
	w.await(2*timing.Lease, "a host to enter the epoch", func() bool {
		s, err := h.filter.State()
		return err == nil && s.Epoch == w.truth.Ledger().Epoch()
	})
	for range 800 {
		if h.serves(t) != want {
			w.fail(Progress, "%s serves its tenant: %t", h.name, !want)
		}
		w.pass(10 * time.Millisecond)
	}
	if status, _ := w.truth.Status(w.vmsOf(t.id)[0]); status == model.StatusRunning != want {
		w.fail(Progress, "the VM on %s is shown as %s", h.name, status)
	}
}

func withholds(w *world, first, _ *host) { w.expectServing(first, w.tenants[0], false) }

func TestAFloatingAddressThatLeftAfterTheBackupIsNotServedInTheHold(t *testing.T) {
	restoreStory(t, func(w *world, _, _ *host) {
		w.changeNow(w.tenants[0], change.Edit{Detach: new(w.vmsOf(w.tenants[0].id)[0].Floating)})
	}, withholds)
}

func TestAFloatingAddressThatAnotherTenantTookAfterTheBackupIsServedByOneHost(t *testing.T) {
	restoreStory(t, func(w *world, _, _ *host) {
		a, next := w.vmsOf(w.tenants[0].id)[0].Floating, w.tenants[1]
		w.changeNow(next, change.Edit{Take: &change.Take{}}) // the pool's other address
		w.changeNow(w.tenants[0], change.Edit{Detach: &a}, change.Edit{Release: &a})
		w.administer(apply.Command{SetNetwork: &apply.SetNetwork{FloatingRest: new(time.Duration)}})
		w.changeNow(next, change.Edit{Take: &change.Take{VM: &model.VMRef{ID: w.vmsOf(next.id)[0].ID}}})
		if w.vmsOf(next.id)[0].Floating != a {
			w.fail(Progress, "the address has not changed hands")
		}
	}, func(w *world, first, second *host) {
		withholds(w, first, second)
		if !second.serves(w.tenants[1]) {
			w.fail(Progress, "%s no longer serves the address's new tenant, so the first had no need to wait", second.name)
		}
	})
}

func TestAVMThatWasDeletedAfterTheBackupIsNotServedInTheHold(t *testing.T) {
	restoreStory(t, func(w *world, _, _ *host) {
		w.changeNow(w.tenants[0], change.Edit{DeleteVM: &model.VMRef{ID: w.vmsOf(w.tenants[0].id)[0].ID}})
	}, withholds)
}

// It never heard that its addresses were passed on.
func TestAHostThatHadNoLeaseAtTheRestoreServesNothingInTheHold(t *testing.T) {
	var heal func()
	restoreStory(t, func(w *world, first, _ *host) {
		heal = w.net.sever([]*node{first.node}, slices.Concat(w.machineNodes(), w.controllerNodes(nil)))
		w.pass(2 * timing.Lease)
		w.changeNow(w.tenants[0], change.Edit{DeleteVM: &model.VMRef{ID: w.vmsOf(w.tenants[0].id)[0].ID}})
	}, func(w *world, first, second *host) {
		heal()
		withholds(w, first, second)
	})
}

func TestAHostThatKeptItsAddressesServesThroughARestore(t *testing.T) {
	restoreStory(t, func(w *world, _, _ *host) {
		w.changeNow(w.tenants[1], change.Edit{DeleteVM: &model.VMRef{ID: w.vmsOf(w.tenants[1].id)[0].ID}})
	}, func(w *world, first, _ *host) { w.expectServing(first, w.tenants[0], true) })
}

// The second host's shield admits the address, and the backup does not have it.
func TestNoHostServesWithoutTheBarOfAnAddressThatWasGainedAfterTheBackup(t *testing.T) {
	gained := policy.Addr(198<<24 | 51<<16 | 100<<8 | 7)
	restoreStory(t, func(w *world, first, second *host) {
		second.agent.handle(func(now time.Time) { second.agent.core.SetAddresses(now, []policy.Addr{gained}) })
		w.await(timing.Lease, "the address to be barred", func() bool { return first.outside.Closes(gained) })
	}, func(w *world, first, second *host) {
		withholds(w, first, second)
		// The second falls silent between its join and its report.
		w.every(func() time.Duration { return 50 * time.Microsecond }, func() bool {
			if w.truth.Ledger().Host(second.id).Live() == nil {
				return true
			}
			heal := w.net.sever([]*node{second.node}, slices.Concat(w.machineNodes(), w.controllerNodes(nil)))
			w.lasting(2*timing.Lease, heal)
			return false
		})
		w.every(func() time.Duration { return 10 * time.Millisecond }, func() bool {
			if first.serves(w.tenants[0]) && !first.outside.Closes(gained) {
				w.fail(Progress, "%s lets its VMs reach the address", first.name)
			}
			return true
		})
	})
}

// The second host boots while it cannot reach the restored cluster, which has stopped waiting for it.
func TestAnAddressThatAHostGainedIsShutOnceARestoreHasDeclaredItOff(t *testing.T) {
	gained, file := policy.Addr(198<<24|51<<16|100<<8|7), filepath.Join(t.TempDir(), reachable.File)
	gain := func(h *host) {
		h.agent.handle(func(now time.Time) { h.agent.core.SetAddresses(now, []policy.Addr{gained}) })
	}
	var unbarred, confirmed bool
	restoreStory(t, func(w *world, _, second *host) {
		gain(second)
		w.await(timing.Lease, "the address to take calls", func() bool { return takesCalls(t, second, file, gained) })
	}, func(w *world, first, second *host) {
		boot, heal := second.powerOff(), w.net.sever([]*node{second.node}, slices.Concat(w.machineNodes(), w.controllerNodes(nil)))
		w.pass(2 * timing.Lease)
		w.administer(apply.Command{DeclareHostOff: &apply.HostCommand{Host: second.id}})
		boot()
		w.lasting(3*timing.Lease, heal)
		w.every(func() time.Duration { return 50 * time.Millisecond }, func() bool {
			if second.agent == nil {
				return true
			}
			gain(second)
			open := first.serves(w.tenants[0]) && !first.outside.Closes(gained)
			unbarred, confirmed = unbarred || open, takesCallsIn(t, "second boot", second, file, gained)
			if open && confirmed {
				w.fail(Progress, "the address takes calls while %s lets its VMs reach it", first.name)
			}
			return true
		})
	}, func(w *world) {
		w.await(timing.Lease, "the restored cluster to let VMs reach the address", func() bool { return unbarred })
		w.await(6*timing.Lease, "the address to take calls again", func() bool { return confirmed })
	})
}

// A host's first list is made at its upgrade, and admits all that it has then. A backup of an earlier release can be older than that.
func TestAnAddressOfAHostsFirstListIsShutOnceARestoreHasDeclaredItOff(t *testing.T) {
	gained, file := policy.Addr(198<<24|51<<16|100<<8|7), filepath.Join(t.TempDir(), reachable.File)
	var open bool
	restoreStory(t, func(w *world, _, second *host) {
		second.agent.handle(func(now time.Time) { second.agent.core.SetAddresses(now, []policy.Addr{gained}) })
		reachable.OpenOnHost(file, "first boot", netip.Addr{}, []policy.Addr{gained}, slog.Default())
	}, func(w *world, first, second *host) {
		w.lasting(4*timing.Lease, second.powerOff())
		w.pass(2 * timing.Lease)
		w.administer(apply.Command{DeclareHostOff: &apply.HostCommand{Host: second.id}})
		w.every(func() time.Duration { return 50 * time.Millisecond }, func() bool {
			list, err := reachable.Read(file)
			open = open || err == nil && first.serves(w.tenants[0]) && !first.outside.Closes(gained) && slices.Contains(reachable.Admitted("second boot", list), gained.IP())
			return true
		})
	})
	if open {
		t.Error("the address takes calls while the other host lets its VMs reach it")
	}
}

func TestNoHostServesInTheHoldIfAnotherHasMovedSinceTheBackup(t *testing.T) {
	restoreStory(t, func(w *world, _, second *host) {
		h := w.truth.Ledger().Host(second.id)
		w.administer(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{
			Host: h.ID, Token: h.Token, After: h.Latest, Lease: timing.Lease, Tunnel: h.Tunnel, NAT: h.Tunnel.Addr + 1<<8, Witness: h.Live().Witness,
		}}})
		w.pass(2 * timing.Lease)
	}, withholds)
}

// The story ends by checking that the host serves its tenant once the restore is enforced.
func TestARestoreWaitsForAHostThatLoadsSlowlyAfterTheHold(t *testing.T) {
	restoreStory(t, func(w *world, _, _ *host) {
		w.changeNow(w.tenants[0], change.Edit{Detach: new(w.vmsOf(w.tenants[0].id)[0].Floating)})
	}, func(w *world, first, second *host) {
		withholds(w, first, second)
		first.loadTime = 8 * time.Second
	})
}

// The witness that relayed for the others is gone, and they cannot open what a restored controller asks them to hand on.
func TestHostsThatWereCutOffRejoinAfterARestore(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		relay := w.hostByID(w.truth.Ledger().Panel().Seats[0].Host)
		others := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h == relay })
		w.cutOff(record.Partition, 2*timing.Lease, w.controllerNodes(nil), others...)
		w.pass(timing.Lease)
		end, boot := w.begin("reboot", true, relay), relay.powerOff()
		w.restore(nil)
		w.pass(3 * timing.Lease)
		for _, h := range others {
			if !w.truth.Ledger().Live(h.id) {
				w.fail(Progress, "%s has not joined", h.name)
			}
		}
		w.lasting(0, end, boot)
	})
}
