package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestAChangePassesAnyOneSilentController(t *testing.T) {
	for name, fault := range map[string]func(w *world, c *controller) (undo func()){
		"paused": func(_ *world, c *controller) func() { return c.pause() },
		"power cut": func(w *world, c *controller) func() {
			return w.net.sever([]*node{c.node}, slices.Concat(w.controllerNodes(c), w.machineNodes()))
		},
		"cut from hosts": func(w *world, c *controller) func() { return w.net.sever([]*node{c.node}, w.machineNodes()) },
		"deaf to hosts":  func(w *world, c *controller) func() { return w.net.cut(w.machineNodes(), []*node{c.node}) },
		"cut from peers": func(w *world, c *controller) func() { return w.net.sever([]*node{c.node}, w.controllerNodes(c)) },
		"not heard":      func(w *world, c *controller) func() { return w.net.cut([]*node{c.node}, w.controllerNodes(c)) },
		"late": func(_ *world, c *controller) func() {
			c.late = 2 * time.Second
			return func() { c.late = 0 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				h := w.ordinary()
				for _, c := range w.controllers {
					led := c.leads()
					end, undo := w.control("scripted", c), fault(w, c)
					if led && name != "cut from hosts" && name != "deaf to hosts" {
						w.await(6*time.Second, "an election", func() bool {
							return slices.ContainsFunc(w.controllers, func(other *controller) bool { return other != c && other.leads() })
						})
					}
					w.expectSpread(h)
					w.pass(timing.Lease)
					undo()
					end()
					w.pass(regrouping)
				}
				w.expectNoFence()
			})
		})
	}
}

func TestAChangePassesASilentControllerInClustersOfAnySize(t *testing.T) {
	for _, size := range []struct{ fleet, nonVoters, down int }{{1, 0, 0}, {2, 0, 0}, {14, 13, 0}, {14, 13, 12}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			scriptOn(t, func(w *world) { w.fleet, w.nonVoters = size.fleet, size.nonVoters }, func(w *world) {
				h := w.hosts[size.fleet-1]
				w.bring(w.tenants[0], h)
				for _, c := range w.controllers[len(w.controllers)-size.down:] {
					w.lasting(10*time.Second, w.control("scripted", c), c.stop())
				}
				w.pass(2 * time.Second)
				for range 5 { // the cut follows the host
					w.expectSpread(h)
					c := w.controllerAt(h.agent.core.Status().Replica)
					end, heal := w.control("scripted", c), w.net.sever([]*node{c.node}, w.machineNodes())
					w.expectSpread(h)
					heal()
					end()
				}
			})
		})
	}
}

func TestAHostFindsTheOneControllerThatHearsIt(t *testing.T) {
	script(t, func(w *world) {
		h := w.ordinary()
		w.lasting(6*time.Second, w.begin("one-way-cut", true, h), w.net.cut([]*node{h.node}, append(w.controllerNodes(w.follower()), w.machineNodes()...)))
		w.expectConfirmed(3 * time.Second)
		w.pass(6 * time.Second)
		w.expectNoFence()
	})
}

// Another replica steps in only after 100 ms, so a change that takes less did not go by the faulty one.
func TestASlowFollowerLosesItsRacks(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.racks = 8 }, func(w *world) {
		w.ordinary()
		for _, c := range slices.DeleteFunc(slices.Clone(w.controllers), (*controller).leads) {
			c.late = 300 * time.Millisecond
			end := w.control("scripted", c)
			w.pass(time.Second)
			for range 10 {
				w.expectConfirmed(50 * time.Millisecond)
			}
			c.late = 0
			w.pass(2 * time.Second)
			end()
		}
	})
}

func TestAReplicaThatNoHostAnswersLosesItsRacks(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.racks = 8 }, func(w *world) {
		w.ordinary()
		for _, c := range w.controllers {
			end, heal := w.control("scripted", c), w.net.sever([]*node{c.node}, w.machineNodes())
			w.pass(300 * time.Millisecond)
			for range 10 {
				w.expectConfirmed(50 * time.Millisecond)
			}
			heal()
			w.pass(time.Second)
			end()
		}
	})
}

func TestASlowPullIsNotBegunAgain(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		h := w.ordinary()
		h.pullTime = 20 * time.Second
		end := w.begin("slow-pulls", true, h)
		w.flushFilter(h)
		w.await(22*time.Second, "the pull to end", h.leased)
		h.pullTime = 0
		end()
	})
}

// pullSlowly has a host begin to pull a reset of 80 KB, over a link that needs 8 s for it. It returns the replica that sends it.
func (w *world) pullSlowly(h *host) *controller {
	w.addGroups(w.tenants[0], 25)
	w.pass(timing.Renew)
	h.byteTime = 8 * time.Second / 80_000
	w.flushFilter(h)
	h.partsFrom = policy.Endpoint{}
	w.await(timing.Lease, "a part", func() bool { return h.partsFrom != policy.Endpoint{} })
	return w.controllerAt(h.partsFrom)
}

func TestAPullThatACutInterruptsEndsSoonAfterIt(t *testing.T) {
	const ms = time.Millisecond
	for _, d := range []time.Duration{700 * ms, 1450 * ms, 1700 * ms, 3100 * ms, 6100 * ms} {
		t.Run(d.String(), func(t *testing.T) {
			scriptOn(t, roomy, func(w *world) {
				h := w.ordinary()
				end := w.begin("scripted", true, h)
				w.pullSlowly(h)
				w.cutAllFromHosts(d)
				w.pass(d)
				h.byteTime = 0
				w.await(returnTime, "the pull to end", h.leased)
				end()
			})
		})
	}
}

// TCP tries again after 0.2, 0.6, 1.4 and 3 s, so a cut that just outlasts one try would cost as long again.
func TestARequestForKeysThatACutInterruptsEndsSoonAfterIt(t *testing.T) {
	const ms = time.Millisecond
	for _, d := range []time.Duration{700 * ms, 1450 * ms, 1700 * ms, 3100 * ms} {
		t.Run(d.String(), func(t *testing.T) {
			scriptOn(t, roomy, func(w *world) {
				h := w.ordinary()
				end := w.begin("scripted", true, h)
				h.powerOff()()
				h.lag = 20 * ms
				w.await(2*time.Second, "a connection", func() bool { return h.agent.keyRequest != nil && h.agent.keyRequest.down.used })
				w.cutAllFromHosts(d)
				h.lag = 0
				w.pass(d)
				w.await(returnTime, "a lease", h.leased)
				end()
			})
		})
	}
}

func TestAPullLeavesAReplicaThatFallsSilent(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		h := w.ordinary()
		end := w.begin("scripted", true, h)
		server := w.pullSlowly(h)
		w.lasting(5*time.Second, w.control("scripted", server), w.net.sever([]*node{server.node}, w.machineNodes()))
		h.byteTime = 0
		w.await(time.Second, "a pull from another replica", h.leased)
		end()
	})
}

// oneRack is ideal, with one tenant whose changes go in rounds.
func oneRack(w *world) {
	ideal(w)
	w.racks, w.smallTenant, w.pool.Bits, w.tenantCount = 1, 1, 28, 1
}

// fillRack spreads the first tenant's first group over all hosts.
func (w *world) fillRack() *tenant {
	tenant := w.tenants[0]
	for i, vm := range w.vmsOf(tenant.id) {
		var d draft
		d.moveVM(vm.ID, w.hosts[i%len(w.hosts)].id)
		d.setMember(tenant.groups[0], vm.ID, true)
		w.send(tenant, d)
	}
	w.pass(2 * time.Second)
	return tenant
}

// expectNoPull sends a rack edits that fit no datagram. logged, unless nil, runs just before their round leaves.
func (w *world) expectNoPull(logged func()) {
	tenant := w.fillRack()
	clear(w.outcome.Paths)
	d := bulk(tenant, 50, true)
	d.then = logged
	w.send(tenant, d)
	w.pass(time.Second)
	if paths := w.outcome.Paths; len(w.truth.waiting)+len(w.truth.unconfirmed) > 0 || paths[UpdatePulled] {
		w.fail(Progress, "%d changes are unconfirmed, after %v", len(w.truth.unconfirmed), paths)
	}
}

func TestEditsThatFitNoDatagramReachARackWithNoPull(t *testing.T) {
	scriptOn(t, func(w *world) { oneRack(w); w.maxUpdate = 200 }, func(w *world) {
		w.expectNoPull(nil)
		if !w.outcome.Paths[EditsInPieces] {
			w.fail(Progress, "the edits fitted one datagram")
		}
	})
}

func TestARoundThatIsLostIsRepeatedWithNoPull(t *testing.T) {
	scriptOn(t, func(w *world) { oneRack(w); w.maxUpdate, w.voters, w.nonVoters = 200, 1, 0 }, func(w *world) {
		w.expectNoPull(func() { w.after(2*time.Millisecond, w.net.cut(w.controllerNodes(nil), w.machineNodes())) })
	})
}

// The second loss has its hosts chased one by one.
func TestARoundThatIsLostTwiceIsRepeatedWithNoPull(t *testing.T) {
	scriptOn(t, func(w *world) { oneRack(w); w.maxUpdate, w.voters, w.nonVoters = 200, 1, 0 }, func(w *world) {
		w.expectNoPull(func() { w.after(2*timing.MinChase, w.net.cut(w.controllerNodes(nil), w.machineNodes())) })
	})
}

func TestARelayRepeatsWhatIsLostWithinItsRack(t *testing.T) {
	scriptOn(t, func(w *world) { oneRack(w); w.pool.Bits = 27 }, func(w *world) {
		w.fillRack()
		var victim *host
		var lostAt, cameAt record.Time
		for _, h := range w.hosts {
			h.losesDatagram = func(b []byte) bool {
				_, _, carried := wire.ParseVia(b)
				switch {
				case wire.KindOf(b) != wire.KindVia || wire.KindOf(carried) != wire.KindUpdate:
				case victim == nil:
					victim, lostAt = h, w.now
					return true
				case victim == h && cameAt == 0:
					cameAt = w.now
				}
				return false
			}
		}
		w.expectConfirmed(timing.Retry)
		if cameAt == 0 || cameAt.Sub(lostAt) > timing.MinChase/2 {
			w.fail(Progress, "an update that was lost at %v came again through the relay at %v", lostAt, cameAt)
		}
	})
}

func TestADeadRelayCostsItsRackOneChase(t *testing.T) {
	scriptOn(t, oneRack, func(w *world) {
		tenant := w.fillRack()
		var relay *host
		for _, h := range w.hosts {
			h.relayTrap = func() {
				if relay == nil {
					relay = h
					w.lasting(time.Second, w.begin("kill", false, h), h.stopAgent())
				}
			}
		}
		v := w.barrier()
		w.await(50*time.Millisecond, "the rest of the rack", func() bool {
			return relay != nil && w.leader().replica.Progress(w.leader().clock(), tenant.id, v).Done >= len(w.truth.Ledger().Members(tenant.id))-1
		})
		if w.truth.Enforced(tenant.id, v) {
			w.fail(Progress, "the change was confirmed without the relay")
		}
	})
}

// The witnesses come back a moment before the host, just as it falls due.
func TestAHostIsNotBlamedForTimeInWhichNoHostCouldAnswer(t *testing.T) {
	script(t, func(w *world) {
		h := w.ordinary()
		w.cutAllFromHosts(3500 * time.Millisecond)
		w.lasting(4500*time.Millisecond, w.begin("cut-from-hosts", true), w.net.sever(w.controllerNodes(nil), []*node{h.node}))
		w.barrier()
		w.pass(6 * time.Second)
		w.expectNoFence()
	})
}

// checkReturn judges the leases too. The changes that were made meanwhile may be more than a datagram holds.
func TestHostsAreCurrentSoonAfterAnOutage(t *testing.T) {
	for _, d := range []time.Duration{3 * time.Second, 30 * time.Second} {
		for name, outage := range map[string]func(*world){
			"crash":     func(w *world) { w.blackout(d, false) },
			"cut":       func(w *world) { w.cutAllFromHosts(d) },
			"power cut": func(w *world) { w.blackout(d, true); w.cutAllFromHosts(d) },
		} {
			t.Run(fmt.Sprint(name, " of ", d), func(t *testing.T) {
				script(t, func(w *world) {
					w.ordinary()
					outage(w)
					w.busy(d - time.Second)
					w.pass(d + time.Millisecond)
					w.await(regrouping, "a leader", func() bool { return slices.ContainsFunc(w.controllers, (*controller).leads) })
					v := w.truth.Ledger().Version()
					w.await(2*time.Second, "every host to be current", func() bool {
						return !slices.ContainsFunc(w.hosts, func(h *host) bool { return h.agent.core.Status().Head < v })
					})
					w.expectNoFence()
				})
			})
		}
	}
}

// Its keys go with the filter, so it must pull them, and TCP backs off.
func TestAHostFlushedInAnOutageIsServedSoonAfterIt(t *testing.T) {
	for _, before := range []time.Duration{3 * time.Second, 11 * time.Second, 22 * time.Second} {
		t.Run(before.String(), func(t *testing.T) {
			script(t, func(w *world) {
				h := w.ordinary()
				old := h.agent.core.Status().Session
				w.cutAllFromHosts(25 * time.Second)
				w.pass(25*time.Second - before + w.between(0, time.Second))
				w.flushFilter(h)
				w.await(before, "the outage to end", func() bool { return w.controlFaults == 0 })
				w.await(1250*time.Millisecond, "the host's new session", func() bool {
					s := h.agent.core.Status()
					return s.Served && s.Session != old
				})
			})
		})
	}
}

// The replica has yet to hear of the VM, and so finds nothing to log.
func TestAReportToAReplicaThatIsBehindIsNotLost(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		tenant, h, c := w.tenants[0], w.ordinary(), w.follower()
		moved := w.vmsOf(tenant.id)[0].ID
		move := func(to *host) {
			var d draft
			d.moveVM(moved, to.id)
			w.send(tenant, d)
			w.await(time.Second, "a VM to start", func() bool { return slices.ContainsFunc(to.guests, func(g *guest) bool { return g.ID == moved }) })
		}
		move(w.witnesses()[0])
		w.pass(3 * time.Second)
		c.late = time.Second
		w.lasting(4*time.Second, w.control("scripted", c), func() { c.late = 0 })
		h.reportTime = 20 * time.Millisecond
		move(h)
		w.lasting(3*time.Second, w.begin("one-way-cut", true, h), w.net.sever([]*node{h.node}, append(w.controllerNodes(c), w.machineNodes()...)))
		w.await(6*time.Second, "its report", func() bool { return w.truth.FindVM(moved).Reported != 0 })
	})
}

// The slow hosts set the typical round trip, and are of no tenant's concern.
func TestALostDatagramIsChasedSoonThoughMostHostsAreSlow(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.voters, w.tenantCount = 1, 1 }, func(w *world) {
		h := w.ordinary()
		for _, vm := range w.vmsOf(w.tenants[0].id) {
			var d draft
			d.moveVM(vm.ID, h.id)
			w.send(w.tenants[0], d)
		}
		w.pass(2 * time.Second)
		for _, other := range w.witnesses() {
			other.starved = 200 * time.Millisecond
			w.lasting(9*time.Second, w.begin("starve", false, other), func() { other.starved = 0 })
		}
		w.pass(5 * time.Second)
		for range 5 {
			w.cutFor(20*time.Millisecond, h)
			w.expectConfirmed(200 * time.Millisecond)
			w.pass(300 * time.Millisecond)
		}
	})
}

// The host's own sender has backed off, and another replica has stepped in and been answered.
func TestABackOffEndsOnceAnyReplicaHasHeardTheHost(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		// The longer cut outlasts the early chases.
		for _, cut := range slices.Repeat([]time.Duration{350 * time.Millisecond, 720 * time.Millisecond}, 5) {
			w.cutFor(cut, h)
			w.expectConfirmed(time.Second)
			w.expectConfirmed(50 * time.Millisecond)
			w.pass(time.Second)
		}
	})
}

// bulk adds so many rules to the first group, or removes them.
func bulk(t *tenant, rules uint16, add bool) (d draft) {
	for port := range rules {
		if r := (policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 2000 + port, Hi: 2000 + port}); add {
			d.addRule(t.groups[0], r)
		} else {
			d.removeRule(t.groups[0], r)
		}
	}
	return d
}

// On a slower network its answers come just in time, and no back-off keeps a round from it.
func TestASlowHostIsSentNoLargeUpdateOnTopOfAnother(t *testing.T) {
	for name, lag := range map[string]time.Duration{"chased": 0, "never chased": 20 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, func(w *world) { oneRack(w); w.maxUpdate, w.voters, w.nonVoters = 2000, 1, 0 }, func(w *world) {
				w.unscheduled = true
				w.controllers[0].lag = lag / 2
				w.lasting(12*time.Second, w.control("scripted", w.controllers[0]), func() { w.controllers[0].lag = 0 })
				tenant, h, got, edits := w.fillRack(), w.ordinary(), 0, 0
				clear(w.outcome.Paths)
				h.starved, h.tap = 50*time.Millisecond, func(b []byte) {
					if h.agent.handling == 0 { // or it is sending, as a relay may
						got += len(b)
					}
				}
				w.lasting(2*time.Second, w.begin("starve", false, h), func() { h.starved = 0 })
				for i := range 60 {
					d := bulk(tenant, 40, i%2 == 0)
					d.then = func() { edits += len(w.truth.Ledger().Events().Edits[0].Ops) }
					w.send(tenant, d)
					w.pass(20 * time.Millisecond)
				}
				w.pass(time.Second)
				if got > 2*edits || len(w.truth.unconfirmed) > 0 || w.outcome.Paths[UpdatePulled] {
					w.fail(Progress, "it was sent %d bytes for %d of edits, and %d changes are unconfirmed, after %v", got, edits, len(w.truth.unconfirmed), w.outcome.Paths)
				}
			})
		})
	}
}

// Only every other chase reaches it, so the chase that finds an update lost must not start the count again.
func TestALargeUpdateReachesAHostThroughAWitness(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.maxUpdate, w.voters, w.nonVoters = 2000, 1, 0 }, func(w *world) {
		tenant, h := w.tenants[0], w.ordinary()
		w.cutOff(record.Partition, 4*time.Second, w.controllerNodes(nil), h)
		for i := range 6 {
			w.send(tenant, bulk(tenant, 60, i%2 == 0))
			w.await(200*time.Millisecond, "a change to be confirmed", func() bool { return len(w.truth.waiting)+len(w.truth.unconfirmed) == 0 })
			w.pass(300 * time.Millisecond)
		}
	})
}
