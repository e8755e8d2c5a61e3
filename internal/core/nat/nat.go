// Package nat says how the VMs that have no floating address share their host's. It is the specification that every filter follows.
//
// A host has one NAT address, and sets some of its ports aside for masquerading. Nothing is ever guessed:
//
//  1. Only a packet that names its owner is carried: whole TCP, UDP and echoes, and ICMP errors about them.
//     A later fragment, or a packet of another protocol, looks the same whoever it is for.
//  2. A flow gets a port of its own towards its peer's service. What comes back to that port is only ever for the VM that was given it.
//  3. A port goes to another tenant only after it has rested, since a peer may go on sending to a flow that has ended.
//  4. A masquerading port is never the host's. An echo's identifier counts as a port, but the host takes one back by using it.
//
// Translation opens nothing: package flow judges every packet, with the VM's own address and port.
package nat

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Rest is how long a port must be silent before another tenant may have it.
const Rest = flow.DatagramIdle

// Stopped begins each fault of a host's that keeps it from masquerading.
const Stopped = "its VMs are not masqueraded: "

// Ports is a range that includes both of its ends.
type Ports struct{ First, Last uint16 }

// The sizes of the two ranges.
const (
	SharedCount  = policy.LastSharedPort - policy.FirstSharedPort + 1
	PrivateCount = policy.LastPrivatePort - policy.FirstPrivatePort + 1
)

// VMs get ports on both sides of those that Linux gives to sockets.
var (
	// Shared ports go to whichever tenant asks, within its share.
	Shared = Ports{policy.FirstSharedPort, policy.LastSharedPort}
	// Private ports are dealt out beforehand, so that no neighbour can leave a tenant with none.
	Private = Ports{policy.FirstPrivatePort, policy.LastPrivatePort}
)

// Has reports whether the port is in the range.
func (r Ports) Has(port uint16) bool { return r.First <= port && port <= r.Last }

func (r Ports) String() string {
	if r.First == r.Last {
		return strconv.Itoa(int(r.First))
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// ParsePorts reads a port, or a range such as 30000-32767.
func ParsePorts(text string) (Ports, error) {
	first, last, isRange := strings.Cut(text, "-")
	if !isRange {
		last = first
	}
	from, firstErr := strconv.ParseUint(strings.TrimSpace(first), 10, 16)
	to, lastErr := strconv.ParseUint(strings.TrimSpace(last), 10, 16)
	if firstErr != nil || lastErr != nil || from > to {
		return Ports{}, fmt.Errorf("%q is not a port, such as 27017, or a rising range, such as 30000-32767", text)
	}
	return Ports{uint16(from), uint16(to)}, nil
}

// Config is how one host masquerades.
type Config struct {
	Addr policy.Addr
	// HostPorts stay the host's, though they are in Shared or Private.
	HostPorts []Ports
}

// Masquerades reports whether a port of the address is for VMs.
func (c Config) Masquerades(port uint16) bool {
	return (Shared.Has(port) || Private.Has(port)) && !slices.ContainsFunc(c.HostPorts, func(r Ports) bool { return r.Has(port) })
}

// Ranges lists those ports, in order.
func (c Config) Ranges() (ranges []Ports) {
	for n := range 1 << 16 {
		switch port, last := uint16(n), len(ranges)-1; {
		case !c.Masquerades(port):
		case last >= 0 && ranges[last].Last == port-1:
			ranges[last].Last = port
		default:
			ranges = append(ranges, Ports{port, port})
		}
	}
	return ranges
}

// Check refuses a configuration that leaves VMs too few ports, or cuts those into too many ranges.
func (c Config) Check() error {
	const mostRanges = 64
	ranges, shared := c.Ranges(), 0
	for _, r := range ranges {
		if Shared.Has(r.First) {
			shared += int(r.Last-r.First) + 1
		}
	}
	switch {
	case shared < SharedCount/2:
		return fmt.Errorf("VMs need at least half of the ports %s, and would have %d: give the host a second address instead", Shared, shared)
	case len(ranges) > mostRanges:
		return fmt.Errorf("the VMs' ports would be in %d ranges, and the limit is %d: name neighbouring ports as one range", len(ranges), mostRanges)
	}
	return nil
}

// Carries reports whether a VM can open such a flow without a floating address. The service is a port, or a policy.ICMPPort.
func Carries(proto policy.Proto, service uint16) bool {
	return proto == policy.TCP || proto == policy.UDP || proto == policy.ICMP && service>>8 == packet.EchoRequest
}

// GroupSize is how many shared ports are dealt by one count. A new flow draws a group, and may take a free port of it by MayTake.
const GroupSize = 32

// SiblingFactor lets a tenant's other VMs past its half, up to three quarters.
const SiblingFactor = 3

// MayTake says whether a VM may have one more port of a group, given how many its tenant holds, how many of those are its own, and how many are free.
// A tenant gets half of what the others leave. So that one busy VM cannot use that up for the rest, a VM that holds none may go beyond it.
func MayTake(ofTenant, ofVM, free int) bool {
	return ofTenant < free || ofVM == 0 && ofTenant < SiblingFactor*free
}
