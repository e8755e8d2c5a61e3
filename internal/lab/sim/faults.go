package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// hostFaults and controlFaults are the whole menu. Each run draws its faults from a part of it.
var (
	hostFaults = []func(*world, *host){
		(*world).killAgent, (*world).pauseAgent, (*world).trapAgent, (*world).trapAgent, (*world).reboot, (*world).flushFilter,
		(*world).partition, (*world).partition, (*world).isolate, (*world).cutOneWay, (*world).slow, (*world).scramble,
		(*world).wildClock, (*world).clone, (*world).declareOff, (*world).slowLoads, (*world).cut, (*world).cut, (*world).lose,
		(*world).starve, (*world).killRelay, (*world).restartWitnesses, (*world).deafen, (*world).stutterAgent,
		(*world).passThrough, (*world).shutOut, (*world).unseat, (*world).slowPulls,
	}
	controlFaults = []func(*world, *controller){
		(*world).crash, (*world).restartCleanly, (*world).damage, (*world).damage, (*world).pauseController, (*world).depose, (*world).cutPeer,
		(*world).outage, (*world).cutFromHosts, (*world).slowDisk, (*world).handOver, (*world).lateReplica, (*world).restore,
		(*world).stutterController, (*world).misread, (*world).slowApplier,
	}
)

// length draws a fault's length: often short, and often just around a lease and the time to suspect.
func (w *world) length() time.Duration {
	if w.chance(0.45) {
		return w.between(5*time.Second, 14*time.Second)
	}
	return w.spread(20*time.Millisecond, 6*time.Second)
}

// begin records a fault of some hosts, or with none of the control plane, and returns what ends it.
func (w *world) begin(kind record.FaultKind, severe bool, hosts ...*host) (end func()) {
	i, names := len(w.rec.Faults), ""
	f := record.Fault{Kind: kind, From: w.now, To: record.Forever, Control: len(hosts) == 0}
	for _, h := range hosts {
		w.sicken(h, severe)
		names += " " + h.name
		f.Hosts = append(f.Hosts, record.Host(h.id))
	}
	if f.Control {
		w.controlFaults++
		w.controlEvents++
	}
	w.rec.Faults = append(w.rec.Faults, f)
	w.tracef("FAULT %d: %s%s", i, kind, names)
	w.saw(Path(kind))
	w.assess()
	return func() {
		w.tracef("fault %d ends", i)
		w.rec.Faults[i].To = w.now
		for _, h := range hosts {
			h.faults, h.relieved = h.faults-1, w.now
		}
		if f.Control {
			w.controlFaults, w.regrouped = w.controlFaults-1, w.now.Add(regrouping)
			w.controlEvents++
			w.checkReturn()
		}
	}
}

// lasting ends a fault after a time.
func (w *world) lasting(d time.Duration, undo ...func()) {
	w.after(d, func() {
		for _, u := range undo {
			u()
		}
	})
}

func (w *world) controllerNodes(except *controller) (nodes []*node) {
	for _, c := range w.controllers {
		if c != except {
			nodes = append(nodes, c.node)
		}
	}
	return nodes
}

func (w *world) machineNodes() (nodes []*node) {
	for _, m := range w.machines {
		nodes = append(nodes, m.node)
	}
	return nodes
}

func (w *world) hostByID(h id.Host) *host {
	return w.hosts[slices.IndexFunc(w.hosts, func(other *host) bool { return other.id == h })]
}

// strike draws one fault.
func (w *world) strike(near *host) {
	if w.healing {
		return
	}
	if w.chance(w.controlShare) {
		w.strikeControl()
		return
	}
	pick(w.schedule, w.hostMenu...)(w, near)
	if w.controlShare > 0 && w.chance(0.2) { // two faults coincide
		w.after(w.between(0, 2*time.Second), w.strikeControl)
	}
}

// strikeControl favours the leader.
func (w *world) strikeControl() {
	if w.healing {
		return
	}
	c := pick(w.schedule, w.controllers...)
	if i := slices.IndexFunc(w.controllers, (*controller).leads); i >= 0 && w.chance(0.4) {
		c = w.controllers[i]
	}
	pick(w.schedule, w.controlMenu...)(w, c)
}

// react counts what a command did, and often strikes within the moments after it,
// which faults drawn at random times would almost never hit.
func (w *world) react(o *rollout.Outcome, newPanel bool) {
	for path, happened := range map[Path]bool{Fenced: len(o.Fenced) > 0, LeaseLost: len(o.Lost) > 0, LeaseReturned: len(o.Returned) > 0, PanelChanged: newPanel} {
		if happened {
			w.saw(path)
		}
	}
	if newPanel && slices.ContainsFunc(w.hosts, w.seatedWithoutFences) {
		w.saw(FencesSkipped)
	}
	for _, h := range w.hosts {
		known := w.truth.Ledger().Host(h.id)
		if known != nil && known.Cloned {
			w.saw(CloneRefused)
		}
		if known != nil && known.Live() == nil && len(known.Sessions) > 0 && h.faults > 0 {
			tenants := known.Tenants()
			if slices.ContainsFunc(o.Enforced, func(m rollout.Mark) bool { return slices.Contains(tenants, m.Tenant) }) {
				w.saw(ConfirmedBeforeLoss)
			}
		}
	}
	for _, fenced := range o.Fenced {
		if !w.hostByID(fenced).shaken() {
			w.saw(HealthyFenced)
		}
	}
	concerned := slices.Concat(o.Fenced, o.Joined, o.Lost, o.Returned)
	if w.healing || len(concerned) == 0 && !newPanel || w.ambushes == 0 || !w.chance(0.5) {
		return
	}
	w.ambushes--
	ledger := w.truth.Ledger()
	var seated []*host
	for _, seat := range pick(w.schedule, ledger.Panel(), ledger.PreviousPanel()).Seats {
		seated = append(seated, w.hostByID(seat.Host))
	}
	delay := pick(w.schedule, 0, w.spread(100*time.Microsecond, 2*time.Second))
	w.after(delay, func() {
		switch witnesses := some(w.schedule, 1+w.rng.IntN(rollout.PanelSize), seated); {
		case len(witnesses) > 0 && w.chance(0.5):
			w.cutOff(record.Partition, w.length(), w.controllerNodes(nil), witnesses...)
			if w.chance(0.3) {
				for _, h := range witnesses {
					h.stopAgent()()
				}
			}
		case len(witnesses) > 0 && w.chance(0.4):
			for _, h := range witnesses {
				w.strike(h)
			}
		case len(concerned) > 0:
			w.strike(w.hostByID(pick(w.schedule, concerned...)))
		}
	})
}
