package userspace

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Reason says why a packet was dropped.
type Reason uint8

// The reasons.
const (
	// Denied means that the policy's verdict, which the Drop gives, was against the flow.
	Denied Reason = iota + 1
	NoLease
	NotIPv4
	Malformed
	BadFragment
	Spoofed
	WrongHost
	WrongTenant
	NotRunning
	StrayReply
	NoRoute
)

func (r Reason) String() string {
	return [...]string{
		Denied:      "denied",
		NoLease:     "the host has no lease",
		NotIPv4:     "not IPv4",
		Malformed:   "malformed",
		BadFragment: "fragments overlap or contradict each other",
		Spoofed:     "the source address is not the sender's",
		WrongHost:   "the VM is not placed on that host",
		WrongTenant: "the VM belongs to another tenant",
		NotRunning:  "the VM is not running on the host",
		StrayReply:  "no rule allows it, and it answers no open flow",
		NoRoute:     "the host has no route to the destination",
	}[r]
}

// Drop is a packet that was not passed on.
type Drop struct {
	Reason  Reason
	Verdict policy.Verdict // set if Reason is Denied
	// Inbound says that the packet was on its way to VM. Otherwise VM sent it.
	Inbound bool
	VM      id.VM // zero if the packet names none
	// Packet is the IP packet, or the bytes in which none was found.
	Packet []byte
}

// Why words the reason for people.
func (d Drop) Why() string {
	if d.Reason == Denied {
		return d.Verdict.String()
	}
	return d.Reason.String()
}

// refusal is the cause of a drop. Its zero value stands for none, so nothing
// is delivered because of it alone: only a fate with a destination is.
type refusal struct {
	reason  Reason
	verdict policy.Verdict
}

func (r refusal) refused() bool { return r.reason != 0 }

func refusalOf(v policy.Verdict) refusal {
	if v == policy.Allow {
		return refusal{}
	}
	return refusal{Denied, v}
}
