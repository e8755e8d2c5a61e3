package workload

import (
	"math/rand/v2"
	"slices"
)

// Step is a packet's place in its flow.
type Step uint8

// A flow's packets, in order. The last two then alternate.
const (
	Open    Step = iota // the initiator's first packet: for TCP, SYN
	Accept              // the responder's first: SYN-ACK
	Forward             // a later one from the initiator
	Back                // a later one from the responder
)

// Probe is a packet for a VM to send. To is the VM that it is meant for, whose
// address another may hold by now.
type Probe struct {
	From, To         VMIx
	Proto            uint8
	FromPort, ToPort uint16
	Step             Step
}

// Source ports. Those of long flows are apart so that no lone probe joins one.
const (
	firstLonePort, lastLonePort = 20000, 49999
	firstLongPort, lastLongPort = 50000, 64999
)

// longFlowPace is how many packets a second one long flow sends.
const longFlowPace = 8

// Prober chooses probes. It must be told of every change and host fault.
type Prober struct {
	*World
	rng *rand.Rand

	flying    []*Change
	fresh     []flow       // of confirmed changes, not probed since; newest last
	confirmed recent[flow] // of the last changes
	stale     recent[flow] // of the last changes, with an end on a faulty host
	edited    recent[GroupIx]
	timed     recent[flow] // of the last rules and blocks that expire

	left   map[uint32][]Probe // by address: what its last owner sent and took
	reused recent[Probe]

	faulty   []bool // by host
	exposed  map[TenantIx][]VMIx
	onFaulty []VMIx

	long     []longFlow
	nextLong int
}

type longFlow struct {
	flow
	fromPort   uint16
	sent, life int
}

// NewProber returns the prober of w's workload, once every VM has its address.
func NewProber(w *World) *Prober {
	return &Prober{
		World: w, rng: w.Spec.Rand(probeStream),
		confirmed: recent[flow]{limit: 256}, stale: recent[flow]{limit: 1024}, timed: recent[flow]{limit: 1 << 14},
		edited: recent[GroupIx]{limit: 1024}, reused: recent[Probe]{limit: 512},
		left:   map[uint32][]Probe{},
		faulty: make([]bool, w.Spec.Fleet.Hosts),
		long:   make([]longFlow, 1+int(w.Spec.ProbesPerS*w.Spec.LongFlowShare/longFlowPace)),
	}
}

// Sent tells the prober of a change that has just been drawn.
func (p *Prober) Sent(c *Change) {
	c.flows, c.flying = p.aim(c), len(p.flying)
	p.flying = append(p.flying, c)
	switch c.Kind {
	case VMDelete:
		for _, e := range c.Edits {
			if p.inReach(e.VM) {
				p.rememberTraffic(e.VM)
			}
		}
	case VMCreate:
	default:
		p.edited.put(c.Edits[0].Group)
	}
}

// Answered tells the prober that a change is no longer in flight. Call it
// after the generator's Commit or Abort.
func (p *Prober) Answered(c *Change, confirmed bool) {
	last := p.flying[len(p.flying)-1]
	p.flying[c.flying], last.flying = last, c.flying
	p.flying = p.flying[:len(p.flying)-1]
	if !confirmed {
		return
	}
	if c.Kind == VMCreate {
		c.flows = p.aim(c)
		for _, e := range c.Edits {
			p.inheritTraffic(e.VM)
		}
	}
	if len(p.fresh) > 4096 {
		p.fresh = slices.Delete(p.fresh, 0, 2048)
	}
	for _, f := range c.flows {
		p.fresh = append(p.fresh, f)
		p.confirmed.put(f)
		if c.Edits[0].TTL != 0 {
			p.timed.put(f)
		}
		if p.isExposed(f.from) || p.isExposed(f.to) {
			p.stale.put(f)
		}
	}
}

// rememberTraffic notes packets that pass to and from a VM about to be deleted.
func (p *Prober) rememberTraffic(v VMIx) {
	var traffic []Probe
	for range 3 {
		if f, ok := p.ofVM(v); ok {
			traffic = append(traffic, p.lone(f))
		}
	}
	for _, l := range p.long {
		if l.sent > 0 && (l.from == v || l.to == v) {
			traffic = append(traffic, l.packet(Forward), l.packet(Back))
		}
	}
	p.left[p.VMs[v].Addr] = traffic
	for _, probe := range traffic {
		p.reused.put(probe)
	}
}

// inheritTraffic has the new owner of an address try its last owner's flows,
// while that one's peers carry on with them.
func (p *Prober) inheritTraffic(v VMIx) {
	addr := p.VMs[v].Addr
	for _, probe := range p.left[addr] {
		p.reused.put(probe)
		if p.VMs[probe.From].Addr != addr {
			probe = Probe{To: probe.From, Proto: probe.Proto, FromPort: probe.ToPort, ToPort: probe.FromPort, Step: probe.Step ^ 1}
		}
		probe.From = v
		p.reused.put(probe)
	}
	delete(p.left, addr)
}

// SetFaulty tells the prober which hosts are under a fault now.
func (p *Prober) SetFaulty(hosts []HostIx) {
	clear(p.faulty)
	for _, h := range hosts {
		p.faulty[h] = true
	}
	p.exposed, p.onFaulty = map[TenantIx][]VMIx{}, nil
	for i := range p.VMs {
		if v, vm := VMIx(i), &p.VMs[i]; vm.slot != None && p.isExposed(v) && p.inReach(v) {
			p.exposed[vm.Tenant] = append(p.exposed[vm.Tenant], v)
			p.onFaulty = append(p.onFaulty, v)
		}
	}
}

func (p *Prober) isExposed(v VMIx) bool { return p.VMs[v].Host != None && p.faulty[p.VMs[v].Host] }

// Next draws a probe. One drawn for a VM's own address or for a stub host, which would never
// reach a filter, has From equal to To and is not to be sent.
func (p *Prober) Next() Probe {
	probe := p.draw()
	if p.VMs[probe.From].Addr == p.VMs[probe.To].Addr || !p.seesBothEnds(probe) {
		probe.To = probe.From
	}
	return probe
}

func (p *Prober) draw() Probe {
	targeted := p.rng.Float64() < p.Spec.ProbeTargetedShare
	if p.rng.Float64() < p.Spec.LongFlowShare {
		return p.nextOfLongFlow(targeted)
	}
	if targeted {
		if probe, ok := p.targeted(); ok {
			return probe
		}
	}
	switch p.rng.IntN(4) {
	case 0:
		return p.lone(p.stray())
	case 1:
		return p.lone(p.acrossWall())
	default:
		return p.lone(p.allowed())
	}
}

func (p *Prober) targeted() (Probe, bool) {
	var f flow
	var ok bool
	switch n := p.rng.IntN(20); {
	case n < 2:
		return p.reused.draw(p.rng)
	case n >= 17 && p.Spec.HasExpiry():
		f, ok = p.timed.draw(p.rng)
	case n < 4 && len(p.onFaulty) > 0:
		f, ok = p.ofVM(pick(p.rng, p.onFaulty))
	case n < 7 && len(p.onFaulty) > 0:
		f, ok = p.stale.draw(p.rng)
	case n < 12 && len(p.flying) > 0:
		if flows := pick(p.rng, p.flying).flows; len(flows) > 0 {
			f, ok = pick(p.rng, flows), true
		}
	case len(p.fresh) > 0:
		// A confirmation that came too early shows only for the next few milliseconds.
		f, ok = p.fresh[len(p.fresh)-1], true
		p.fresh = p.fresh[:len(p.fresh)-1]
	}
	if !ok {
		f, ok = p.confirmed.draw(p.rng)
	}
	return p.lone(f), ok
}

func (p *Prober) lone(f flow) Probe {
	return Probe{From: f.from, To: f.to, Proto: f.proto, FromPort: p.port(firstLonePort, lastLonePort), ToPort: f.port}
}

// nextOfLongFlow takes the flows in turn, so that one packet has long arrived
// before its answer leaves. A targeted flow runs through a busy group, whose
// next edits are the likeliest to cut it or swap its rule.
func (p *Prober) nextOfLongFlow(targeted bool) Probe {
	l := &p.long[p.nextLong]
	p.nextLong = (p.nextLong + 1) % len(p.long)
	if l.sent == l.life {
		*l = longFlow{flow: p.allowed(), fromPort: p.port(firstLongPort, lastLongPort), life: longFlowPace * (2 + p.rng.IntN(12))}
		if g, ok := p.edited.draw(p.rng); ok && targeted {
			if f, ok := p.inGroup(g, None); ok && p.allows(f) {
				l.flow = f
			}
		}
	}
	step := Step(l.sent % 2)
	if l.sent >= 2 {
		step += Forward
	}
	l.sent++
	return l.packet(step)
}

func (l *longFlow) packet(step Step) Probe {
	if step == Open || step == Forward {
		return Probe{From: l.from, To: l.to, Proto: l.proto, FromPort: l.fromPort, ToPort: l.port, Step: step}
	}
	return Probe{From: l.to, To: l.from, Proto: l.proto, FromPort: l.port, ToPort: l.fromPort, Step: step}
}
