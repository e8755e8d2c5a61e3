package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	agent "github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func (w *world) killAgent(h *host) {
	d := w.length()
	if w.chance(0.3) {
		h.saved, h.erased = agent.Saved{}, true
	}
	w.lasting(d, w.begin("kill", d > mild, h), h.stopAgent())
}

func (w *world) pauseAgent(h *host) {
	d := w.length()
	w.lasting(d, w.begin("pause", d > mild, h), h.pause())
}

// trapAgent freezes or kills an agent between two of its calls of the filter, or fails one.
func (w *world) trapAgent(h *host) {
	if w.chance(0.5) {
		defer w.change(pick(w.schedule, w.tenants...)) // so that the next call is likely to be its Apply
	}
	h.trap = func() error {
		switch d := w.length(); {
		case w.healing:
		case w.chance(0.2):
			w.lasting(d, w.begin("kill-in-call", d > mild, h), h.stopAgent())
		case w.chance(0.25):
			w.begin("filter-error", false, h)()
			return errInjected
		default:
			end, wake := w.begin("pause-in-call", d > mild, h), h.pause()
			w.frozen = true // calls nest on one stack, so only one can be frozen
			w.pass(d)
			w.frozen = false
			end()
			wake()
		}
		return nil
	}
}

func (w *world) reboot(h *host) { w.lasting(w.length(), w.begin("reboot", true, h), h.powerOff()) }

func (w *world) flushFilter(h *host) {
	if h.filter != nil {
		w.begin("flush", true, h)()
		h.newFilter()
		h.flushed = true
	}
}

func (w *world) cutOff(kind record.FaultKind, d time.Duration, from []*node, hosts ...*host) {
	var nodes []*node
	for _, h := range hosts {
		nodes = append(nodes, h.node)
		if h.cloned {
			kind = "clone-cut" // its clone still hears the controllers
		}
	}
	w.lasting(d, w.begin(kind, true, hosts...), w.net.sever(nodes, from))
}

// partition cuts a host, and often some others, from the controllers.
func (w *world) partition(h *host) {
	hosts := append(some(w.schedule, pick(w.schedule, 0, 0, 1, 2, 3), w.hosts), h)
	hosts = slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return !slices.Contains(hosts, h) })
	w.cutOff(record.Partition, w.length(), w.controllerNodes(nil), hosts...)
}

// cut stops a host's control messages by every path, while its VMs' traffic flows.
func (w *world) cut(h *host) { w.cutFor(w.length(), h) }

func (w *world) cutFor(d time.Duration, h *host) {
	h.muted++
	w.lasting(d, func() { h.muted-- })
	w.cutOff(record.Cut, d, w.controllerNodes(nil), h)
}

func (w *world) lose(h *host) {
	h.lossy++
	w.lasting(w.length(), w.begin("loss", true, h), func() { h.lossy-- })
}

// starve leaves an agent short of CPU. Its host stays healthy.
func (w *world) starve(h *host) {
	if h.starved != 0 {
		return
	}
	d := w.length()
	h.starved = w.spread(10*time.Millisecond, time.Second)
	w.lasting(d, func() { h.starved = 0 })
	w.lasting(d+h.starved, w.begin("starve", false, h))
}

// killRelay stops the next agent that takes a bundle, before it can answer for it.
func (w *world) killRelay(*host) {
	for _, h := range w.hosts {
		h.relayTrap = func() {
			for _, other := range w.hosts {
				other.relayTrap = nil
			}
			if !w.healing {
				w.saw(RelayDied)
				pick(w.schedule, w.killAgent, w.pauseAgent, w.cut)(h)
			}
		}
	}
}

// restartWitnesses has witnesses vouch for a host, and then start again or go, which must not make them forget it.
func (w *world) restartWitnesses(h *host) {
	var seated []*host
	for _, seat := range w.truth.Ledger().Panel().Seats {
		if seat.Host != h.id {
			seated = append(seated, w.hostByID(seat.Host))
		}
	}
	d := w.between(time.Second, 8*time.Second)
	w.cutOff(record.Partition, d+2*timing.Lease, w.controllerNodes(nil), h)
	if seated == nil {
		return
	}
	w.cutOff(record.Partition, d, w.controllerNodes(nil), seated...)
	w.after(d-w.spread(time.Millisecond, time.Second), func() {
		for _, witness := range some(w.schedule, 1+w.rng.IntN(rollout.PanelSize), seated) {
			if w.chance(0.2) {
				w.declareOff(witness)
			} else {
				w.lasting(w.spread(time.Millisecond, time.Second), w.begin("kill", false, witness), witness.stopAgent())
			}
		}
	})
}

// unseat revokes a witness while the panel vouches for it. The panel is then replaced, and only the old one knows how long that lease runs.
func (w *world) unseat(*host) {
	seats := w.truth.Ledger().Panel().Seats
	if len(seats) == 0 {
		return
	}
	witness, d := w.hostByID(pick(w.schedule, seats...).Host), w.between(time.Second, 8*time.Second)
	w.cutAllFromHosts(d)
	w.after(d-w.spread(time.Millisecond, time.Second), func() { w.shutOut(witness) })
}

func (w *world) isolate(h *host) {
	var all []*node // with the clones that are yet to come
	for i := range maxNodes {
		all = append(all, &node{index: i})
	}
	w.cutOff(record.Isolate, w.length(), all, h)
}

func (w *world) cutOneWay(h *host) {
	all := append(w.controllerNodes(nil), w.machineNodes()...)
	from, to := []*node{h.node}, some(w.schedule, 1+w.rng.IntN(len(all)), all)
	if w.chance(0.5) {
		from, to = to, from
	}
	w.lasting(w.length(), w.begin("one-way-cut", true, h), w.net.cut(from, to))
}

func (w *world) deafen(h *host) { w.deafenFor(w.length(), h) }

func (w *world) deafenFor(d time.Duration, h *host) {
	w.lasting(d, w.begin(record.Deaf, true, h), w.net.cut(append(w.controllerNodes(nil), w.machineNodes()...), []*node{h.node}))
}

// stutterAgent lets an agent run only for a moment now and then. Its socket overflows meanwhile.
func (w *world) stutterAgent(h *host) {
	d := w.length()
	h.lossy++
	w.lasting(d, w.begin("stutter", true, h), func() { h.lossy-- })
	h.stutter(d, w.spread(100*time.Millisecond, timing.Fence))
}

// slow and scramble last until the last message that they held has arrived.
func (w *world) slow(h *host) {
	d, lag := w.length(), w.spread(10*time.Millisecond, 3*time.Second)
	h.lag += lag
	w.lasting(d, func() { h.lag -= lag })
	w.lasting(d+lag, w.begin("slow", true, h))
}

func (w *world) scramble(h *host) {
	d, most := w.length(), w.spread(10*time.Millisecond, 6*time.Second)
	h.scramble += most
	w.lasting(d, func() { h.scramble -= most })
	w.lasting(d+most, w.begin("scramble", true, h))
}

// slowLoads brings tenants to a host one after another, and makes each slow to load. The host stays healthy.
// A load is shorter than the bounded wait, after which its tenant's grants are confirmed without it.
func (w *world) slowLoads(h *host) {
	if h.loadTime != 0 {
		return
	}
	d, gap := w.length(), w.spread(100*time.Millisecond, 2*time.Second)
	h.loadTime = w.between(300*time.Millisecond, 6*time.Second)
	w.lasting(d, func() { h.loadTime = 0 })
	w.lasting(d+h.loadTime, w.begin(slowLoads, false, h))
	w.every(func() time.Duration { return gap }, func() bool {
		if h.loadTime != 0 {
			w.moveOnOrOff(pick(w.schedule, w.tenants...), h)
		}
		return h.loadTime != 0
	})
}

// slowPulls makes a host slow with whatever does not fit a datagram, so it takes short strides. One tenant then makes a burst of changes, and may have to be shed.
// The host stays healthy for the others, unless its pulls are so slow that a few of them outlast a barrier.
func (w *world) slowPulls(h *host) {
	if h.pullTime != 0 || h.agent == nil || h.agent.core == nil {
		return
	}
	d, core := w.length(), h.agent.core
	stride := core.LongestStride
	h.pullTime, core.LongestStride = w.spread(100*time.Millisecond, 6*time.Second), 1
	w.lasting(d, func() { h.pullTime, core.LongestStride = 0, stride })
	w.lasting(d+h.pullTime, w.begin(slowPulls, h.pullTime > renewal, h))
	busy := pick(w.schedule, w.tenants...)
	for range 40 {
		w.after(w.between(0, 20*time.Millisecond), func() { w.change(busy) })
	}
}

const (
	slowLoads record.FaultKind = "slow-loads"
	slowPulls record.FaultKind = "slow-pulls"
)

// wildClock runs a host's clock far outside the assumed rates, which may cost only that host its promises.
func (w *world) wildClock(h *host) {
	if w.now <= h.wildUntil {
		return
	}
	d, usual := w.length(), h.rate
	h.setRate(pick(w.schedule, 0.4, 0.8, 1.5, 4))
	h.wildUntil = w.now.Add(d + 2*timing.Lease)
	i := len(w.rec.Faults)
	w.lasting(d, w.begin(record.Clock, true, h), func() { h.setRate(usual) })
	w.rec.Faults[i].Rate = h.rate
}

// clone starts a second machine with the host's credentials. The clone may take
// the host's token and seat, so the operator later stops both and declares the host off.
func (w *world) clone(h *host) {
	if h.faults > 0 || w.net.nodes == maxNodes {
		return
	}
	h.cloned = true
	twin := w.newMachine(h, h.name+"-clone")
	w.lasting(w.length(), w.begin("clone", true, h), func() {
		twin.powerOff()
		h.cloned = false
		w.declareOff(h)
	})
}

// declareOff keeps the power off until the operator's word for that is logged.
func (w *world) declareOff(h *host) {
	if h.cloned {
		return
	}
	end, boot := w.begin("declare-off", true, h), h.powerOff()
	w.after(w.spread(time.Millisecond, 3*time.Second), func() {
		w.submit(apply.Command{DeclareHostOff: &apply.HostCommand{Host: h.id}}, func(model.Result) { w.lasting(w.length(), end, boot) })
	})
}

// shutOut revokes a host and often some others.
func (w *world) shutOut(h *host) {
	for _, h := range append(some(w.schedule, pick(w.schedule, 0, 2, 3), w.hosts), h) {
		if h.faults == 0 {
			w.shutOutFor(h, w.length())
		}
	}
}

// shutOutFor revokes a host for a time, and then enrols it again under a new key.
func (w *world) shutOutFor(h *host, d time.Duration) {
	end := w.begin("revoke", true, h)
	enrol := func() {
		record, _ := w.truth.Host(h.id)
		restart := h.stopAgent()
		h.key[0]++
		w.submit(apply.Command{EnrolHost: &apply.EnrolHost{Name: record.Name, Zone: record.Zone, Rack: record.Rack, Key: h.key, Capacity: record.Capacity}}, func(model.Result) {
			restart()
			end()
		})
	}
	w.submit(apply.Command{RevokeHost: &apply.HostCommand{Host: h.id}}, func(model.Result) { w.after(d, enrol) })
}
