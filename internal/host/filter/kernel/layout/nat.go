package layout

import (
	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// The gate's programs follow package nat, and the host tracks nothing for them. docs/operators/nat.md has the design.
//
// A mapping belongs to a place in its VM's room, so a VM has no more of them than it has places. Three things hold of the ports:
//
//   - A port that one tenant has used towards a service goes to no other until it has rested. Nothing is ever evicted from its rest.
//   - Each tenant has private ports, which no other may take towards any service.
//   - What a tenant has at rest is bounded by refusing it further shared ports, so it harms only itself.

// BlockSize is how many private ports are dealt at a time.
const BlockSize = 8

// PortShare is what a tenant has on this host.
type PortShare struct {
	// Allowance is how many entries it may have at rest, and still take a shared port that is free.
	Allowance uint64
	Count     uint32
	_         uint32
	// Blocks has the first ports of Count blocks, and then zeros.
	Blocks [16]uint16
}

// PortRest is the rest of a private port towards all peers. Its layout never changes, since inherit reads that of any release.
type PortRest struct {
	Tenant id.Tenant
	Seen   uint32
}

// PortRests has one for each private port.
type PortRests [nat.PrivateCount]PortRest

// MaxStrays bounds the memory that strangers' packets can take while the shared ports rest.
const MaxStrays = 1 << 18

// RestTicks is nat.Rest as the programs keep time.
const RestTicks = nat.Rest >> TickShift

// What the first byte of a frame's source MAC address says at the gate.
const (
	// From the switch. The address ends with the flow's natPlace. The destination address is its VM's.
	MarkMasquerade = 0x12
	MarkDirect     = 0x32
	// From the gate to itself, for a copy of a packet that is to become one of its fragments. The destination address says which.
	MarkCut = 0x52
	// From the gate to the switch, with the VM's address as the destination. No device has such an address.
	MarkAnswer = 0x13
	// From the gate's one program to its other, for a packet that has not left the host. No device has this either.
	MarkTurnedBack = 0x33
)

// A natPlace is a room's slot above a place in it.
type natPlace = bpf.BE32

// PlaceBits is how much of a natPlace is the place.
const PlaceBits = 19

var _ [1<<PlaceBits - 2*flow.MaxRoom]struct{}

// The maps of mappings are tries, which unlike hash tables take no memory for what they do not hold. Their keys start with their length.
type (
	PlaceKey struct {
		Bits  uint32
		Place natPlace
	}
	TenantRef struct {
		Bits   uint32
		Tenant id.Tenant
	}
	// MappingKey is a flow as the outside sees it. An echo has no service. Its layout never changes, since inherit reads that of any release.
	MappingKey struct {
		Bits                 uint32
		Peer                 bpf.BE32
		Proto, Service, Port bpf.BE16
		Zero                 bpf.BE16
	}
)

// The lengths that those keys start with.
const PlaceKeyBits, TenantRefBits, MappingKeyBits = 32, 32, 96

// Mapping says whose a port is.
type Mapping struct {
	// VM is zero once the flow has ended.
	VM     id.VM
	Addr   policy.Addr
	Tenant id.Tenant
	Place  natPlace
	Seen   uint32 // in ticks
	Caller uint16
	// Heard is one once anything has come back.
	Heard uint16
	// These are of TCP, and say when the port is free. Each is zero or one.
	Answered, SentFIN, GotFIN, Reset uint8
	// ClosedAt is of the VM's FIN.
	ClosedAt TCPPosition
	// Noted is the tick of the flow's last PortNote, and NotedAs the NAT address in that.
	Noted   uint32
	NotedAs policy.Addr
}

// TCPPosition is how far a sender has come. Its timestamp is zero if it sends none.
type TCPPosition struct{ Seq, Stamp uint32 }

// NATSettings is what the programs need besides the configuration, which is in their code.
type NATSettings struct {
	// SharedOpenAt is when the shared ports have rested from a table that was lost. Until then a packet that comes to one puts it to rest, and Strays counts those.
	// It stays the first field, since inherit reads that of any release.
	SharedOpenAt, Strays uint64
	Gate                 uint32
	// Addr is the NAT address, and nothing is masqueraded or answered there before OpensAt.
	Addr    policy.Addr
	OpensAt uint64
	// Vetting says how far the host has come in learning whether the address has been another's.
	Vetting uint64
	// TunnelPorts has the UDP ports that the host's own tunnels send to, and then zeros. Their source ports are hashes, and get no answers.
	TunnelPorts [8]uint16
	// Refused has answers whose first fragments have just come, each at a place that its name gives.
	Refused [1 << 10]RefusedDatagram
	// HostsEchoes has the tick at which the host last sent an echo with each identifier, or zero.
	HostsEchoes [1 << 16]uint32
}

// RefusedDatagram names one by its source, its identifier and its protocol.
type RefusedDatagram struct{ Name, Until uint64 }

// NATLocks has a word for each of a few classes of places, and then of ports.
type NATLocks [2 * LockClasses]uint64

// LockClasses is how many classes there are of each.
const LockClasses = 1 << 10

// NATMaps is all that the gate's programs are assembled from.
type NATMaps struct {
	PinnedNAT
	Config nat.Config
	Ranges []nat.Ports // Config's
	// Shared is the value of Settings, in the agent's memory.
	Shared *NATSettings
	// Wrapped holds WrappedStarts. Each matters for one round trip, so it is not pinned.
	Wrapped *ebpf.Map
	// Paths holds NarrowPaths. It is not pinned either, since routers tell again.
	Paths *ebpf.Map
}

// NarrowPaths has each at a place that its addresses give.
type NarrowPaths [1 << 16]NarrowPath

// NarrowPath is the MTU that a router has told, at the tick Seen, for the wrappers between two floating addresses.
type NarrowPath struct{ Src, Dst, MTU, Seen uint32 }

// WrappedStarts has room for the start of the latest packet that left under each wrapper's identifier.
type WrappedStarts [1 << 16][4]uint64

// PinnedNAT are the maps that outlive the agent.
type PinnedNAT struct {
	Mappings *ebpf.Map `ebpf:"nat_mappings"`
	Places   *ebpf.Map `ebpf:"nat_places"`
	Settings *ebpf.Map `ebpf:"nat_settings"`
	Locks    *ebpf.Map `ebpf:"nat_locks"`
	// Uplinks has the devices by which masqueraded packets may leave.
	Uplinks *ebpf.Map `ebpf:"nat_uplinks"`
	// Moving has the floating addresses that another host sends from too, since their VMs are moving live.
	Moving *ebpf.Map `ebpf:"nat_moving"`
	// Resting has the mappings that have lost their places, and name no VM. They hold their ports until the peer has fallen silent.
	Resting *ebpf.Map `ebpf:"nat_resting"`
	// Charges counts those for each tenant.
	Charges *ebpf.Map `ebpf:"nat_charges"`
	Shares  *ebpf.Map `ebpf:"nat_shares"`
	Private *ebpf.Map `ebpf:"nat_private"`
}

// TunnelPriority is the priority of a datagram of the tunnel, above its UDP port in network byte order.
const TunnelPriority = 0x5041 << 16
