package kernel

import (
	"errors"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// The gate's programs follow package nat, and the host tracks nothing for them. docs/nat.md has the design.
//
// A mapping belongs to a place in its VM's room, so a VM has no more of them than it has places. Three things hold of the ports:
//
//   - A port that one tenant has used towards a service goes to no other until it has rested. Nothing is ever evicted from its rest.
//   - Each tenant has private ports, which no other may take towards any service.
//   - What a tenant has at rest is bounded by refusing it further shared ports, so it harms only itself.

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

// portRest is the rest of a private port towards all peers. Its layout never changes, since inherit reads that of any release.
type portRest struct {
	tenant id.Tenant
	seen   uint32
}

type portRests [nat.PrivateCount]portRest

const restTicks = nat.Rest >> tickShift

// What the first byte of a frame's source MAC address says at the gate.
const (
	// From the switch. The address ends with the flow's natPlace. The destination address is its VM's.
	markMasquerade = 0x12
	markDirect     = 0x32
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
	tenantRef struct {
		bits   uint32
		tenant id.Tenant
	}
	// mappingKey is a flow as the outside sees it. An echo has no service. Its layout never changes, since inherit reads that of any release.
	mappingKey struct {
		bits                 uint32
		peer                 bpf.BE32
		proto, service, port bpf.BE16
		zero                 bpf.BE16
	}
)

const placeKeyBits, tenantRefBits, mappingKeyBits = 32, 32, 96

type mapping struct {
	// vm is zero once the flow has ended.
	vm     id.VM
	addr   policy.Addr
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

// natSettings is what the uplinks' programs need besides the configuration, which is in their code.
type natSettings struct {
	gate uint32
	// hostsEchoes has the tick at which the host last sent an echo with each identifier, or zero.
	hostsEchoes [1 << 16]uint32
}

// natLocks has a word for each of a few classes of places, and then of ports.
type natLocks [2 * lockClasses]uint64

const lockClasses = 1 << 10

// natMaps is all that the gate's programs are assembled from.
type natMaps struct {
	pinnedNAT
	config   nat.Config
	ranges   []nat.Ports // config's
	settings *natSettings
}

type pinnedNAT struct {
	Mappings *ebpf.Map `ebpf:"nat_mappings"`
	Places   *ebpf.Map `ebpf:"nat_places"`
	Settings *ebpf.Map `ebpf:"nat_settings"`
	Locks    *ebpf.Map `ebpf:"nat_locks"`
	// Uplinks has the devices by which masqueraded packets may leave.
	Uplinks *ebpf.Map `ebpf:"nat_uplinks"`
	// Resting has the mappings that have lost their places, and name no VM. They hold their ports until the peer has fallen silent.
	Resting *ebpf.Map `ebpf:"nat_resting"`
	// Charges counts those for each tenant.
	Charges *ebpf.Map `ebpf:"nat_charges"`
	Shares  *ebpf.Map `ebpf:"nat_shares"`
	Private *ebpf.Map `ebpf:"nat_private"`
}

func (m *natMaps) open(in *instance, config nat.Config) error {
	m.config, m.ranges = config, config.Ranges()
	trie := func(key, value uint32) *ebpf.MapSpec {
		return &ebpf.MapSpec{Type: ebpf.LPMTrie, KeySize: key, ValueSize: value, MaxEntries: maxRooms << placeBits, Flags: unix.BPF_F_NO_PREALLOC}
	}
	specs := map[string]*ebpf.MapSpec{
		"nat_mappings": trie(sizeOf[mappingKey](), sizeOf[mapping]()),
		"nat_places":   trie(sizeOf[placeKey](), sizeOf[mappingKey]()),
		"nat_settings": arraySpec[natSettings]("", unix.BPF_F_MMAPABLE),
		"nat_locks":    arraySpec[natLocks]("", 0),
		"nat_uplinks":  {Type: ebpf.Hash, KeySize: 4, ValueSize: 4, MaxEntries: 1 << 14, Flags: unix.BPF_F_NO_PREALLOC},
		"nat_resting":  trie(sizeOf[mappingKey](), sizeOf[mapping]()),
		"nat_charges":  trie(sizeOf[tenantRef](), sizeOf[uint64]()),
		"nat_shares":   trie(sizeOf[tenantRef](), sizeOf[portShare]()),
		"nat_private":  arraySpec[portRests]("", 0),
	}
	for name, spec := range specs {
		spec.Name, spec.Pinning = name, ebpf.PinByName
	}
	if err := (&ebpf.CollectionSpec{Maps: specs}).LoadAndAssign(&m.pinnedNAT, &ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: in.dir}}); err != nil {
		return err
	}
	for _, each := range []*ebpf.Map{m.Mappings, m.Places, m.Settings, m.Locks, m.Uplinks, m.Resting, m.Charges, m.Shares, m.Private} {
		in.closers = append(in.closers, func() { each.Close() })
	}
	settings, err := share[natSettings](m.Settings)
	if err != nil {
		return err
	}
	m.settings, in.closers = &settings[0], append(in.closers, func() { unshare(settings) })
	return nil
}

// openUplinks lets masqueraded packets leave by these devices, and by no others.
func (m *natMaps) openUplinks(devices map[int]bool) (err error) {
	var device, unused uint32
	var closed []uint32
	each := m.Uplinks.Iterate()
	for each.Next(&device, &unused) {
		if !devices[int(device)] {
			closed = append(closed, device)
		}
	}
	for _, device := range closed {
		err = errors.Join(err, m.Uplinks.Delete(device))
	}
	for device := range devices {
		err = errors.Join(err, m.Uplinks.Put(uint32(device), unused))
	}
	return errors.Join(err, each.Err())
}
