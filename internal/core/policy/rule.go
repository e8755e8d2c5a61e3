// Package policy says what tenants' rules mean: facts, the window of versions
// that a host enforces, and the verdict on a flow. It does no I/O and reads no clock.
//
// A host admits a flow only if every version from the tenant's floor to the
// host's head allows it. A revocation therefore bites as soon as it arrives, a
// grant stays shut until the floor reaches it, and a flow that old and new rules
// both allow never stops.
package policy

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Direction says which end of a flow a rule belongs to.
type Direction uint8

// An ingress rule belongs to a flow's responder, an egress rule to its initiator.
const (
	Ingress Direction = iota + 1
	Egress
)

// Proto is an IP protocol number.
type Proto uint8

// The protocols with ports or types, and the wildcard, which takes a number that IANA reserves.
const (
	ICMP     Proto = 1
	TCP      Proto = 6
	UDP      Proto = 17
	AnyProto Proto = 255
)

// ICMPPort is what stands for a port in ICMP rules and flows.
func ICMPPort(typ, code uint8) uint16 { return uint16(typ)<<8 | uint16(code) }

// IsICMPError reports whether the type is destination unreachable, time exceeded or parameter problem.
func IsICMPError(typ uint8) bool { return typ == 3 || typ == 11 || typ == 12 }

// Rule allows flows. Equal rules are the same rule.
type Rule struct {
	Direction Direction `cbor:"1,keyasint"`
	Proto     Proto     `cbor:"2,keyasint"`
	// Lo <= Hi bound the responder's port, or ICMPPort. They are 0 and 65535 for other protocols.
	Lo uint16 `cbor:"3,keyasint,omitempty"`
	Hi uint16 `cbor:"4,keyasint"`
	// The other end is a member of Peer, which may be an address list or a domain, or, if that is zero, an address in CIDR.
	Peer id.Group `cbor:"5,keyasint,omitempty"`
	CIDR Prefix   `cbor:"6,keyasint,omitzero"`
}

// Compare puts ingress before egress, and then orders rules as a person would list them.
func (r Rule) Compare(s Rule) int {
	service := func(r Rule) uint64 {
		return uint64(r.Direction)<<40 | uint64(r.Proto)<<32 | uint64(r.Lo)<<16 | uint64(r.Hi)
	}
	if c := cmp.Compare(service(r), service(s)); c != 0 {
		return c
	}
	return cmp.Or(cmp.Compare(r.Peer, s.Peer), cmp.Compare(r.CIDR.Addr, s.CIDR.Addr), cmp.Compare(r.CIDR.Bits, s.CIDR.Bits))
}

// Matches reports whether the rule covers a flow whose other end has this address and these groups.
func (r *Rule) Matches(d Direction, proto Proto, port uint16, peer Addr, peerGroups []id.Group) bool {
	if r.Direction != d || (r.Proto != proto && r.Proto != AnyProto) || port < r.Lo || port > r.Hi {
		return false
	}
	if r.Peer != 0 {
		return slices.Contains(peerGroups, r.Peer)
	}
	return r.CIDR.Contains(peer)
}

// VM is all that policy knows of a VM: its binding, its placement and its memberships.
type VM struct {
	ID   id.VM
	Addr Addr
	Host id.Host
	// Second, unless zero, is the other host of a VM that is moving. Its guest runs on one of the two, and only they know which.
	Second id.Host
	Groups []id.Group // at most MaxGroups, and never modified
	// Floating, unless zero, stands for Addr towards the outside. Only its hosts need to know it.
	Floating Addr
}

// MaxGroups is the most groups that the encoding can give one VM.
const MaxGroups = 255

// Span is the life of a fact: the versions v with From <= v < To.
// A fact that has not ended has To == id.Forever.
type Span struct{ From, To id.Version }

// Has reports whether the fact lives at the version.
func (s Span) Has(v id.Version) bool { return s.From <= v && v < s.To }

// RuleSpan is a rule and one of its lives.
type RuleSpan struct {
	Rule
	Span
}

// VMSpan is a VM as it was over some versions.
type VMSpan struct {
	VM
	Span
}
