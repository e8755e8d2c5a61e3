package packet

import "github.com/palisade-cloud/palisade/internal/core/policy"

// Reason says why a filter dropped a packet. Zero stands for none. The numbers
// are sent between nodes and index the kernel's counters, so they never change.
type Reason uint8

// The reasons.
const (
	NotIPv4 Reason = iota + 1
	Malformed
	NoLease
	Spoofed
	Unbound
	NotRunning
	Reserved
	BadFragment
	NoEgressRule
	NoIngressRule
	NoFlow
	FlowLimit
	NoRoute
	NeedsFloating
	Closed
	Blocked
	QueryLimit
	BandwidthLimit

	// Reasons is one more than the last reason.
	Reasons
)

var reasons = [Reasons]struct{ name, text string }{
	NotIPv4:        {"not_ipv4", "not IPv4"},
	Malformed:      {"malformed", "the packet is malformed, or has IP options"},
	NoLease:        {"no_lease", "the host has no lease"},
	Spoofed:        {"spoofed", "the source address is not the sender's"},
	Unbound:        {"unbound", policy.Unbound.String() + ", or the host has yet to load the tenant's policy"},
	NotRunning:     {"not_running", "the VM is not running on its host"},
	Reserved:       {"reserved", "no rule reaches a host, a controller, the tunnel's port or an address that is not unicast"},
	BadFragment:    {"bad_fragment", "fragments overlap, contradict each other or never became whole"},
	NoEgressRule:   {"no_egress_rule", policy.NoEgressRule.String()},
	NoIngressRule:  {"no_ingress_rule", policy.NoIngressRule.String()},
	NoFlow:         {"no_flow", "a TCP segment or an ICMP error belongs to no open flow"},
	FlowLimit:      {"flow_limit", "the VM is at its limit of connections"},
	NoRoute:        {"no_route", "the host has no route to the destination"},
	NeedsFloating:  {"needs_floating", "this needs a floating address: without one, only whole TCP, UDP and ping packets pass to and from the outside"},
	QueryLimit:     {"query_limit", "the VM has sent its resolver over 1,000 packets in a second, or it or its tenant has had its share of the host's answers"},
	BandwidthLimit: {"bandwidth_limit", "the VM is over its limit of bandwidth, or of packets a second"},
	Closed:         {"closed_network", policy.Closed.String()},
	Blocked:        {"blocked", policy.Blocked.String()},
}

// Name is the reason as the API and metrics spell it.
func (r Reason) Name() string { return reasons[r].name }

func (r Reason) String() string { return reasons[r].text }

// LacksRule reports whether the reason is that no rule allowed the packet.
func (r Reason) LacksRule() bool { return r == NoEgressRule || r == NoIngressRule }

// Causes is String for whoever cannot tell why no rule matched. Hosts see a quarantine only as the lack of all rules.
func (r Reason) Causes() string {
	if r.LacksRule() {
		return r.String() + ", or a quarantine or suspension has cut an end off"
	}
	return r.String()
}

// Denial is the reason for a verdict, or zero if it allows.
func Denial(v policy.Verdict) Reason {
	return [...]Reason{
		policy.UnknownTenant: Unbound,
		policy.Allow:         0,
		policy.Unbound:       Unbound,
		policy.Reserved:      Reserved,
		policy.NotUnicast:    Reserved,
		policy.TunnelPort:    Reserved,
		policy.Closed:        Closed,
		policy.Blocked:       Blocked,
		policy.ICMPError:     NoFlow,
		policy.NoEgressRule:  NoEgressRule,
		policy.NoIngressRule: NoIngressRule,
		policy.TooCostly:     FlowLimit,
	}[v]
}

// Drops counts, by Reason, what a VM's own host has dropped since the VM was plugged in.
// Rules are judged at the responder's host, so a refused call between VMs counts for the one called.
type Drops struct {
	From [Reasons]uint64 `cbor:"1,keyasint"` // packets that the VM sent
	To   [Reasons]uint64 `cbor:"2,keyasint"` // packets on their way to it
}
