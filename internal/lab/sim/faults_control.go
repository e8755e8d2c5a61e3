package sim

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/memory"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func (w *world) control(kind record.FaultKind, c *controller) (end func()) {
	defer w.tracef("  it hits %s", c.name)
	w.hitController(kind, c)
	return w.begin(kind, true)
}

func (w *world) crash(c *controller) { w.lasting(w.length(), w.control("crash", c), c.stop()) }

// damage wipes a disk or rolls it back, while that leaves the damaged a minority.
func (w *world) damage(c *controller) {
	damaged := 1
	for _, other := range w.controllers {
		if other != c && other.voter && other.damaged {
			damaged++
		}
	}
	if c.voter && 2*damaged >= w.voters {
		return
	}
	kind, data := record.FaultKind("wipe"), memory.Data{}
	if len(c.copies) > 0 && w.chance(0.7) {
		kind, data = "rollback", pick(w.schedule, c.copies...).Copy()
	}
	w.lasting(w.spread(time.Millisecond, 3*time.Second), w.control(kind, c), c.stop())
	c.disk.Data, c.damaged = data, true
}

func (w *world) pauseController(c *controller) {
	if !c.leads() {
		w.silencing()
	}
	w.lasting(w.length(), w.control("pause-controller", c), c.pause())
}

func (w *world) stutterController(c *controller) {
	d, delay := w.length(), w.spread(20*time.Millisecond, 400*time.Millisecond)
	c.stutter(d, delay)
	w.lasting(d, w.control("stutter-controller", c))
	w.rec.Faults[len(w.rec.Faults)-1].Delay = delay
}

// depose cuts a controller from its peers, while hosts and clients still reach it.
func (w *world) depose(c *controller) {
	w.lasting(w.length(), w.control("depose", c), w.net.sever([]*node{c.node}, w.controllerNodes(c)))
}

func (w *world) cutPeer(c *controller) {
	from, to := []*node{c.node}, some(w.schedule, 1+w.rng.IntN(2), w.controllerNodes(c))
	if w.chance(0.5) {
		from, to = to, from
	}
	w.lasting(w.length(), w.control("one-way-peer-cut", c), w.net.cut(from, to))
}

func (w *world) outage(*controller) {
	d := w.length()
	for _, c := range w.controllers {
		w.lasting(d+w.spread(time.Millisecond, 3*time.Second), w.control("outage", c), c.stop())
	}
}

func (w *world) cutFromHosts(c *controller) {
	if w.chance(0.5) {
		w.cutAllFromHosts(w.length())
		return
	}
	w.silencing()
	w.lasting(w.length(), w.control("cut-from-hosts", c), w.net.sever([]*node{c.node}, w.machineNodes()))
}

func (w *world) cutAllFromHosts(d time.Duration) {
	w.lone = nil
	w.lasting(d, w.begin("cut-from-hosts", true), w.net.sever(w.controllerNodes(nil), w.machineNodes()))
}

func (w *world) slowDisk(c *controller) {
	d, delay := w.length(), w.spread(10*time.Millisecond, 3*time.Second)
	c.syncDelay += delay
	w.lasting(d, func() { c.syncDelay -= delay })
	w.lasting(d+delay, w.control("slow-disk", c))
	w.rec.Faults[len(w.rec.Faults)-1].Delay = delay
}

func (w *world) handOver(c *controller) {
	w.handOverTo(c, func() *controller { return pick(w.schedule, w.controllers...) })
}

func (w *world) handOverTo(c *controller, heir func() *controller) {
	if c.raft != nil {
		w.control("hand-over", c)()
		c.later(0, func() {
			c.raft.HandTo(heir().id)
			c.flush()
		})
	}
}

// restore begins a new epoch, as a restore from a backup that lacks nothing would. It lasts as long as the hold.
func (w *world) restore(*controller) {
	if w.restored {
		return
	}
	w.restored, w.lone = true, nil
	ends := []func(){w.begin("restore", true), w.begin("restore", true, w.hosts...)}
	w.submit(apply.Command{Restore: &apply.Restore{Epoch: w.truth.Ledger().Epoch() + 2}}, func(model.Result) {
		w.every(func() time.Duration { return watchEvery }, func() bool {
			if w.truth.Ledger().Held() {
				return true
			}
			w.saw(Resumed)
			w.lasting(0, ends...)
			return false
		})
	})
}

// lateReplica holds up all that a controller hears from its peers. It goes on serving its hosts, from an old state.
func (w *world) lateReplica(c *controller) {
	d, delay := w.length(), w.spread(50*time.Millisecond, 3*time.Second)
	c.late += delay
	w.lasting(d, func() { c.late -= delay })
	w.lasting(d+delay, w.control("late-replica", c))
	w.rec.Faults[len(w.rec.Faults)-1].Delay = delay
}
