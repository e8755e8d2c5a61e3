package kernel

import (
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
// The host's rules change the address: to the uplink's on the way out, and to natAlias on the way in, which leads to the gate.
// What comes in that way is marked with its VM, and can only answer a flow that the VM has a record of.

// natAlias stands for all masqueraded VMs between the host's rules and the gate.
const natAlias policy.Addr = 169<<24 | 254<<16 | 1<<8 | 2

// VMs get these ports and echo identifiers, which are below those that Linux gives to sockets.
const firstNATPort, lastNATPort = 1 << 14, 1<<15 - 1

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
	// mappingKey is a flow as the outside sees it. An echo has no service, and a protocol with no ports has neither number.
	mappingKey struct {
		bits                 uint32
		peer                 bpf.BE32
		proto, service, port bpf.BE16
		_                    bpf.BE16
	}
)

const placeKeyBits, mappingKeyBits = 32, 96

type mapping struct {
	receiver
	tenant id.Tenant
	place  natPlace
	seen   uint32 // in ticks
	caller uint16
	_      uint16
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
	// source is the address of the host's that the flow began with, or zero. It keeps that while it leaves by a device that has it.
	source policy.Addr
}

// natSettings is what the agent tells the gate.
type natSettings struct {
	takeover takeover
	// uplinks are the host's first addresses, and end at a zero.
	uplinks [32]gateUplink
}

// gateUplink is an uplinkAddr.
type gateUplink struct {
	addr, network policy.Addr
	mask, device  uint32
}

// A takeover says which flows that have no mapping are left to the tracking that release 0.3.0 set up. No SYN or echo is.
type takeover uint32

const (
	leaveNone takeover = iota
	leaveOpen
	leaveAll
)

// natLocks has a word for each of a few classes of places, and then of ports.
type natLocks [2 * lockClasses]uint64

const lockClasses = 1 << 10

// pieceNote says where the rest of a datagram goes or, on the way out, which mark it gets.
type pieceNote struct {
	receiver
	time, mark uint64
}

// noteLife is short, since a sender soon uses a datagram's identifier again.
const noteLife = 2 * time.Second

// maxResting bounds what peers can keep at rest by sending on, to about 300 MB.
const maxResting = 1 << 21

// natMaps are pinned with the rest, but an instance that release 0.3.0 began has none yet.
type natMaps struct {
	Mappings *ebpf.Map `ebpf:"nat_mappings"`
	Places   *ebpf.Map `ebpf:"nat_places"`
	Settings *ebpf.Map `ebpf:"nat_settings"`
	Locks    *ebpf.Map `ebpf:"nat_locks"`
	Notes    *ebpf.Map `ebpf:"nat_notes"`
	// Resting has the mappings that have lost their places, and name no VM. They hold their ports until the peer has fallen silent.
	Resting *ebpf.Map `ebpf:"nat_resting"`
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
	}
	specs["nat_resting"].MaxEntries = maxResting
	for name, spec := range specs {
		spec.Name, spec.Pinning = name, ebpf.PinByName
	}
	if err := (&ebpf.CollectionSpec{Maps: specs}).LoadAndAssign(m, &ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: in.dir}}); err != nil {
		return err
	}
	for _, each := range []*ebpf.Map{m.Mappings, m.Places, m.Settings, m.Locks, m.Notes, m.Resting} {
		in.closers = append(in.closers, func() { each.Close() })
	}
	return nil
}
