package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// bound is Bounded wait, with none of the checker's slack.
const bound = 5250 * time.Millisecond

func TestAFaultyHostHoldsABarrierForFiveAndAHalfSeconds(t *testing.T) {
	const d = 10 * time.Second
	for name, fault := range map[string]func(*world, *host){
		"dead":   func(w *world, h *host) { w.lasting(d, w.begin("reboot", true, h), h.powerOff()) },
		"paused": func(w *world, h *host) { w.lasting(d, w.begin("pause", true, h), h.pause()) },
		"cut":    func(w *world, h *host) { w.cutFor(d, h) },
		"slow": func(w *world, h *host) {
			h.lag = 4 * time.Second
			w.lasting(d, func() { h.lag = 0 })
			w.lasting(d+h.lag, w.begin("slow", true, h))
		},
		"deaf": func(w *world, h *host) { w.deafenFor(d, h) },
	} {
		for _, follower := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", with a paused follower: ", follower), func(t *testing.T) {
				scriptOn(t, roomy, func(w *world) {
					fault(w, w.ordinary())
					if c := w.follower(); follower {
						w.after(900*time.Millisecond, func() { w.lasting(d, w.control("pause-controller", c), c.pause()) })
					}
					w.expectConfirmed(bound)
				})
			})
		}
	}
}

// It goes on asking, and soon lacks more than a datagram holds. No vouch could help it.
func TestADeafHostThatIsFarBehindHoldsABarrierNoLonger(t *testing.T) {
	scriptOn(t, func(w *world) { roomy(w); w.maxUpdate = 1 }, func(w *world) {
		w.deafenFor(10*time.Second, w.ordinary())
		w.expectConfirmed(bound)
	})
}

func TestADeadHostsWaitHardlyGrowsWhileReadsAreSlow(t *testing.T) {
	for _, late := range []time.Duration{50 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(late.String(), func(t *testing.T) {
			scriptOn(t, roomy, func(w *world) {
				h := w.ordinary()
				for _, c := range w.controllers { // a leader that alone was slow would hand over
					c.late = late
					w.lasting(10*time.Second, w.control("scripted", c), func() { c.late = 0 })
				}
				w.lasting(10*time.Second, w.begin("reboot", true, h), h.powerOff())
				w.expectConfirmed(bound)
				if w.outcome.Paths[HealthyFenced] {
					w.fail(Progress, "%s", HealthyFenced)
				}
			})
		})
	}
}

// A revocation and then a grant wait for two barriers, and the second ends only with the lease.
func TestAReplayedRequestAddsToNoWait(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		var requests [][]byte
		h.tap = func(b []byte) { requests = append(requests, slices.Clone(b)) }
		w.pass(timing.Renew)
		w.lasting(10*time.Second, w.begin("reboot", true, h), h.powerOff())
		w.after(3*time.Second, func() {
			for _, b := range requests {
				w.leader().receive(h.endpoint(), b)
			}
		})
		w.await(bound, "the lease to be lost", func() bool { return len(w.truth.Ledger().Host(h.id).Sessions) == 0 })
	})
}

// The run's own checks hold a healthy host to its lease and its packets, so the story need only see that it counted as one.
func TestAnAgentRestartsWhileAnOutageBeginsAtAnyInstant(t *testing.T) {
	for outage := -time.Second; outage <= 2600*time.Millisecond; outage += 400 * time.Millisecond {
		t.Run(outage.String(), func(t *testing.T) {
			script(t, func(w *world) {
				h := w.ordinary()
				w.busy(12 * time.Second)
				w.pass(w.between(0, timing.Renew))
				w.after(time.Second, func() { w.lasting(mild, w.begin("kill", false, h), pick(w.schedule, h.stopAgent, h.pause)()) })
				w.after(time.Second+outage+w.between(0, 400*time.Millisecond), func() { w.blackout(8*time.Second, true) })
				w.await(20*time.Second, "the outage to end", func() bool {
					if h.excused != 0 || !h.leased() {
						w.fail(Progress, "%s did not stay healthy", h.name)
					}
					return w.controlEvents > 0 && w.controlFaults == 0
				})
				w.expectNoFence()
			})
		})
	}
}

func TestARestartedAgentResumesWithNoSnapshot(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		h := w.ordinary()
		session := h.agent.core.Status().Session
		clear(w.outcome.Paths)
		w.lasting(mild, w.begin("kill", false, h), h.stopAgent())
		w.expectConfirmed(mild + time.Second)
		w.pass(time.Second)
		if s := h.agent.core.Status(); !s.Served || s.Session != session || w.outcome.Paths[ResetUnderLease] || w.outcome.Paths[Loading] {
			w.fail(Progress, "the agent of session %d stands at %+v, after %v", session, s, w.outcome.Paths)
		}
	})
}

func TestRemovedHostsCountForNothing(t *testing.T) {
	scriptOn(t, func(w *world) { roomy(w); w.fleet = 12 }, func(w *world) {
		h := w.ordinary()
		gone := slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == h || w.truth.Ledger().Panel().Has(other.id) })
		for _, t := range w.tenants {
			for _, vm := range w.vmsOf(t.id) {
				var d draft
				d.moveVM(vm.ID, h.id)
				w.send(t, d)
			}
		}
		w.pass(2 * time.Second)
		for _, other := range gone {
			other.powerOff()
			w.hosts = slices.DeleteFunc(w.hosts, func(h *host) bool { return h == other })
			w.administer(apply.Command{RemoveHost: &apply.HostCommand{Host: other.id}})
		}
		w.lasting(10*time.Second, w.begin("reboot", true, h), h.powerOff())
		w.expectConfirmed(bound)
	})
}

func TestManyDeadHostsHoldABarrierNoLongerThanOne(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		w.ordinary()
		for _, h := range w.hosts {
			if !w.truth.Ledger().Panel().Has(h.id) {
				w.lasting(10*time.Second, w.begin("reboot", true, h), h.powerOff())
			}
		}
		w.expectConfirmed(bound)
	})
}

// They hear every grant, but cannot pull the updates that make one usable.
func TestManySlowHostsHoldABarrierForThirtySixSeconds(t *testing.T) {
	scriptOn(t, func(w *world) { oneRack(w); w.maxUpdate = 1 }, func(w *world) {
		w.fillRack()
		for _, h := range w.hosts {
			if !w.truth.Ledger().Panel().Has(h.id) {
				h.pullTime = 40 * time.Second
				w.lasting(40*time.Second, func() { h.pullTime = 0 })
				w.lasting(80*time.Second, w.begin("slow-pulls", true, h))
			}
		}
		w.after(28*time.Second, w.expectNoFence)
		w.expectConfirmed(timing.MassFence + bound)
		for _, h := range w.hosts {
			if h.pullTime != 0 && h.leased() && h.holds(w.tenants[0].id) {
				w.fail(StaleLease, "%s has a lease and the tenant, though it cannot have pulled the change", h.name)
			}
		}
	})
}

func TestAPartitionedHostStaysCurrentThroughTheWitnesses(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		h := w.ordinary()
		w.cutOff(record.Partition, 20*time.Second, w.controllerNodes(nil), h)
		for range 10 {
			w.expectConfirmed(time.Second)
			w.pass(time.Second)
		}
		w.expectNoFence()
		if !h.leased() || w.outcome.Paths[Vouched] {
			w.fail(Progress, "leased: %v; vouched for: %v", h.leased(), w.outcome.Paths[Vouched])
		}
	})
}

// A VM that is placed there before that is known must move on, unless the host has fetched it and runs it by then.
func TestAPartitionedHostTakesNoNewVM(t *testing.T) {
	t.Run("it fetches the one placed before the cut was known", func(t *testing.T) { placeAcrossACut(t, 0) })
	t.Run("it is too slow to", func(t *testing.T) { placeAcrossACut(t, 3*time.Second) })
}

func placeAcrossACut(t *testing.T, pullTime time.Duration) {
	scriptOn(t, func(w *world) { roomy(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.ordinary(), w.tenants[0]
		for _, vm := range w.vmsOf(tenant.id) {
			var d draft
			d.deleteVM(vm.ID)
			w.send(tenant, d)
		}
		others := slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == h })
		cordon := func(on bool) {
			for _, other := range others {
				w.administer(apply.Command{CordonHost: &apply.CordonHost{Host: other.id, Cordoned: on}})
			}
		}
		cordon(true)
		w.pass(time.Second)
		w.cutOff(record.Partition, 20*time.Second, w.controllerNodes(nil), h)
		h.pullTime = pullTime
		create := func() *model.VM {
			before := len(w.vmsOf(tenant.id))
			w.createVM(tenant)
			w.await(time.Second, "a VM to be created", func() bool { return len(w.vmsOf(tenant.id)) > before })
			return w.vmsOf(tenant.id)[0]
		}
		vm := create()
		cordon(false)
		if vm.Host != h.id {
			w.fail(Progress, "the VM was not placed on %s", h.name)
		}
		w.await(3*time.Second, "the VM to move or run", func() bool {
			v := w.truth.FindVM(vm.ID)
			status, _ := w.truth.Status(v)
			return v.Host != h.id || pullTime == 0 && status == model.StatusRunning
		})
		h.pullTime = 0
		w.expectConfirmed(time.Second)
		w.await(3*time.Second, "the cut to be known", func() bool { known, _ := w.truth.Host(h.id); return known.CutOff })
		cordon(true)
		w.createVM(tenant)
		w.pass(time.Second)
		if len(w.vmsOf(tenant.id)) != 1 {
			w.fail(Progress, "a VM was placed, though only %s was not cordoned", h.name)
		}
		cordon(false)
		w.expectNoFence()
		w.await(25*time.Second, "the host to take VMs again", func() bool {
			known, _ := w.truth.Host(h.id)
			return h.faults == 0 && !known.CutOff
		})
	})
}

// It still sends and hears, so only its fence can stop the witnesses.
func TestARevokedHostLosesItsLease(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		h := w.ordinary()
		w.begin("revoke", true, h)
		w.administer(apply.Command{RevokeHost: &apply.HostCommand{Host: h.id}})
		revoked := w.truth.Ledger().Version()
		w.barrier()
		w.await(bound, "its lease to be lost", func() bool { return len(w.truth.Ledger().Host(h.id).Sessions) == 0 })
		w.pass(2 * timing.Lease)
		if h.leased() || w.truth.Ledger().Live(h.id) || h.agent.core.Status().Head > revoked {
			w.fail(Progress, "a revoked host has come back, or been sent a change")
		}
		w.halted = true // it never heals
	})
}

func TestAHostThatIsShortOfCPUKeepsItsLease(t *testing.T) {
	script(t, func(w *world) {
		h := w.ordinary()
		h.starved = time.Second
		w.lasting(12*time.Second, w.begin("starve", false, h), func() { h.starved = 0 })
		w.busy(12 * time.Second)
		w.pass(12 * time.Second)
		w.expectNoFence()
	})
}

func TestAHostKeepsItsLeaseThroughALongLoad(t *testing.T) {
	script(t, func(w *world) {
		h, tenant := w.ordinary(), w.tenants[0]
		for _, vm := range w.vmsOf(tenant.id) {
			var d draft
			d.moveVM(vm.ID, w.truth.Ledger().Panel().Seats[0].Host)
			w.send(tenant, d)
		}
		w.pass(2 * time.Second)
		h.loadTime = 20 * time.Second
		w.lasting(25*time.Second, w.begin(slowLoads, false, h), func() { h.loadTime = 0 })
		w.bring(tenant, h)
		w.expectConfirmed(time.Second)
		w.pass(15 * time.Second)
		if slices.ContainsFunc(h.guests, func(g *guest) bool { return g.Tenant == tenant.id }) {
			w.fail(RunningIsLoaded, "%s has started a VM whose tenant it lacks", h.name)
		}
		w.expectNoFence()
	})
}

// The run's own checks hold the host to reporting no VM of the tenant.
func TestALoadThatTheFilterRefusesIsNotCalledDone(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount, w.pool.Bits = 2, 28 }, func(w *world) {
		h, loaded := w.ordinary(), w.tenants[1]
		w.evict(loaded, h)
		h.loadTime, h.reportTime, h.refusesLoads = 3*time.Second, time.Millisecond, true
		end := w.begin("filter-error", true, h)
		w.bring(loaded, h)
		w.pass(time.Second)
		channel, acks := w.channel(h), 0
		h.tap = func(b []byte) {
			var a wire.Ack
			if body, ok := channel.Open(slices.Clone(b)); ok && isAck(b) && a.Parse(body) == nil {
				acks++
				if !slices.Contains(a.Loading, loaded.id) {
					w.fail(RunningIsLoaded, "%s acknowledges a load that failed", h.name)
				}
			}
		}
		w.pass(8 * time.Second)
		if acks == 0 {
			w.fail(Progress, "%s was silent", h.name)
		}
		if slices.ContainsFunc(h.guests, func(g *guest) bool { return g.Tenant == loaded.id }) {
			w.fail(RunningIsLoaded, "%s has started a VM whose tenant it lacks", h.name)
		}
		h.tap, h.loadTime, h.refusesLoads = nil, 0, false
		end()
		w.await(10*time.Second, "its report", func() bool { return w.vmsOf(loaded.id)[0].Reported != 0 })
	})
}

// evict moves a tenant's VMs to a witness, so that the host would have to load it.
func (w *world) evict(t *tenant, h *host) {
	for _, vm := range w.vmsOf(t.id) {
		var d draft
		d.moveVM(vm.ID, w.truth.Ledger().Panel().Seats[0].Host)
		w.send(t, d)
	}
	w.pass(2 * time.Second)
	w.await(timing.Lease, "the host to drop the tenant", func() bool { return !h.holds(t.id) })
}

func TestALongLoadHoldsUpNothingElse(t *testing.T) {
	scriptOn(t, func(w *world) { w.tenantCount, w.pool.Bits = 2, 28 }, func(w *world) {
		h, held, loaded := w.ordinary(), w.tenants[0], w.tenants[1]
		w.evict(loaded, h)
		h.loadTime = 20 * time.Second
		w.lasting(25*time.Second, w.begin(slowLoads, false, h), func() { h.loadTime = 0 })
		w.bring(loaded, h)
		w.pass(1500 * time.Millisecond)
		w.expectConfirmed(time.Second)

		mine := w.vmsOf(held.id)[0].ID
		var deletion draft
		deletion.deleteVM(mine)
		w.send(held, deletion)
		w.await(time.Second, "a deleted VM to stop", func() bool { return !slices.ContainsFunc(h.guests, func(g *guest) bool { return g.ID == mine }) })

		var d draft
		d.setMember(loaded.groups[0], w.vmsOf(loaded.id)[0].ID, false)
		w.send(loaded, d)
		w.pass(time.Second)
		if last := w.rec.Changes[len(w.rec.Changes)-1]; last.Tenant != record.Tenant(loaded.id) || last.Outcome != record.Enforced {
			w.fail(Progress, "a revocation waits for a host that is loading its tenant: %+v", last)
		}
		w.pass(10 * time.Second)
		if w.vmsOf(loaded.id)[0].Reported != 0 {
			w.fail(Progress, "a VM is reported running while its host loads its tenant")
		}
	})
}

// It says only after 2 s that it is loading.
func TestASlowHostThatLoadsHoldsABarrierNoLonger(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.ordinary(), w.tenants[0]
		for _, vm := range w.vmsOf(tenant.id) {
			var d draft
			d.deleteVM(vm.ID)
			w.send(tenant, d)
		}
		w.pass(2 * time.Second)
		h.lag, h.loadTime = time.Second, 10*time.Second
		w.lasting(8*time.Second, func() { h.lag, h.loadTime = 0, 0 })
		w.lasting(20*time.Second, w.begin("slow", true, h))
		w.send(tenant, draft{edits: []change.Edit{{CreateVM: &change.CreateVM{Host: h.id, NoGroups: true}}}})
		w.await(time.Second, "the VM to be created", func() bool { return len(w.truth.waiting) == 0 })
		w.expectConfirmed(bound)
	})
}
