package check

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// This file says which flow a packet belongs to, from the packets alone:
//
//   - A TCP segment belongs to a connection whose SYN was delivered, whose responder has
//     answered it, and whose responder has sent no SYN of its own since.
//   - A datagram opens its sender's flow, unless it answers one that its receiver opened and still may.
//   - A flow with the outside belongs to the floating address, or none, that it was opened under.
//
// Packets overlap and hosts fail, so the record cannot always tell. A delivery needs a flow
// that may exist, and a drop is wrong if the flow surely does.

// remembered is how long a host surely keeps the record of a datagram, or of a SYN that has no answer.
const remembered = time.Minute

// connect links the flights that share two addresses and ports, in the order given.
func connect(flights []flight) {
	type socket struct {
		addr record.Addr
		port uint16
	}
	type key struct {
		low, high socket
		proto     record.Proto
	}
	last := map[key]*flight{}
	for i := range flights {
		f := &flights[i]
		k := key{socket{f.Src, f.SrcPort}, socket{f.Dst, f.DstPort}, f.Proto}
		if f.Src > f.Dst || f.Src == f.Dst && f.SrcPort > f.DstPort {
			k.low, k.high = k.high, k.low
		}
		f.first, f.previous = f, last[k]
		if f.previous != nil {
			f.first, f.previous.next = f.previous.first, f
		}
		last[k] = f
	}
}

// any looks at each flight on the same ports that had begun by this one's end.
func (f *flight) any(holds func(*flight) bool) bool {
	for g := f.first; g != nil; g = g.next {
		if g.start <= f.end && holds(g) {
			return true
		}
	}
	return false
}

// latest finds the last flight on the same ports that ended before this one began.
func (f *flight) latest(holds func(*flight) bool) *flight {
	for g := f.previous; g != nil; g = g.previous {
		if g.end < f.start && holds(g) {
			return g
		}
	}
	return nil
}

func (f *flight) isSYN() bool { return f.Proto == record.TCP && f.Role == record.Opens }

// canAnswer is false for a SYN and an echo request.
func (f *flight) canAnswer() bool { return f.Role != record.Opens || f.Proto == record.UDP }

func (f *flight) isFrom(e end) bool { return f.From == e.vm && f.Src == e.addr }

// mayHaveGone reports whether the packet may have got from one end to the other. The ends go by
// the VMs' identities, so the new owner of an address has none of the old one's flows.
func (f *flight) mayHaveGone(from, to end) bool {
	return f.isFrom(from) && (f.fate == nil || f.delivered() && f.fate.VM == to.vm)
}

func (f *flight) went(from, to end) bool { return f.delivered() && f.mayHaveGone(from, to) }

// mayShareAddress is false if the packet surely used another floating address than the call. A VM's gets one only as it leaves.
func (f *flight) mayShareAddress(call *flight) bool {
	return f.Floating == call.Floating || f.From != 0 && !f.delivered() || call.From != 0 && !call.delivered()
}

// mayBelong reports whether the packet may be one of this flow's.
func (w *firewall) mayBelong(f *flight, to *flow) bool {
	initiator, responder := to.initiator, to.responder
	switch own := f.isFrom(initiator); {
	case own && (f.Proto != record.TCP || f.isSYN()):
		return true
	case !f.canAnswer():
		return false
	case f.Proto != record.TCP:
		return f.any(func(g *flight) bool {
			return g.mayHaveGone(initiator, responder) && g.opened != no && f.mayShareAddress(g)
		})
	}
	return f.any(func(g *flight) bool { return g.Role == record.Accepts && g.isFrom(responder) }) &&
		f.any(func(call *flight) bool {
			return call.isSYN() && call.mayHaveGone(initiator, responder) && f.mayShareAddress(call) && !w.surelyEnded(call, f, responder)
		})
}

// surelyEnded reports whether the responder's own SYN left between the call's delivery and the packet.
func (w *firewall) surelyEnded(call, f *flight, responder end) bool {
	if !call.delivered() {
		return false
	}
	syn := f.latest(func(g *flight) bool {
		return g.isSYN() && g.isFrom(responder) && g.fate != nil && !g.ended(record.DroppedAtSource) && w.metRecord(g, call)
	})
	return syn != nil && call.end < syn.start && w.keeps(call, f)
}

// metRecord reports whether a packet surely passed the host that then had the record of a delivered call.
// A VM that has moved cold may run on at its old host for a while, and a packet that one host relays to another may be lost on its way.
func (w *firewall) metRecord(f, call *flight) bool {
	host, keeper := call.fate.Host, call.keeper().vm
	if last := w.lastHandover(keeper, call.start, f.end); last != nil {
		if last.At >= f.start {
			return f.From == 0 && f.delivered()
		}
		host = last.To
	}
	return f.Host == host || f.From == 0 && f.fate.Host == host && !f.ended(record.Lost)
}

// keeper is the end of a delivered call whose host keeps its record.
func (f *flight) keeper() end {
	if receiver := f.receiver(); receiver.vm != 0 {
		return receiver
	}
	return f.sender()
}

// surelyBelongs reports whether the packet is one of this flow's, so long as the flow is allowed.
func (w *firewall) surelyBelongs(f *flight, to *flow) bool {
	initiator, responder := to.initiator, to.responder
	switch own := f.isFrom(initiator); {
	case own && (f.Proto != record.TCP || f.isSYN()):
		return true
	case !f.canAnswer():
		return false
	case f.Proto != record.TCP:
		call := f.latest(func(g *flight) bool { return g.went(initiator, responder) && g.opened == yes })
		return call != nil && f.end.Sub(call.start) <= remembered && w.keeps(call, f)
	}
	accept := f
	if f.Role != record.Accepts || f.isFrom(initiator) {
		accept = f.latest(func(g *flight) bool { return g.Role == record.Accepts && g.went(responder, initiator) })
	}
	if accept == nil {
		return false
	}
	call := accept.latest(func(g *flight) bool { return g.isSYN() && g.went(initiator, responder) })
	return call != nil && accept.end.Sub(call.start) <= remembered && w.keeps(call, f) &&
		!f.any(func(g *flight) bool { return g.isSYN() && g.isFrom(responder) && g.end >= call.start })
}

// keeps reports whether the VM whose host recorded a delivered call stayed there, on a sound host, until the packet's end.
func (w *firewall) keeps(call, f *flight) bool {
	keeper := call.keeper()
	if call.fate.VM == 0 && call.Floating == 0 && w.lastHandover(keeper.vm, call.start, f.end) != nil {
		return false // A handover ends a masqueraded flow.
	}
	for _, host := range w.hostsOf(keeper, call, f) {
		if w.hosts.unhealthy.touch(host, call.start, f.end) || w.hosts.wild.touch(host, call.start, f.end) {
			return false
		}
		if slices.ContainsFunc(w.rec.Stops, func(s record.Stop) bool {
			return s.VM == keeper.vm && s.Host == host && call.start <= s.At && s.At <= f.end
		}) {
			return false
		}
	}
	if (call.From == 0 || call.fate.VM == 0) && f.any(func(g *flight) bool { return g.end >= call.start && !g.mayShareAddress(call) }) {
		return false // the same ports have one record, whichever address they use
	}
	v := w.view(f, false)
	for k := min(w.settledAt(call.start), w.oldest(call.start)); k <= w.newest(f.end); {
		_, stayed, next := v.resolve(keeper, k)
		if !stayed {
			return false
		}
		keeper.host = v.followed(keeper, k)
		k = next
	}
	return true
}

type certainty uint8

const (
	maybe certainty = iota
	yes
	no
)

// opened says whether a datagram made a record: it did if it arrived, and not as a reply.
func (w *firewall) opened(f *flight) certainty {
	own, answered := f.opening(f.receiver()), f.answering(f.receiver())
	switch {
	case f.Proto == record.ICMP && f.Role != record.Opens:
		return no
	case !f.delivered():
		return maybe
	case !w.mayAllow(f, &own) || w.mustAllow(f, &answered) && w.surelyBelongs(f, &answered):
		return no
	case w.mayAllow(f, &answered) && w.mayBelong(f, &answered):
		return maybe
	}
	return yes
}
