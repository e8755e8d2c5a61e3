package nftables

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
)

var (
	table = nft.Table{Family: unix.NFPROTO_IPV4, Name: "palisade"}
	// gate lets the tunnel's frames into the IP stack, which takes them for another machine's.
	gate = nft.Table{Family: unix.NFPROTO_NETDEV, Name: "palisade"}
)

// setID names a set whose elements come from the policy.
type setID uint8

const (
	// The directory. Every key starts with a tenant, and is inert unless a VM on this host is of that tenant.
	macs  setID = iota // tenant . address : MAC
	homes              // tenant . address . MAC : host
	slots              // tenant . address . n : the VM's nth group

	// The fleet.
	hostAddrs // host : tunnel address
	hostPorts // host : tunnel port
	hosts     // host . tunnel address
	reserved  // address

	// The VMs on this host.
	ports      // port . MAC . address : mark
	clients    // port . MAC . an address that its DHCP client may have
	sockets    // port . zone
	zones      // zone
	tenants    // address : tenant
	senders    // zone and reply bit : source MAC in the tunnel
	receivers  // tenant . address . MAC : mark
	locals     // address : mark
	neighbours // address . address : mark

	// The allow lists.
	entries  // address . phase, side and kind of peer . group or address : service list
	services // service list . fixed bits . protocol . port

	setCount
)

// large reports whether a set can have too many elements to list, which takes the kernel quadratic time.
func (s setID) large() bool { return s <= slots || s >= entries }

// MaxVMs is the most VMs that one host's tenants can have between them, with twice as many memberships.
// A hash table that grows would set no limit, but a large load outruns its growth and takes three times as long.
const MaxVMs = 3 << 18

// A tenant is stored as it is sent: a VXLAN identifier and the zero byte after it.
var sets = [setCount]*nft.Set{
	macs:       {Name: "macs", Key: nft.Tuple(nft.Number, nft.IPv4), Value: nft.MAC, Capacity: MaxVMs},
	homes:      {Name: "homes", Key: nft.Tuple(nft.Number, nft.IPv4, nft.MAC), Value: nft.Number, Capacity: MaxVMs},
	slots:      {Name: "slots", Key: nft.Tuple(nft.Number, nft.IPv4, nft.Number), Value: nft.Number, Capacity: 2 * MaxVMs},
	hostAddrs:  {Name: "host_addrs", Key: nft.Number, Value: nft.IPv4},
	hostPorts:  {Name: "host_ports", Key: nft.Number, Value: nft.Port},
	hosts:      {Name: "hosts", Key: nft.Tuple(nft.Number, nft.IPv4)},
	reserved:   {Name: "reserved", Key: nft.IPv4},
	ports:      {Name: "ports", Key: nft.Tuple(nft.Interface, nft.MAC, nft.IPv4), Value: nft.Number},
	clients:    {Name: "dhcp_clients", Key: nft.Tuple(nft.Interface, nft.MAC, nft.IPv4)},
	sockets:    {Name: "sockets", Key: nft.Tuple(nft.Interface, nft.Number)},
	zones:      {Name: "zones", Key: nft.Number},
	tenants:    {Name: "tenants", Key: nft.IPv4, Value: nft.Number},
	senders:    {Name: "senders", Key: nft.Number, Value: nft.MAC},
	receivers:  {Name: "receivers", Key: nft.Tuple(nft.Number, nft.IPv4, nft.MAC), Value: nft.Number},
	locals:     {Name: "locals", Key: nft.IPv4, Value: nft.Number},
	neighbours: {Name: "neighbours", Key: nft.Tuple(nft.IPv4, nft.IPv4), Value: nft.Number},
	entries:    {Name: "entries", Key: nft.Tuple(nft.IPv4, nft.Number, nft.Number), Value: nft.Number},
	services:   {Name: "services", Key: nft.Tuple(nft.Number, nft.Number, nft.Protocol, nft.Port)},
}

// The other sets.
var (
	// currentStamp holds only the stamp. stampOf gives its short form for the key latest, and the stamp for that.
	stampOf      = &nft.Set{Name: "stamp_of", Key: nft.Number, Value: nft.Number}
	currentStamp = &nft.Set{Name: "current_stamp", Key: nft.Number}
	// tickets holds the armed leases until they run out.
	tickets = &nft.Set{Name: "tickets", Key: nft.Number, Flags: unix.NFT_SET_TIMEOUT}
	// flowCounts counts each zone's tracked flows, in several lists.
	flowCounts = &nft.Set{Name: "flow_counts", Key: nft.Tuple(nft.Number, nft.Number), Flags: unix.NFT_SET_EVAL}
	// calls holds the SYNs that were admitted though a stray segment's flow has their ports: zone . VM . its port . caller . its port
	calls = &nft.Set{Name: "calls", Key: nft.Tuple(nft.Number, nft.IPv4, nft.Port, nft.IPv4, nft.Port), Flags: unix.NFT_SET_EVAL | unix.NFT_SET_TIMEOUT}
	// strays holds, by the same key, the flows to the outside that began with no SYN.
	strays = &nft.Set{Name: "strays", Key: calls.Key, Flags: calls.Flags}
	// dials holds, by the same key, the SYNs that VMs here have sent though a stray segment's flow has their ports.
	dials = &nft.Set{Name: "dials", Key: calls.Key, Flags: calls.Flags}
	// notes holds the record and the memo, as comments. No rule reads it.
	notes = &nft.Set{Name: "notes", Key: nft.Number}
)

// key is an element's key as the kernel has it, with its set. It holds no pointer.
type key struct {
	set   setID
	size  uint8
	bytes [28]byte
}

// value is an element's value, padded with zeros.
type value [6]byte

func (s setID) key() key { return key{set: s} }

func (k key) field(b ...byte) key {
	copy(k.bytes[k.size:], b)
	k.size += uint8(len(b)+3) &^ 3
	return k
}

func (k key) number(n uint32) key {
	v := number(n)
	return k.field(v[:4]...)
}

func (k key) addr(a policy.Addr) key {
	v := bigEndian(uint32(a))
	return k.field(v[:4]...)
}

func (k key) tenant(t id.Tenant) key { return k.addr(policy.Addr(t) << 8) }

func (k key) mac(vm id.VM) key {
	mac := vm.MAC()
	return k.field(mac[:]...)
}

func (k key) port(vm id.VM) key { return k.field(interfaceName(PortName(vm))...) }

func (k *key) data() []byte { return k.bytes[:sets[k.set].Key.Size] }

func number(n uint32) (v value) {
	binary.NativeEndian.PutUint32(v[:], n)
	return v
}

func (v value) number() uint32 { return binary.NativeEndian.Uint32(v[:]) }

func bigEndian(n uint32) (v value) {
	binary.BigEndian.PutUint32(v[:], n)
	return v
}

func interfaceName(name string) []byte {
	return append([]byte(name), make([]byte, unix.IFNAMSIZ-len(name))...)
}
