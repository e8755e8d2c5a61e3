package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A seed replays a fault only on the commit that it was found at. These scripts place the
// same faults by hand, so they outlast any change. Their seeds choose only delays and clocks.

const scriptSeeds = 6

// script plays a story on three voters and eight hosts that are at rest. All of a run's checks apply.
// It runs on the first scriptSeeds seeds, and on any that have failed it before.
func script(t *testing.T, story func(w *world), seeds ...uint64) {
	t.Helper()
	scriptOn(t, shape{fleet: 8, seeds: scriptSeeds}, story, seeds...)
}

// shape is the size of a script's fleet, and how many seeds it runs on.
type shape struct {
	fleet int
	// nonVoters, unless zero, takes the place of the seed's choice.
	nonVoters int
	seeds     uint64
}

func scriptOn(t *testing.T, s shape, story func(w *world), seeds ...uint64) {
	t.Helper()
	for seed := range s.seeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		w := newWorld(seed, nil)
		w.voters, w.nonVoters, w.fleet = 3, cmp.Or(s.nonVoters, w.nonVoters), s.fleet
		o := w.play(func() {
			w.pass(25 * time.Second) // the second half of the pool has come
			story(w)
		})
		for _, v := range o.Violations {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

// ordinary returns a host that is no witness, and has a VM of the first tenant.
func (w *world) ordinary() *host {
	h := w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return !w.truth.Ledger().Panel().Has(h.id) })]
	w.bring(w.tenants[0], h)
	w.pass(2 * time.Second)
	return h
}

// bring gives a host a VM of a tenant, if the pool has run dry in place of another's.
func (w *world) bring(t *tenant, h *host) {
	if len(w.vmsOf(t.id)) == 0 {
		for _, other := range w.tenants {
			if vms := w.vmsOf(other.id); len(vms) > 1 {
				var d draft
				d.deleteVM(vms[0].ID)
				w.send(other, d)
			}
		}
		w.pass(time.Second)
		w.createVM(t)
		w.pass(time.Second)
	}
	var d draft
	d.moveVM(w.vmsOf(t.id)[0].ID, h.id)
	w.send(t, d)
}

// leader returns the controller that leads, and follower another.
func (w *world) leader() *controller {
	return w.controllers[slices.IndexFunc(w.controllers, (*controller).leads)]
}

func (w *world) follower() *controller {
	return pick(w.schedule, slices.DeleteFunc(slices.Clone(w.controllers), (*controller).leads)...)
}

// barrier logs a change of the first tenant that all its hosts must acknowledge.
func (w *world) barrier() id.Version {
	var d draft
	t, port := w.tenants[0], uint16(1000+len(w.rec.Changes))
	d.addRule(t.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port})
	before := len(w.rec.Changes)
	w.send(t, d)
	w.await(5*time.Second, "a change to be logged", func() bool { return len(w.rec.Changes) > before })
	return id.Version(w.rec.Changes[len(w.rec.Changes)-1].Version)
}

func (w *world) blackout(d time.Duration, silently bool) {
	for _, c := range w.controllers {
		w.lasting(d, w.control("outage", c), c.halt(silently))
	}
}

func (w *world) expectNoFence() {
	if w.outcome.Paths[Fenced] {
		w.fail(Progress, "a host was fenced")
	}
}

func TestAHostIsNotFencedForItsControllersFault(t *testing.T) {
	for name, fault := range map[string]func(w *world, c, leader *controller) (undo func()){
		"paused": func(_ *world, c, _ *controller) func() { return c.pause() },
		"power cut": func(w *world, c, _ *controller) func() {
			return w.net.sever([]*node{c.node}, slices.Concat(w.controllerNodes(c), w.machineNodes()))
		},
		"cut from hosts": func(w *world, c, _ *controller) func() { return w.net.sever([]*node{c.node}, w.machineNodes()) },
		"cut from peers": func(w *world, c, _ *controller) func() { return w.net.sever([]*node{c.node}, w.controllerNodes(c)) },
		"not heard":      func(w *world, c, leader *controller) func() { return w.net.cut([]*node{c.node}, []*node{leader.node}) },
		"late": func(_ *world, c, _ *controller) func() {
			c.late = 2 * time.Second
			return func() { c.late = 0 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				w.ordinary()
				c, leader := w.follower(), w.leader()
				w.lasting(4*time.Second, w.control("scripted", c), fault(w, c, leader))
				w.barrier()
				// A host that was fenced by now could not outlast what follows.
				w.pass(1400 * time.Millisecond)
				w.blackout(8*time.Second, true)
				w.expectNoFence()
			})
		})
	}
}

// The witnesses come back a moment before the host, just as it falls due.
func TestAHostIsNotBlamedForTimeInWhichNoHostCouldAnswer(t *testing.T) {
	script(t, func(w *world) {
		h := w.ordinary()
		w.cutAllFromHosts(300 * time.Millisecond)
		w.lasting(1400*time.Millisecond, w.begin("cut-from-hosts", true), w.net.sever(w.controllerNodes(nil), []*node{h.node}))
		w.barrier()
		w.pass(600 * time.Millisecond)
		w.cutAllFromHosts(500 * time.Millisecond)
		w.pass(time.Second)
		w.cutAllFromHosts(8 * time.Second)
		w.expectNoFence()
	})
}

// The checker allows a second of slack. This allows none.
func TestADeadHostHoldsABarrierForSixAndAHalfSeconds(t *testing.T) {
	script(t, func(w *world) {
		h := w.ordinary()
		w.lasting(10*time.Second, w.begin("reboot", true, h), h.powerOff())
		v := w.barrier()
		w.await(6500*time.Millisecond, "the barrier", func() bool { return w.truth.Enforced(w.tenants[0].id, v) })
	}, 6, 25, 117, 134, 176, 182, 289)
}

// checkReturn does the judging.
func TestHostsAreServedSoonAfterAnOutage(t *testing.T) {
	for _, d := range []time.Duration{3 * time.Second, 40 * time.Second} {
		for name, outage := range map[string]func(*world){
			"crash":     func(w *world) { w.blackout(d, false) },
			"cut":       func(w *world) { w.cutAllFromHosts(d) },
			"power cut": func(w *world) { w.blackout(d, true); w.cutAllFromHosts(d) },
		} {
			t.Run(fmt.Sprint(name, " of ", d), func(t *testing.T) { script(t, outage) })
		}
	}
}

// Its keys go with the filter, so it must pull them.
func TestAHostFlushedInAnOutageIsServedSoonAfterIt(t *testing.T) {
	script(t, func(w *world) {
		h := w.ordinary()
		old := w.truth.Ledger().Host(h.id).Sessions[0].ID
		w.cutAllFromHosts(12 * time.Second)
		w.pass(9 * time.Second)
		w.flushFilter(h)
		w.pass(3 * time.Second)
		w.await(time.Second, "the host's new session", func() bool {
			s := h.agent.core.Status()
			return s.Served && s.Session != old
		})
	})
}
