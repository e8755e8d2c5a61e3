package check

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A host's clock may be a little off, and it rounds an answer's end up.
const answerDrift, answerRounding = 50, 2 * time.Second

// told is a VM and an address that it was given.
type told struct {
	vm   record.VM
	addr record.Addr
}

// answersIn gathers the queries that were answered.
func answersIn(flights []flight) map[told][]*flight {
	answers := map[told][]*flight{}
	for i := range flights {
		if f := &flights[i]; f.Asks != 0 && f.delivered() {
			answers[told{f.From, f.Gives}] = append(answers[told{f.From, f.Gives}], f)
		}
	}
	return answers
}

// byName reports whether an egress rule for a pattern allows a flow, at any version that has the rule.
func (v *view) byName(r *record.Rule, f *flow) bool {
	w, packet := v.firewall, v.packet
	if packet.Asks != 0 && packet.isFrom(f.initiator) && r.PeerGroup.Covers(packet.Asks) {
		return true
	}
	if f.responder.vm != 0 || !covers(r, f) || packet.Asks != 0 || r.PeerGroup.IsWildcard() && isPrivate(f.responder.addr) {
		return false
	}
	earliest, latest := packet.flowBegan(f.initiator)
	return slices.ContainsFunc(w.answers[told{f.initiator.vm, f.responder.addr}], func(a *flight) bool {
		life := time.Duration(a.Seconds) * time.Second
		switch {
		case !r.PeerGroup.Covers(a.Asks):
			return false
		case v.hopeful:
			return a.start <= v.now && (earliest <= a.end.Add(life+life/answerDrift+answerRounding) || w.hosts.wild.touch(a.Host, a.start, v.now))
		}
		return a.end < v.began && latest < a.start.Add(life-life/answerDrift) && a.Host == f.initiator.host && w.keeps(a, packet)
	})
}

// flowBegan bounds when the packet's flow was opened. Each SYN opens it anew, and a datagram's may be as old as any packet on its ports.
func (f *flight) flowBegan(initiator end) (earliest, latest record.Time) {
	if f.isSYN() {
		return f.start, f.end
	}
	earliest, latest = f.start, f.end
	if f.Proto == record.TCP {
		latest = 0
	}
	for g := f.first; g != nil; g = g.next {
		if g.start <= f.end && g.isFrom(initiator) {
			if earliest = min(earliest, g.start); g.isSYN() {
				latest = max(latest, g.end)
			}
		}
	}
	return earliest, latest
}
