package policy

import (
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
	}[v]
}

// Judge admits a flow only if every version of the window allows it.
// It trusts the caller that an end with no VM lies outside the pools.
func (t *Table) Judge(f Flow) Verdict {
	from, to := t.newest(f.From.Addr), t.newest(f.To.Addr)
	fromVM, _ := t.steady(from)
	toVM, _ := t.steady(to)
	if fromVM != f.From.VM || toVM != f.To.VM || fromVM|toVM == 0 {
		return Unbound
	}
	// Memberships are constant within each stretch, so there only the rules' lives matter.
	var fromBuf, toBuf [packedGroups]id.Group
	verdict := Allow
	for until := id.Forever; until != 0; {
		since := max(from.since(), to.since())
		stretch := Span{max(since, t.floor), until}
		fromGroups, toGroups := t.unpack(0, &from.vm, &fromBuf).Groups, t.unpack(0, &to.vm, &toBuf).Groups
		switch {
		case stretch.From >= stretch.To:
		case fromVM != 0 && !t.covers(stretch, fromGroups, Egress, &f, f.To.Addr, toGroups):
			return NoEgressRule
		case toVM != 0 && !t.covers(stretch, toGroups, Ingress, &f, f.From.Addr, fromGroups):
			verdict = NoIngressRule
		}
		if until = since; from.since() == since {
			t.older(&from)
		} else {
			t.older(&to)
		}
	}
	return verdict
}

// covers reports whether, at every version of the stretch, some rule of the groups matches the flow.
func (t *Table) covers(stretch Span, groups []id.Group, d Direction, f *Flow, peer Addr, peerGroups []id.Group) bool {
	matches := func(p *packedRule) bool {
		r := p.unpack()
		return r.Matches(d, f.Proto, f.Port, peer, peerGroups)
	}
	changing := false
	for _, name := range groups {
		g := t.groups.Get(name)
		for i := 0; i < len(g.rules) && g.rules[i].lo <= f.Port; i++ {
			if matches(&g.rules[i]) {
				return true
			}
		}
		changing = changing || g.changing
	}
	// Changes come newest first, so the stretch is covered from its end.
	reached := stretch.To
	for advanced := changing; advanced; {
		advanced = false
		for _, name := range groups {
			g := t.groups.Get(name)
			for c := range t.changes(&g) {
				if c.life.Has(reached-1) && matches(&c.rule) {
					reached, advanced = c.life.From, true
				}
				if reached <= stretch.From {
					return true
				}
			}
		}
	}
	return false
}
