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

// binding is an address's entry in either form, read without allocating.
type binding struct {
	steady steadyVM
	varied []VMSpan
}

// find reads the entry of an address that has one VM on one host over the whole window.
// Any other address gives a zero VM.
func (t *Table) find(a Addr, b *binding) (id.VM, id.Host) {
	var ok bool
	if b.steady, ok = t.steady.lookup(a); ok {
		return b.steady.vm(a).ID, b.steady.host
	}
	b.varied = t.varied.get(a)
	next := t.floor
	for i := range b.varied {
		s := &b.varied[i]
		if s.From > next || s.ID != b.varied[0].ID || s.Host != b.varied[0].Host {
			break
		}
		if next = s.To; next == id.Forever {
			return s.ID, s.Host
		}
	}
	return 0, 0
}

// groupsAt returns the groups at version v, and the version at which they next change.
// Successive calls must not go back in versions.
func (b *binding) groupsAt(v id.Version) ([]id.Group, id.Version) {
	for ; len(b.varied) > 0; b.varied = b.varied[1:] {
		if s := &b.varied[0]; s.Has(v) {
			return s.Groups, s.To
		}
	}
	return b.steady.groups[:b.steady.count], id.Forever
}

// Lookup returns the VM that has the address, and its host, if both are the same
// over the whole window. Otherwise the address can take part in no flow, and both are zero.
func (t *Table) Lookup(a Addr) (id.VM, id.Host) {
	var b binding
	return t.find(a, &b)
}

// Judge admits a flow only if every version of the window allows it.
// It trusts the caller that an end with no VM lies outside the pools.
func (t *Table) Judge(f Flow) Verdict {
	var from, to binding
	fromVM, _ := t.find(f.From.Addr, &from)
	toVM, _ := t.find(f.To.Addr, &to)
	if fromVM != f.From.VM || toVM != f.To.VM || fromVM|toVM == 0 {
		return Unbound
	}
	// Memberships are constant within each stretch, so there only the rules' lives matter.
	for v := t.floor; v != id.Forever; {
		fromGroups, fromUntil := from.groupsAt(v)
		toGroups, toUntil := to.groupsAt(v)
		stretch := Span{v, min(fromUntil, toUntil)}
		if fromVM != 0 && !t.covers(stretch, fromGroups, Egress, &f, f.To.Addr, toGroups) {
			return NoEgressRule
		}
		if toVM != 0 && !t.covers(stretch, toGroups, Ingress, &f, f.From.Addr, fromGroups) {
			return NoIngressRule
		}
		v = stretch.To
	}
	return Allow
}

// covers reports whether, at every version of the stretch, some rule of the groups matches the flow.
func (t *Table) covers(stretch Span, groups []id.Group, d Direction, f *Flow, peer Addr, peerGroups []id.Group) bool {
	reached := stretch.From
	for advanced := true; advanced; {
		advanced = false
		for _, g := range groups {
			rules := t.rules.get(g)
			for i := range rules {
				r := &rules[i]
				if r.Has(reached) && r.Matches(d, f.Proto, f.Port, peer, peerGroups) {
					if r.To >= stretch.To {
						return true
					}
					reached, advanced = r.To, true
				}
			}
		}
	}
	return false
}
