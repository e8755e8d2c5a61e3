package sim

import (
	"flag"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A seed replays a fault only on the commit that it was found at. These scripts place the
// same faults by hand, so they outlast any change. Their seeds choose only delays and clocks.

var scriptSeeds = flag.Uint64("script-seeds", 4, "how many seeds each script is played on")

var firstScriptSeed = flag.Uint64("script-first", 0, "the first of those seeds")

var traced = flag.Bool("story", false, "trace the scripts")

// script plays a story on three voters and eight hosts that are at rest. All of a run's checks apply.
func script(t *testing.T, story func(w *world)) {
	t.Helper()
	scriptOn(t, func(*world) {}, story)
}

// scriptOn lets shape overrule the seed's choice of cluster.
func scriptOn(t *testing.T, shape, story func(w *world)) {
	t.Helper()
	t.Parallel()
	for seed := *firstScriptSeed; seed < *firstScriptSeed+*scriptSeeds; seed++ {
		var trace io.Writer
		if *traced {
			trace = t.Output()
		}
		w := newWorld(seed, trace)
		w.voters, w.fleet, w.latePool = 3, 8, 0
		shape(w)
		o := w.play(func() {
			w.pass(recovery + time.Second)
			story(w)
		})
		for _, v := range o.Violations {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

// roomy has the product's own limits, so that no update need be pulled.
func roomy(w *world) { w.maxUpdate, w.history = 0, 0 }

// ideal is roomy, on a fast network that loses nothing.
func ideal(w *world) {
	roomy(w)
	w.net.latency, w.peerLoss, w.linkLoss = 200*time.Microsecond, 0, 0
}

// ordinary returns a host that is no witness, and has a VM of the first tenant.
func (w *world) ordinary() *host {
	h := w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return !w.truth.Ledger().Panel().Has(h.id) })]
	w.bring(w.tenants[0], h)
	w.pass(2 * time.Second)
	return h
}

// bring gives a host a VM in a tenant's first group, if the pool has run dry in place of another's.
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
	d.setMember(t.groups[0], w.vmsOf(t.id)[0].ID, true)
	w.send(t, d)
}

// leader returns the controller that leads, and follower another.
func (w *world) leader() *controller {
	return w.controllers[slices.IndexFunc(w.controllers, (*controller).leads)]
}

func (w *world) follower() *controller {
	return pick(w.schedule, slices.DeleteFunc(slices.Clone(w.controllers), (*controller).leads)...)
}

// barrier logs a change of the first tenant that the hosts of its first group must acknowledge.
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

// expectConfirmed makes a change of the first tenant, which must be confirmed in time.
func (w *world) expectConfirmed(limit time.Duration) {
	v := w.barrier()
	w.await(limit, "a change to be confirmed", func() bool { return w.truth.Enforced(w.tenants[0].id, v) })
}

// expectSpread makes a change, which must reach a host of its tenant in good time.
func (w *world) expectSpread(h *host) {
	v := w.barrier()
	w.await(900*time.Millisecond, "a change to reach "+h.name, func() bool { return h.agent.core.Status().Head >= v })
}

// busy sends packets and changes for a time.
func (w *world) busy(d time.Duration) {
	until := w.now.Add(d)
	w.every(func() time.Duration { return 20 * time.Millisecond }, func() bool { w.probe(); return w.now < until })
	w.every(func() time.Duration { return 300 * time.Millisecond }, func() bool {
		if t := w.tenants[0]; len(w.truth.waiting) < maxWaiting {
			var d draft
			d.addRule(t.groups[0], w.drawRule(t))
			w.send(t, d)
		}
		return w.now < until
	})
}
