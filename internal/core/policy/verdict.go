package policy

import (
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// End is one end of a flow. VM is zero for an address outside the pools.
type End struct {
	Addr Addr
	VM   id.VM
}

// Flow goes from an initiator to a responder. Replies belong to their flow.
type Flow struct {
	From, To End
	Proto    Proto
	Port     uint16 // the responder's port, or ICMPPort, or zero
	// Masqueraded says that a VM of this cloud calls To's floating address, and that From is only its host's NAT address.
	Masqueraded bool
	Naming
}

// Verdict is a window's answer for a flow. The zero value denies.
type Verdict uint8

// The verdicts. All but Allow deny.
const (
	UnknownTenant Verdict = iota
	Allow
	Unbound
	Reserved
	NoEgressRule
	NoIngressRule
	NotUnicast
	TunnelPort
	ICMPError
	Closed
	Blocked
	// TooCostly is no answer: the window may allow the flow.
	TooCostly
)

func (v Verdict) String() string {
	return [...]string{
		UnknownTenant: "the host does not hold the tenant",
		Allow:         "allowed",
		Unbound:       "an address is not bound to that VM of the tenant",
		Reserved:      "the address belongs to a host or a controller",
		NoEgressRule:  "no egress rule of the initiator matches",
		NoIngressRule: "no ingress rule of the responder matches",
		NotUnicast:    "multicast, broadcast, link-local and loopback addresses are not carried",
		TunnelPort:    "the tunnel between hosts uses that UDP port, so it is closed at every outside address",
		ICMPError:     "an ICMP error passes with the flow that it quotes, and by no rule",
		Closed:        "the address is in a network that the operator has not opened to VMs",
		Blocked:       "a block denies the flow, whatever the rules say",
		TooCostly:     "the rules and groups have changed too often in the window to be judged in time",
	}[v]
}

// MaxEffort bounds what a window adds to a verdict, in steps of a few nanoseconds. It is over twice the edits that a window takes.
const MaxEffort = 1 << 19

// Judge admits a flow only if every version of the window allows it. Otherwise the newest version that denies it says why.
// It trusts the caller that an end with no VM lies outside the pools and the ranges.
func (t *Table) Judge(f Flow) Verdict {
	v, _ := t.JudgeWithin(f, MaxEffort)
	return v
}

// JudgeWithin is Judge with a limit on its effort, which it also returns.
//
// It goes back from the newest version. A rule that allows the flow there answers for every version since it, and the memberships
// that it needs, began. So a verdict takes a step for each time that one rule hands the flow to another, and none for other changes.
func (t *Table) JudgeWithin(f Flow, limit int) (Verdict, int) { return t.JudgeSince(0, f, limit) }

// JudgeSince is JudgeWithin for a flow that the window's versions before first are known to allow.
func (t *Table) JudgeSince(first id.Version, f Flow, limit int) (Verdict, int) {
	from, to := t.newest(f.From.Addr), t.newest(f.To.Addr)
	// A host asks a resolver itself, so a range does not hide one. But a rule for that address is about the tenant's own VMs.
	shadowed := f.Asked != nil && t.InRange(f.To.Addr)
	if shadowed {
		to = binding{}
	}
	fromVM, _ := t.steady(from)
	toVM, _ := t.steady(to)
	if fromVM != f.From.VM || toVM != f.To.VM || fromVM|toVM == 0 {
		return Unbound, 0
	}
	s := sweep{Table: t, floor: max(t.floor, first), proto: f.Proto, port: f.Port, masqueraded: f.Masqueraded || shadowed, limit: limit}
	if s.blocked(&f) {
		return Blocked, s.effort
	}
	// Each side is allowed from its version on.
	egress, ingress := id.Forever, id.Forever
	var room [MostLists]entryLife
	var listed []entryLife
	if fromVM == 0 {
		from, egress = binding{}, 0
		if !f.Masqueraded {
			listed = t.entriesOf(room[:0], f.From.Addr)
		}
	}
	if toVM == 0 {
		to, ingress = binding{}, 0
		if !shadowed {
			listed = t.entriesOf(room[:0], f.To.Addr)
		}
		s.naming, s.byName = f.Naming, t.domains != nil && (f.Answers != nil || f.Asked != nil)
		s.toService = f.To.Addr == ServiceAddr
	}
	for reached := id.Forever; reached > s.floor; reached = max(egress, ingress) {
		s.rewind(&from, reached)
		s.rewind(&to, reached)
		var stuck bool
		denial := NoEgressRule
		if reached == egress {
			egress = s.extend(reached, Egress, &from, &to, f.To.Addr, listed)
			stuck = egress == reached
		} else {
			ingress = s.extend(reached, Ingress, &to, &from, f.From.Addr, listed)
			stuck, denial = ingress == reached, NoIngressRule
		}
		switch {
		case stuck && s.spent():
			return TooCostly, s.effort
		case stuck:
			return denial, s.effort
		}
	}
	return Allow, s.effort
}

// sweep is one verdict's way back through the window.
type sweep struct {
	*Table
	floor         id.Version // where the way ends
	proto         Proto
	port          uint16
	masqueraded   bool
	naming        Naming
	byName        bool // a domain may match
	toService     bool // only domain.API may
	effort, limit int
	// formsSince is when the forms began with which each side was last extended.
	formsSince [Egress + 1]id.Version
}

func (s *sweep) spent() bool { return s.effort > s.limit }

// rewind steps back to the form that holds just before a version, unless the effort is spent first.
func (s *sweep) rewind(b *binding, before id.Version) {
	for ; b.since() >= before && !s.spent(); s.effort++ {
		s.older(b)
	}
}

// extend returns a version from which own's rules allow the flow, up to reached. It is reached if the version before that denies it.
// listed has the entries that hold an outside peer.
func (s *sweep) extend(reached id.Version, d Direction, own, peer *binding, peerAddr Addr, listed []entryLife) id.Version {
	var ownBuf, peerBuf [packedGroups]id.Group
	var joined id.Version
	peerGroups, atHead := s.unpack(0, &peer.vm, &peerBuf).Groups, reached == id.Forever
	var outside outsideForm
	if len(listed) > 0 {
		outside.read(listed, reached)
		peerGroups, s.effort = outside.groups[:outside.len], s.effort+len(listed)
	}
	// A rule that still lives has given all that it can, until either end has other groups.
	newForms := atHead || reached <= s.formsSince[d]
	s.formsSince[d] = max(own.since(), peer.since(), outside.since)
	try := func(p *packedRule, from id.Version) {
		if r := p.unpack(); s.toService {
			if s.allowsService(&r) {
				reached = min(reached, max(from, joined))
			}
		} else if r.Matches(d, s.proto, s.port, peerAddr, peerGroups) && (!s.masqueraded || r.AdmitsAnyone()) {
			if r.Peer != 0 && outside.len > 0 {
				from = max(from, outside.joined[slices.Index(peerGroups, r.Peer)])
			} else if r.Peer != 0 {
				from = max(from, peer.joined(slices.Index(peerGroups, r.Peer)))
			}
			reached = min(reached, max(from, joined))
		} else if s.byName && s.named(&r, peerAddr) {
			reached = min(reached, max(from, joined))
		}
	}
	lastPort := s.port
	if s.naming.Asked != nil {
		lastPort = math.MaxUint16
	}
	for i, name := range s.unpack(0, &own.vm, &ownBuf).Groups {
		if s.spent() || reached <= s.floor {
			break
		}
		g := s.groups.Get(name)
		s.effort++
		joined = max(own.joined(i), s.floor)
		if read := 0; newForms {
			for ; read < len(g.rules) && g.rules[read].lo <= lastPort && reached > joined; read++ {
				try(&g.rules[read], 0)
			}
			for c := range s.living(&g) {
				read++
				if reached <= joined {
					break
				}
				try(&c.rule, c.life.From)
			}
			if !atHead { // One reading of the newest rules is what a verdict costs with no window.
				s.effort += read
			}
		}
		// Lives that have ended come latest first, so each can carry on from the one before.
		for c := s.lastChange(&g); c != nil && c.version >= reached && reached > joined && !s.spent(); s.effort++ {
			if c.earliest >= reached {
				c = s.ruleChanges.at(c.leap)
				continue
			}
			if c.life.To == c.version {
				try(&c.rule, c.life.From)
			}
			c = s.ruleChanges.at(c.previous)
		}
	}
	return reached
}
