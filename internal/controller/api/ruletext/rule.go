// Package ruletext converts between rules as people write them and as policy holds them.
//
// A rule has three forms: a line, "ingress tcp/443 from web"; the API's
// client.Rule; and policy.Rule. Every spelling of one rule compiles to the same
// policy.Rule, and what Describe gives back compiles to it again.
package ruletext

import (
	"fmt"
	"math"
	"net/netip"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Error says which field of a rule is wrong.
type Error struct{ Field, Message string }

func (e *Error) Error() string { return e.Message }

func wrong(field, format string, args ...any) *Error {
	return &Error{Field: field, Message: fmt.Sprintf(format, args...)}
}

// Compile checks a rule. If its peer is a group given by name, an address list or a DNS name, that name is
// returned, as DescribeNamed takes it, for the caller to resolve.
func Compile(in client.Rule) (r policy.Rule, peerName string, err *Error) {
	switch fold.Text(in.Direction) {
	case "ingress":
		r.Direction = policy.Ingress
	case "egress":
		r.Direction = policy.Egress
	default:
		return r, "", wrong("direction", "the direction %.40q is unknown: use ingress or egress", in.Direction)
	}
	if r.Proto, r.Lo, r.Hi, err = compileTraffic(in); err != nil {
		return r, "", err
	}
	switch group := fold.Text(in.PeerGroup); {
	case in.PeerService != "":
		peerName, err = compileService(in, &r)
	case in.PeerDNS != "":
		peerName, err = compileDomain(in, r.Direction)
	case in.PeerList != "" && (group != "" || in.CIDR != ""):
		err = wrong("peer_list", "a rule has one peer: give only one of cidr, peer_group and peer_list")
	case in.PeerList != "":
		if peerName = policy.ListMark + ListName(in.PeerList); peerName == policy.ListMark {
			err = wrong("peer_list", "the address list has no name: write it as in @office")
		}
	case strings.HasPrefix(group, policy.ListMark):
		err = wrong("peer_group", "%.80q is an address list: give its name as peer_list", group)
	case strings.HasPrefix(group, domain.Mark):
		err = wrong("peer_group", "%.80q is a DNS name: give it as peer_dns", group)
	case strings.HasPrefix(group, domain.ServiceMark):
		err = wrong("peer_group", "%.80q is a service: give it as peer_service", group)
	case group != "" && in.CIDR != "":
		err = wrong("cidr", "a rule has one peer: give cidr or peer_group, not both")
	case group != "":
		var isID bool
		if r.Peer, isID = id.ParseGroup(group); !isID {
			r.Peer, peerName = 0, group
		}
	case in.CIDR != "":
		r.CIDR, err = ParseCIDR(in.CIDR)
	default:
		err = wrong("cidr", "the rule has no peer: give peer_group, peer_list, peer_dns, peer_service, or cidr (0.0.0.0/0 means anywhere)")
	}
	return r, peerName, err
}

func compileTraffic(in client.Rule) (proto policy.Proto, lo, hi uint16, err *Error) {
	if proto, err = ParseProtocol(in.Protocol); err != nil {
		return 0, 0, 0, err
	}
	switch {
	case in.Ports != "" && !HasPorts(proto):
		err = wrong("ports", "the protocol %s has no ports: leave them out, or write one rule for tcp and one for udp", protocolName(proto))
	case (in.ICMPType != nil || in.ICMPCode != nil) && proto != policy.ICMP:
		err = wrong("icmp_type", "only icmp has types and codes, and this rule is for %s", protocolName(proto))
	case in.Ports != "":
		lo, hi, err = parsePorts(string(in.Ports))
	case in.ICMPType == nil && in.ICMPCode != nil:
		err = wrong("icmp_code", "an ICMP code has a meaning only within a type: give icmp_type too")
	case in.ICMPType == nil:
		hi = math.MaxUint16
	case !isByte(*in.ICMPType):
		err = wrong("icmp_type", "the ICMP type %d is not from 0 to 255: leave it out to mean all types", *in.ICMPType)
	case in.ICMPCode == nil:
		lo, hi = policy.ICMPPort(uint8(*in.ICMPType), 0), policy.ICMPPort(uint8(*in.ICMPType), math.MaxUint8)
	case !isByte(*in.ICMPCode):
		err = wrong("icmp_code", "the ICMP code %d is not from 0 to 255: leave it out to mean all codes", *in.ICMPCode)
	default:
		lo = policy.ICMPPort(uint8(*in.ICMPType), uint8(*in.ICMPCode))
		hi = lo
	}
	return proto, lo, hi, err
}

func isByte(n int) bool { return 0 <= n && n <= math.MaxUint8 }

// HasPorts reports whether rules for the protocol can name ports.
func HasPorts(p policy.Proto) bool { return p == policy.TCP || p == policy.UDP }

var protocols = map[string]policy.Proto{
	"tcp": policy.TCP, "udp": policy.UDP, "icmp": policy.ICMP, "any": policy.AnyProto, "all": policy.AnyProto,
	"gre": 47, "esp": 50, "ah": 51, "sctp": 132,
}

// ParseProtocol reads a protocol's name or number.
func ParseProtocol(text client.Protocol) (policy.Proto, *Error) {
	name := fold.Text(text)
	if p, ok := protocols[name]; ok {
		return p, nil
	}
	// Elsewhere 0 and 255 often mean "any". Neither is guessed at.
	if n, err := strconv.ParseUint(name, 10, 8); err == nil && n != 0 && policy.Proto(n) != policy.AnyProto {
		return policy.Proto(n), nil
	}
	return 0, wrong("protocol", "the protocol %.40q is unknown: use tcp, udp, icmp, any, or a number from 1 to 254", text)
}

func protocolName(p policy.Proto) client.Protocol {
	switch p {
	case policy.TCP:
		return client.TCP
	case policy.UDP:
		return client.UDP
	case policy.ICMP:
		return client.ICMP
	case policy.AnyProto:
		return client.Any
	}
	return client.Protocol(strconv.Itoa(int(p)))
}

func parsePorts(text string) (lo, hi uint16, _ *Error) {
	first, last, isRange := strings.Cut(strings.ReplaceAll(text, "–", "-"), "-")
	if !isRange {
		last = first
	}
	a, errA := strconv.ParseUint(strings.TrimSpace(first), 10, 16)
	b, errB := strconv.ParseUint(strings.TrimSpace(last), 10, 16)
	switch {
	case strings.Contains(text, ","):
		return 0, 0, wrong("ports", "%.40q is a list: write one rule for each port or range", text)
	case errA != nil || errB != nil:
		return 0, 0, wrong("ports", "%.40q is not a port from 0 to 65535, or a range such as 8000-8999", text)
	case a > b:
		return 0, 0, wrong("ports", "the range %d-%d runs backwards: write %d-%d", a, b, b, a)
	}
	return uint16(a), uint16(b), nil
}

// ParseCIDR reads an IPv4 block. An address alone is a block of one.
func ParseCIDR(text string) (policy.Prefix, *Error) {
	block := strings.TrimSpace(text)
	if block == "0.0.0.0" {
		return policy.Prefix{}, wrong("cidr", "0.0.0.0 alone is one address that nothing has: write 0.0.0.0/0 to mean anywhere")
	}
	if !strings.Contains(block, "/") {
		block += "/32"
	}
	p, err := netip.ParsePrefix(block)
	switch {
	case strings.Contains(block, ":"):
		return policy.Prefix{}, wrong("cidr", "%.60q is not IPv4, which is all that VMs can send: give a block such as 192.0.2.0/24", text)
	case err != nil:
		return policy.Prefix{}, wrong("cidr", "%.60q is not an IPv4 block such as 192.0.2.0/24", text)
	case p != p.Masked():
		return policy.Prefix{}, wrong("cidr", "%s has address bits beyond its mask: write %s for the network, or %s/32 for the one address", p, p.Masked(), p.Addr())
	}
	return policy.PrefixFrom(p), nil
}

// Describe gives a rule its one canonical API form, with neither ID nor PeerName.
func Describe(r policy.Rule) client.Rule {
	out := client.Rule{Direction: client.Ingress, Protocol: protocolName(r.Proto)}
	if r.Direction == policy.Egress {
		out.Direction = client.Egress
	}
	switch {
	case r.Lo == 0 && r.Hi == math.MaxUint16:
	case r.Proto == policy.ICMP:
		out.ICMPType = new(int(r.Lo >> 8))
		if r.Lo == r.Hi {
			out.ICMPCode = new(int(r.Lo & math.MaxUint8))
		}
	case r.Lo == r.Hi:
		out.Ports = client.Ports(strconv.Itoa(int(r.Lo)))
	default:
		out.Ports = client.Ports(strconv.Itoa(int(r.Lo)) + "-" + strconv.Itoa(int(r.Hi)))
	}
	if r.Peer != 0 {
		out.PeerGroup = client.GroupID(r.Peer.String())
	} else {
		out.CIDR = r.CIDR.String()
	}
	return out
}
