package sim

import (
	"io"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// natBlock holds the hosts' NAT addresses. It is an open network that tenants' rules name, so a host that took one for a stranger's would admit it.
var natBlock = policy.Prefix{Addr: 198<<24 | 18<<16, Bits: 16}

// The paths that runs with public calls must take.
const (
	MasqueradedCall Path = "a masqueraded VM called a floating address"
	FloatingCall    Path = "one floating address called another, or itself"
)

// RunPublic is Run with hosts that masquerade, and a router that sends VMs' calls to floating addresses back in.
func RunPublic(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	w.voters, w.fleet, w.natAddrs = pick(w.schedule, 1, 3), 2+w.rng.IntN(6), 1
	w.natLeft = map[policy.Addr]record.Time{}
	return w.play(func() {
		for _, t := range w.tenants {
			var d draft
			for _, g := range t.groups {
				d.addRule(g, policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535, CIDR: floatingPool})
				d.addRule(g, policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Hi: 65535, CIDR: natBlock})
			}
			w.send(t, d)
			if vms := w.vmsOf(t.id); len(vms) > 0 {
				w.send(t, draft{edits: []change.Edit{{Take: &change.Take{VM: &model.VMRef{ID: vms[0].ID}}}}})
			}
		}
		w.every(func() time.Duration { return w.between(time.Second, 15*time.Second) }, func() bool {
			if !w.healing {
				w.renumberBehindABack()
			}
			return !w.healing
		})
		w.storm()
	})
}

// newNAT gives each life of a filter another address, unless two machines may be holding its host's lease.
func (m *machine) newNAT() *nat.Table {
	w := m.w
	if w.natAddrs == 0 {
		return nil
	}
	w.natLeft[m.natAddr] = w.now
	if m.host.cloned {
		m.natAddr = m.host.natAddr
	} else {
		m.natAddr, w.natAddrs = natBlock.Addr+w.natAddrs, w.natAddrs+1
	}
	return &nat.Table{Config: nat.Config{Addr: m.natAddr}, MTU: policy.DefaultMTU, Rand: m.fork()}
}

func (w *world) hasNAT(a record.Addr) bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.natAddr == policy.Addr(a) })
}

func (w *world) mayComeFromNAT(a record.Addr) bool {
	left, was := w.natLeft[policy.Addr(a)]
	return w.hasNAT(a) || was && w.now.Sub(left) < timing.PacketLife
}

// turnBack makes the second flight of a packet that has left for a floating address.
func (w *world) turnBack(first probe, b []byte) {
	left, _ := packet.ParseProbe(b) // It has just been given its fate.
	to := w.truth.Holder(left.Dst)
	if to == nil || w.pool.Contains(left.Src) {
		return
	}
	second := probe{tenant: to.Tenant, Send: first.Send}
	second.From, second.Src, second.Masqueraded = 0, record.Addr(left.Src), natBlock.Contains(left.Src)
	second.To, second.Dst, second.Floating = record.VM(to.ID), record.Addr(to.Addr), first.Dst
	if second.Masqueraded {
		second.SrcPort = left.SrcPort | left.EchoID
	}
	trip := w.net.latency
	if w.chance(0.1) && !w.healing {
		trip = w.between(trip, timing.PacketLife)
	}
	for _, h := range w.hosts {
		if h.id == to.Host {
			second.at = h.machine
			w.after(trip, func() { w.emit(second) })
		}
	}
}

func (w *world) notePublicCall(p probe) {
	switch {
	case p.From != 0:
	case p.Masqueraded:
		w.saw(MasqueradedCall)
	case floatingPool.Contains(policy.Addr(p.Src)):
		w.saw(FloatingCall)
	}
}

// renumberBehindABack gives a host a new NAT address while one that has a floating address cannot hear of it.
func (w *world) renumberBehindABack() {
	if v := w.truth.Holder(w.drawFloating()); v != nil && v.Host != 0 {
		w.cut(w.hostByID(v.Host))
		w.flushFilter(pick(w.schedule, w.hosts...))
	}
}

// cannotMasquerade reports whether a drop is one that the promises leave to masquerading.
func (m *machine) cannotMasquerade(d userspace.Drop) bool {
	p, _ := packet.ParseProbe(d.Packet) // Any other packet has no fate.
	return d.Reason == packet.NeedsFloating && p.Proto == packet.ICMP && p.Type == packet.EchoReply ||
		d.Reason == packet.NoRoute && floatingPool.Contains(p.Dst) && m.knownNAT != m.natAddr ||
		d.Reason == packet.Reserved && (m.keepsClosed(p.Src) || m.keepsClosed(p.Dst))
}

// keepsClosed holds for a given-up address until the filter hears of its release.
// It goes by the log, since a machine that another has replaced may still use its address.
func (m *machine) keepsClosed(a policy.Addr) bool {
	return natBlock.Contains(a) && !m.w.truth.IsNAT(a) && slices.Contains(m.closedNATs, a)
}

func (w *world) formerNATsAreOpen() bool {
	return !slices.ContainsFunc(w.hosts, func(h *host) bool { return len(h.closedNATs) > 0 })
}

func (w *world) natIsKnown() bool {
	return !slices.ContainsFunc(w.hosts, func(h *host) bool { return h.knownNAT != h.natAddr })
}
