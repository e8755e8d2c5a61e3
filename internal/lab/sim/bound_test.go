package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// It is granted all along, but its updates fit no datagram and its pulls hang. It has no other tenant to shed this one for.
func TestAHostThatCannotPullHoldsABarrierNoLonger(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.maxUpdate, w.tenantCount = 1, 1 }, func(w *world) {
		h := w.ordinary()
		h.pullTime = 15 * time.Second
		end := w.begin("slow-pulls", true, h)
		w.expectConfirmed(bound)
		h.pullTime = 0
		w.lasting(15*time.Second, end)
	})
}

// With other tenants it may shed this one, whose grants then wait for the load.
func TestAHostOfSeveralTenantsThatCannotPullHoldsARevocationNoLonger(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.maxUpdate, w.tenantCount = 1, 2 }, func(w *world) {
		const hangs = 15 * time.Second
		h, tenant := w.ordinary(), w.tenants[0]
		w.bring(w.tenants[1], h)
		var grant, revocation draft
		rule := policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 999, Hi: 999}
		grant.addRule(tenant.groups[0], rule)
		revocation.removeRule(tenant.groups[0], rule)
		w.send(tenant, grant)
		w.pass(timing.Late)

		h.pullTime = hangs
		end, before := w.begin(slowPulls, true, h), len(w.rec.Changes)
		w.send(tenant, revocation)
		w.await(timing.Renew, "the revocation to be logged", func() bool { return len(w.rec.Changes) > before })
		v := id.Version(w.rec.Changes[before].Version)
		w.await(bound, "the revocation to be confirmed", func() bool { return w.truth.Enforced(tenant.id, v) })
		h.pullTime = 0
		w.lasting(hangs, end)
		w.expectConfirmed(hangs + bound)
	})
}

// It holds no barrier yet, but lacks another host's join. Each vouch would add to the wait of the next barrier.
func TestNoWitnessVouchesForADeafHost(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.maxUpdate = 1 }, func(w *world) {
		h, witnesses := w.ordinary(), w.witnesses()
		joiner := w.hosts[slices.IndexFunc(w.hosts, func(other *host) bool { return other != h && !slices.Contains(witnesses, other) })]
		w.deafenFor(10*time.Second, h)
		w.flushFilter(joiner)
		w.expectNoVouchFor(h, timing.Fence)
	})
}

func TestAnElectionEarnsADeafHostNoVouch(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		w.deafenFor(10*time.Second, h)
		w.pass(timing.Late)
		w.blackout(timing.Late, true)
		w.expectNoVouchFor(h, timing.Fence)
	})
}

func (w *world) expectNoVouchFor(deaf *host, d time.Duration) {
	witnesses := w.witnesses()
	for _, witness := range witnesses {
		witness.tap = func(b []byte) {
			if wire.KindOf(b) == wire.KindVouch && wire.HostOf(b) == deaf.id {
				w.fail(Progress, "%s vouches for a deaf host", witness.name)
			}
		}
	}
	w.pass(d)
	for _, witness := range witnesses {
		witness.tap = nil
	}
}

// When many are slow the controllers are likelier at fault, and witnesses keep the hosts lit.
func TestHostsThatAllPullSlowlyKeepTheirLeases(t *testing.T) {
	scriptOn(t, func(w *world) { oneRack(w); w.maxUpdate = 1 }, func(w *world) {
		w.fillRack()
		for _, h := range w.hosts {
			if !w.truth.Ledger().Panel().Has(h.id) {
				h.pullTime = 10 * time.Second
				w.lasting(12*time.Second, w.begin("slow-pulls", true, h), func() { h.pullTime = 0 })
			}
		}
		w.barrier()
		for range 90 {
			w.pass(timing.Retry)
			for _, h := range w.hosts {
				if !h.leased() {
					w.fail(Progress, "%s went dark", h.name)
				}
			}
		}
	})
}

// onlyHost returns an ordinary one, which it gives all VMs of the first tenant.
func (w *world) onlyHost() *host {
	h := w.ordinary()
	for _, vm := range w.vmsOf(w.tenants[0].id) {
		var d draft
		d.moveVM(vm.ID, h.id)
		w.send(w.tenants[0], d)
	}
	w.pass(2 * time.Second)
	return h
}

// slowThroughAChange has a host that grows ever slower acknowledge a new panel only after the next barrier has begun.
func (w *world) slowThroughAChange(change func(slow *host)) (heal func()) {
	h := w.onlyHost()
	h.lag = time.Second
	slow, panel := w.begin("slow", true, h), w.truth.Ledger().Panel().ID
	change(h)
	w.await(2*timing.Lease, "a new panel", func() bool { return w.truth.Ledger().Panel().ID != panel })
	changed := w.truth.Ledger().Version()
	w.await(2*timing.Lease, "the host to hear of it", func() bool { return h.agent.core.Status().Head >= changed })
	w.after(10*time.Millisecond, func() { h.lag = 10 * time.Second })
	return func() {
		h.lag = 0
		w.lasting(10*time.Second, slow)
	}
}

func oneTenantOnTenHosts(w *world) { ideal(w); w.tenantCount, w.fleet = 1, 10 }

func TestAChangeOfWitnessesAddsToNoWait(t *testing.T) {
	for name, off := range map[string]int{"one is off": 1, "most are": 3} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, oneTenantOnTenHosts, func(w *world) {
				heal := w.slowThroughAChange(func(*host) {
					for _, witness := range w.witnesses()[:off] {
						w.lasting(20*time.Second, w.begin("declare-off", true, witness), witness.powerOff())
						w.submit(apply.Command{DeclareHostOff: &apply.HostCommand{Host: witness.id}}, func(model.Result) {})
					}
				})
				w.expectConfirmed(bound)
				heal()
			})
		})
	}
}

// unseatMost names a panel that has one of the last, and not the host given.
func (w *world) unseatMost(without *host) {
	panel := w.truth.Ledger().Panel()
	change := &rollout.PanelChange{Replaces: panel.ID, Seats: []rollout.Seat{panel.Seats[0]}}
	for _, h := range w.hosts {
		if h != without && !panel.Has(h.id) {
			change.Seats = append(change.Seats, rollout.Seat{Host: h.id, Addr: h.endpoint()})
		}
	}
	w.administer(apply.Command{Rollout: &rollout.Command{Panel: change}})
}

// A deaf witness holds the old panel for 5 s. Its seats then acknowledge no fence, so only the other host's own early word counts.
func TestAPanelThatIsRetiredWholeAddsToNoWait(t *testing.T) {
	scriptOn(t, oneTenantOnTenHosts, func(w *world) {
		h := w.onlyHost()
		w.deafenFor(20*time.Second, w.hostByID(w.truth.Ledger().Panel().Seats[1].Host))
		w.unseatMost(h)
		w.pass(2 * time.Second)
		w.deafenFor(12*time.Second, h)
		w.expectConfirmed(bound)
	})
}

// Those that have lost their seats die before they can give a last word.
func TestAPanelThatIsRetiredWholeAndDiesAddsToNoWait(t *testing.T) {
	scriptOn(t, oneTenantOnTenHosts, func(w *world) {
		h, unseated := w.onlyHost(), w.truth.Ledger().Panel().Seats[1:]
		w.deafenFor(20*time.Second, w.hostByID(unseated[0].Host))
		w.unseatMost(h)
		w.every(func() time.Duration { return timing.Step }, func() bool {
			if w.truth.Ledger().PanelChanging() {
				return true
			}
			for _, seat := range unseated {
				w.reboot(w.hostByID(seat.Host))
			}
			return false
		})
		w.pass(2 * time.Second)
		w.deafenFor(12*time.Second, h)
		w.expectConfirmed(bound)
	})
}

// Those that have lost their seats run on, and acknowledge no fence. Their last words stand in for that.
func TestUnseatingMostWitnessesAddsToNoWait(t *testing.T) {
	scriptOn(t, oneTenantOnTenHosts, func(w *world) {
		heal := w.slowThroughAChange(w.unseatMost)
		w.expectConfirmed(bound)
		heal()
	})
}

func TestReplacingMostWitnessesAsTheyShutDownAddsToNoWait(t *testing.T) {
	scriptOn(t, oneTenantOnTenHosts, func(w *world) {
		heal := w.slowThroughAChange(func(*host) {
			for _, witness := range w.witnesses()[:3] {
				w.shutDownFor(20*time.Second, witness, witness.powerOff)
			}
		})
		w.expectConfirmed(bound)
		heal()
	})
}
