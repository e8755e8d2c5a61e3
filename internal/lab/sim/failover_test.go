package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/core/witness"
)

// herd puts every host on one controller, so that no other has a host to carry its summonses.
func (w *world) herd(c *controller) {
	w.await(time.Minute, "all hosts to be on one controller", func() bool {
		strays := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h.agent.link != nil && h.agent.link.server == c })
		for _, h := range strays {
			if l := h.agent.link; l != nil {
				l.sendDown(&wire.Down{Move: c.name})
			}
		}
		w.pass(2 * time.Second)
		return len(strays) == 0
	})
}

// expectSpread makes a change, which must reach a host of its tenant in good time.
func (w *world) expectSpread(h *host) {
	v := w.barrier()
	w.await(900*time.Millisecond, "a change to reach "+h.name, func() bool { return h.agent.core.Status().Head >= v })
}

func TestHostsLeaveASilentControllerThoughItHasThemAll(t *testing.T) {
	cut := func(w *world, c *controller) func() { return w.net.sever([]*node{c.node}, w.machineNodes()) }
	for name, story := range map[string]func(w *world, h *host, follower, leader *controller){
		"the leader is cut off": func(w *world, h *host, _, leader *controller) {
			w.herd(leader)
			w.lasting(4*time.Second, w.control("scripted", leader), cut(w, leader))
			w.expectSpread(h)
		},
		"a follower is paused": func(w *world, h *host, follower, _ *controller) {
			w.herd(follower)
			w.lasting(4*time.Second, w.control("scripted", follower), follower.pause())
			w.expectSpread(h)
		},
		"the leader is paused": func(w *world, h *host, _, leader *controller) {
			w.herd(leader)
			w.lasting(8*time.Second, w.control("scripted", leader), leader.pause())
			w.await(6*time.Second, "an election", func() bool {
				return slices.ContainsFunc(w.controllers, func(c *controller) bool { return c != leader && c.leads() })
			})
			w.expectSpread(h)
		},
		"the cut follows the host": func(w *world, h *host, _, leader *controller) {
			w.herd(leader)
			for range 30 {
				c := h.agent.link.server
				end, heal := w.control("scripted", c), cut(w, c)
				w.expectSpread(h)
				w.pass(200 * time.Millisecond)
				heal()
				end()
			}
		},
		"the leader is cut off, and then the next controller paused": func(w *world, h *host, _, leader *controller) {
			w.herd(leader)
			w.lasting(6*time.Second, w.control("scripted", leader), cut(w, leader))
			w.expectSpread(h)
			w.pass(200 * time.Millisecond)
			next := h.agent.link.server
			w.lasting(4*time.Second, w.control("scripted", next), next.pause())
			w.expectSpread(h)
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				w.firewalled = false
				h := w.ordinary()
				follower, leader := w.onFollower(h)
				story(w, h, follower, leader)
				w.expectNoFence()
			})
		})
	}
}

// Both followers go on summoning the host, which must not pass from one to the other until it is fenced.
func TestAHostFindsTheOneControllerThatHearsIt(t *testing.T) {
	script(t, func(w *world) {
		w.firewalled = false
		h := w.ordinary()
		follower, leader := w.onFollower(h)
		w.lasting(4*time.Second, w.control("scripted", follower), w.net.cut([]*node{h.node}, w.controllerNodes(leader)))
		w.barrier()
		w.pass(1400 * time.Millisecond)
		w.blackout(8*time.Second, true)
		w.expectNoFence()
	}, 10, 38, 45, 54, 82)
}

// Each step of the host's move waits for a slow read. The witnesses need not move, and in a busy fleet are heard all along.
func TestAHostHasLongerToMoveWhileReadsAreSlow(t *testing.T) {
	for name, busy := range map[string]bool{"quiet": false, "busy": true} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				w.firewalled = false
				h := w.ordinary()
				follower, leader := w.onFollower(h)
				leader.late = 150 * time.Millisecond
				w.lasting(6*time.Second, w.control("scripted", follower), func() { leader.late = 0 })
				if busy {
					w.keepWitnessesBusy()
				}
				w.lasting(time.Second, w.begin("cut-from-hosts", true), w.net.sever(w.controllerNodes(nil), []*node{h.node}))
				w.barrier()
				w.pass(2 * time.Second)
				w.expectNoFence()
			}, 9, 12, 83, 113)
		})
	}
}

// keepWitnessesBusy has every witness renew ten times a second, for 4 s, and waits out the first.
func (w *world) keepWitnessesBusy() {
	until := w.now.Add(4 * time.Second)
	w.every(func() time.Duration { return 100 * time.Millisecond }, func() bool {
		ledger := w.truth.Ledger()
		for _, seat := range ledger.Panel().Seats {
			w.sendDatagram(w.controllers[0].node, policy.Endpoint{}, seat.Addr, witness.Summon(ledger.Secret(), ledger.Epoch(), seat.Host, seat.Host, witness.Summons{}))
		}
		return w.now < until
	})
	w.pass(time.Second)
}

// Slow reads lengthen the time to suspect, and each of the commits.
func TestADeadHostHoldsABarrierForNineSecondsWhileReadsAreSlow(t *testing.T) {
	script(t, func(w *world) {
		h := w.ordinary()
		w.onFollower(h)
		for _, c := range w.controllers { // a leader that alone was slow would hand over
			c.late = 50 * time.Millisecond
			w.lasting(10*time.Second, w.control("scripted", c), func() { c.late = 0 })
		}
		w.lasting(10*time.Second, w.begin("reboot", true, h), h.powerOff())
		v := w.barrier()
		w.await(9*time.Second, "the barrier", func() bool { return w.truth.Enforced(w.tenants[0].id, v) })
	})
}

// Each message waits longer for the agent than a summons gives a controller, so no move could end in time.
func TestAHostThatIsShortOfCPUKeepsItsController(t *testing.T) {
	script(t, func(w *world) {
		w.firewalled = false
		h := w.ordinary()
		link := h.agent.link
		h.starved = 400 * time.Millisecond
		for range 10 {
			w.barrier()
			w.pass(600 * time.Millisecond)
		}
		if h.starved = 0; h.agent.link != link {
			w.fail(Progress, "%s left a controller that answered", h.name)
		}
		w.expectNoFence()
	})
}

func TestHostsLeaveASilentControllerThoughNoSummonsCanReachThem(t *testing.T) {
	for _, fleet := range []int{1, 2, 8} {
		t.Run(fmt.Sprint(fleet, " hosts"), func(t *testing.T) {
			scriptOn(t, shape{fleet: fleet, seeds: 30}, func(w *world) {
				w.firewalled = true
				h := w.hosts[fleet-1]
				w.bring(w.tenants[0], h)
				w.pass(w.between(2*time.Second, 3*time.Second))
				c := h.agent.link.server
				w.herd(c)
				w.lasting(6*time.Second, w.control("scripted", c), w.net.sever([]*node{c.node}, w.machineNodes()))
				v := w.barrier()
				w.await(unaidedTime, "a change to reach "+h.name, func() bool { return h.agent.core.Status().Head >= v })
			})
		})
	}
}

// Most replicas of a large cluster leave a summons to the others, which must then be up and able to send it.
func TestAHostLeavesASilentControllerOfMany(t *testing.T) {
	for name, c := range map[string]struct {
		down       int
		firewalled bool
	}{"behind a firewall": {0, true}, "with most of them down": {12, false}} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, shape{fleet: 14, nonVoters: 13, seeds: scriptSeeds}, func(w *world) {
				w.firewalled = c.firewalled
				h := w.ordinary()
				for _, peer := range w.controllers[len(w.controllers)-c.down:] {
					w.lasting(20*time.Second, w.control("scripted", peer), peer.stop())
				}
				w.pass(6 * time.Second)
				follower, _ := w.onFollower(h)
				w.lasting(4*time.Second, w.control("scripted", follower), follower.pause())
				w.expectSpread(h)
			})
		})
	}
}
