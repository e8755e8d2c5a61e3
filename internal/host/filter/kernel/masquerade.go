package kernel

import (
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// Masquerading has two halves, and the host tracks nothing for either.
//
// The gate's programs change the port. A mapping belongs to a place in its VM's room, so a VM has no more of them than it has places.
// The host's rules change the address: to the uplink's on the way out, and to an alias on the way in, which leads to the gate.
// What comes in that way is marked with its VM, and can only answer a flow that the VM has a record of.

// The aliases, from natAlias on, stand for all masqueraded VMs between the host's rules and the gate. Each address that the host
// masquerades as has its own, since a sender numbers its datagrams to each apart. The first is for any other.
const (
	natAlias   policy.Addr = 169<<24 | 254<<16 | 2<<8
	aliasBits              = 24
	aliasCount             = 1 << (32 - aliasBits)
)

func isAlias(addr any) bpf.Cond { return all(ge(addr, natAlias), lt(addr, natAlias+aliasCount)) }

// A portRange includes both of its ends. It is of echo identifiers too.
type portRange struct{ first, last uint16 }

func (r portRange) has(port any) bpf.Cond { return all(ge(port, r.first), le(port, r.last)) }

const sharedCount, privateCount = 1 << 14, 1 << 12

// VMs get ports on both sides of those that Linux gives to sockets. Three things hold of them:
//
//   - A port that one tenant has used towards a service goes to no other until it has rested. Nothing is ever evicted from its rest.
//   - Each tenant has private ports, which no other may take towards any service.
//   - What a tenant has at rest is bounded by refusing it further shared ports, so it harms only itself.
var (
	sharedPorts  = portRange{1 << 14, 1<<14 + sharedCount - 1}
	privatePorts = portRange{1<<16 - privateCount, 1<<16 - 1}
	natPorts     = []portRange{sharedPorts, privatePorts}
	// otherPorts are those between.
	otherPorts = portRange{sharedPorts.last + 1, privatePorts.first - 1}
)

func isNATPort(port uint16) bool {
	return slices.ContainsFunc(natPorts, func(r portRange) bool { return r.first <= port && port <= r.last })
}

// Private ports are dealt in blocks of this many.
const blockSize = 8

// portShare is what a tenant has on this host.
type portShare struct {
	// allowance is how many entries it may have at rest, and still take a shared port that is free.
	allowance uint64
	// blocks has the first ports of count blocks, and then zeros.
	count  uint32
	_      uint32
	blocks [16]uint16
}

// portRest is the rest of a private port towards all peers.
type portRest struct {
	tenant id.Tenant
	seen   uint32
}

type portRests [privateCount]portRest

const restTicks = flow.DatagramIdle >> tickShift

// What the first byte of a frame's source MAC address says at the gate.
const (
	// From the switch. The address goes on with a one if the packet opens its flow, and the flow's natPlace. The destination address is its VM's.
	markMasquerade = 0x12
	markDirect     = 0x32
	// From the gate to the host's rules, which remember a listed flow because no port in the range tells whose its answers are.
	// The address goes on with a one if the host has yet to find the next hop, and the flow's source.
	markMapped = 0x52
	markListed = 0x72
	// From the gate to the switch, with the VM's address as the destination. No device has such an address.
	markAnswer = 0x13
)

// awaitsRules is the type of a frame that still has its VM's address. Linux forwards none of that type, and the host's rules change it.
// So while those are gone nothing leaves that they should have masqueraded.
const awaitsRules = unix.PACKET_BROADCAST

// A natPlace is a room's slot above a place in it.
type natPlace = bpf.BE32

const placeBits = 19

var _ [1<<placeBits - 2*flow.MaxRoom]struct{}

// The maps of mappings are tries, which unlike hash tables take no memory for what they do not hold. Their keys start with their length.
type (
	placeKey struct {
		bits  uint32
		place natPlace
	}
	tenantRef struct {
		bits   uint32
		tenant id.Tenant
	}
	// mappingKey is a flow as the outside sees it. An echo has no service, and a protocol with no ports has neither number.
	mappingKey struct {
		bits                 uint32
		peer                 bpf.BE32
		proto, service, port bpf.BE16
		_                    bpf.BE16
	}
)

const placeKeyBits, tenantRefBits, mappingKeyBits = 32, 32, 96

type mapping struct {
	receiver
	tenant id.Tenant
	place  natPlace
	seen   uint32 // in ticks
	caller uint16
	// heard is one once anything has come back.
	heard uint16
	// These are of TCP, and say when the port is free. Each is zero or one.
	answered, sentFIN, gotFIN, reset uint8
	// closedAt is of the VM's FIN.
	closedAt tcpPosition
}

// tcpPosition is how far a sender has come. Its timestamp is zero if it sends none.
type tcpPosition struct{ seq, stamp uint32 }

// receiver is where a mapping's answers go.
type receiver struct {
	vm   id.VM
	addr policy.Addr
	// source is the address of the host's that the flow began with, or zero. It keeps that while it leaves by a device that has it, or has none.
	source policy.Addr
}

// natSettings is what the agent tells the gate.
type natSettings struct {
	// uplinks are the host's first addresses, and end at a zero.
	uplinks [32]gateUplink
}

// gateUplink is an uplinkAddr.
type gateUplink struct {
	addr, network policy.Addr
	mask, device  uint32
}

// natLocks has a word for each of a few classes of places, and then of ports and datagrams.
type natLocks [2 * lockClasses]uint64

const lockClasses = 1 << 10

// pieceNote says where the rest of a datagram goes or, on the way out, which mark it gets.
type pieceNote struct {
	receiver
	time, mark uint64
	// got counts the bytes that have come of an answer, and size is zero until its last piece has.
	got, size uint32
}

// noteLife is short, since a sender soon uses a datagram's identifier again.
const noteLife = 2 * time.Second

// stragglerWait is what is left of that for the host's rules once the last piece has come, since they cannot count the others.
// It is also how long an identifier stays contested.
const stragglerWait = 100 * time.Millisecond

// natMaps are pinned with the rest.
type natMaps struct {
	Mappings *ebpf.Map `ebpf:"nat_mappings"`
	Places   *ebpf.Map `ebpf:"nat_places"`
	Settings *ebpf.Map `ebpf:"nat_settings"`
	Locks    *ebpf.Map `ebpf:"nat_locks"`
	Notes    *ebpf.Map `ebpf:"nat_notes"`
	// Resting has the mappings that have lost their places, and name no VM. They hold their ports until the peer has fallen silent.
	Resting *ebpf.Map `ebpf:"nat_resting"`
	// Charges counts those for each tenant.
	Charges *ebpf.Map `ebpf:"nat_charges"`
	Shares  *ebpf.Map `ebpf:"nat_shares"`
	Private *ebpf.Map `ebpf:"nat_private"`
}

func (m *natMaps) open(in *instance) error {
	trie := func(key, value uint32) *ebpf.MapSpec {
		return &ebpf.MapSpec{Type: ebpf.LPMTrie, KeySize: key, ValueSize: value, MaxEntries: maxRooms << placeBits, Flags: unix.BPF_F_NO_PREALLOC}
	}
	specs := map[string]*ebpf.MapSpec{
		"nat_mappings": trie(sizeOf[mappingKey](), sizeOf[mapping]()),
		"nat_places":   trie(sizeOf[placeKey](), sizeOf[mappingKey]()),
		"nat_settings": arraySpec[natSettings]("", 0),
		"nat_locks":    arraySpec[natLocks]("", 0),
		"nat_notes":    {Type: ebpf.LRUHash, KeySize: 8, ValueSize: sizeOf[pieceNote](), MaxEntries: 1 << 13},
		"nat_resting":  trie(sizeOf[mappingKey](), sizeOf[mapping]()),
		"nat_charges":  trie(sizeOf[tenantRef](), sizeOf[uint64]()),
		"nat_shares":   trie(sizeOf[tenantRef](), sizeOf[portShare]()),
		"nat_private":  arraySpec[portRests]("", 0),
	}
	for name, spec := range specs {
		spec.Name, spec.Pinning = name, ebpf.PinByName
	}
	if err := (&ebpf.CollectionSpec{Maps: specs}).LoadAndAssign(m, &ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: in.dir}}); err != nil {
		return err
	}
	for _, each := range []*ebpf.Map{m.Mappings, m.Places, m.Settings, m.Locks, m.Notes, m.Resting, m.Charges, m.Shares, m.Private} {
		in.closers = append(in.closers, func() { each.Close() })
	}
	return nil
}
