package kernel

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// format is the version of all that this file lays out. An agent takes over
// maps of its own format with no drop, whatever their program, and replaces any others.
const format = 2

// shared is the one value of the state map. The program reads only its start.
type shared struct {
	hostState
	roomIDs [maxRooms]uint32
}

type hostState struct {
	format uint32
	host   id.Host
	token  id.Token
	// commit is the number of the last update, above the storeRef of the fleet's store. One write to it makes an update.
	commit uint64
	// lease is the deadline on the program's clock, which is CLOCK_BOOTTIME and skew, in nanoseconds. Only tests set skew.
	lease, skew uint64

	tunnelAddr                  policy.Addr
	tunnelDevice, outsideDevice uint32
	// mtu is the VMs'.
	mtu uint32
}

// A storeRef has the number of bits in a hash of a store's index, above the store's slot in its outer map.
type storeRef uint32

const (
	slotBits = 15
	slotMask = 1<<slotBits - 1
	refBits  = 24

	// maxStores is enough for a snapshot of all that a host may hold, beside the one in force, and two that are on their way out.
	maxStores = 1 << slotBits
)

var _ [maxStores - 4*policy.MaxTenants]struct{}

func newStoreRef(slot uint32, hashBits int) storeRef {
	return storeRef(uint32(hashBits)<<slotBits | slot)
}

func (r storeRef) slot() uint32  { return uint32(r & slotMask) }
func (r storeRef) hashBits() int { return int(r >> slotBits) }

// A store is an array of cells: a storeHeader, the index, and then records.
type cell [8]uint64

// A sheet is as much of a store as one lookup finds.
type sheet [1 << sheetBits]cell

const sheetBits = 8

type storeHeader struct{ used, keys uint32 }

// A key is a kind of record above 32 bits that pick one. A word of the index has a key above the number of its newest record.
type key uint64

const (
	// cellBits leaves a word of the index room for 63 kinds, and a store room for 4 GiB.
	cellBits   = 26
	hashFactor = 0x9e3779b97f4a7c15
)

// The kinds of record in a tenant's store.
const (
	bindingKey key = (iota + 1) << 32 // by address: a binding
	ingressKey                        // by group: a tree of rules
	egressKey
	floatingKey // by address of a VM on this host: a fact of its floating address, and the version since which it has had that
)

// The kinds of record in the fleet's store. All but the trees are facts.
const (
	headKey       key = (iota + 32) << 32 // the epoch and the head
	secretsKey                            // one, so that the fact is present, and then policy.Secrets
	tenantKey                             // by tenant: its storeRef, its floor and a checkpoint
	localKey                              // by address of a VM on this host: its tenant and, if that is a floating address, its own
	routeKey                              // by host: its tunnel's address and port
	tunnelAddrKey                         // by address: how many routes have it
	tunnelPortKey                         // by port: the same
	poolsKey                              // a tree
	reservedKey                           // a tree of the controllers, and of the blocks that are not unicast
	closedKey                             // a tree of the closed networks
	resolversKey                          // a tree
)

// record starts every record. Nothing in a record changes once the index leads to it.
type record struct {
	update   uint64 // that wrote it
	replaces uint32 // the record that holds before that update
	cells    uint32
}

// A fact is a few numbers. It is absent if the first is zero.
type fact struct {
	record
	values [6]uint64
}

// binding is one form of the VM at an address.
type binding struct {
	record
	// vm has endedFlag if the address has no VM from from on.
	vm id.VM
	// The address has had this VM on this host from since on, and these groups from from on.
	since, from id.Version
	host        id.Host
	_           id.Host // room for the second host of a VM that is moving: see journal/cells.md
	older       uint32  // the form before from, unless that is since
	// groups are in order, and end at a zero. If they do not fit they go on in a second cell.
	// A form that follows another within the window has that cell, and its policy.Tenures in a third.
	groups [3]id.Group
}

const endedFlag id.VM = 1 << 63

func (b *binding) ended() bool { return b.vm&endedFlag != 0 }

type moreGroups [16]id.Group

// node is a rule, or bounds the rules in the cells that follow it. The root's record is the tree's.
type node struct {
	record
	box
	// rest counts its cells, and those after it in which no rule starts at an earlier service.
	rest uint32
	// restByAddr, unless it is zero, does the same for addresses.
	restByAddr uint32
}

// box is the peers, the services and the versions of a rule. A service is a protocol above a port.
type box struct {
	addrs, groups, services span
	from, to                id.Version
}

// span includes both of its ends.
type span struct{ first, last uint32 }

// A room is an array of pages: a roomHeader, places for pieces, and buckets of flowRecords.
type page [pageSize]byte

const (
	pageSize        = 2048
	piecePlaces     = 256
	firstBucketPage = 1 + piecePlaces
	bucketsPerPage  = pageSize / 256
)

// identity is what a VM's port is.
type identity struct {
	vm      id.VM
	tenant  id.Tenant
	addr    policy.Addr
	device  uint32
	records uint32 // that the VM is promised
	veth    uint32 // not zero if the device is one end of a pair
	_       uint32
}

type roomHeader struct {
	identity
	seeds [2]uint64
	// usedPlaces is the last place that has ever had a piece.
	usedPlaces uint64
	// drops has those from the VM, and then those to it.
	drops [2 * dropReasons]uint64
	// paidAt is when the VM will have paid for its costly verdicts.
	paidAt uint64
	// askedUntil is the same for the next hops that it has had the host ask for, and askedFor has the latest of those.
	askedUntil uint64
	askedFor   [64]policy.Addr
	// mappedUntil is the same for the flows that it has had masqueraded.
	mappedUntil uint64
	// detachments counts the times that the VM's flows under a floating address were ended. A record of such a flow lives only while it has this count.
	detachments uint64
}

const dropReasons = 32

var _ [dropReasons - packet.Reasons]struct{}

// The ports map leads to a room from its VM's id, and from its device above this.
const deviceKey = 1 << id.VMBits

// flowKey is flow's key in two words.
type flowKey struct {
	who   uint64 // the peer's VM or, if it is outside, zero, and in a record any floating address and the room's detachments; the two flags; the protocol
	where uint64 // the peer's address; the initiator's port; the service
}

const (
	peerShift     = 24
	floatingShift = 32
	detachShift   = 10
	detachMask    = 1<<floatingShift - 1<<detachShift
	outsideFlag   = 1 << 9
	outboundFlag  = 1 << 8
)

type flowRecord struct {
	// control holds the update under which the flow was last allowed, a count of the flows that this place has had,
	// and the state. It changes only by compare-and-swap, so no packet alters the record of a flow that is not its own.
	control uint64
	flowKey
	seen uint32 // in ticks
	ack  uint32
}

const (
	stateMask  = 0xf
	stampShift = 24
	tickShift  = 24 // a tick is 17 ms
)

// The states of a flowRecord. Those of a flow mean what they do in package flow.
const (
	vacant = iota
	beingWritten
	datagram
	opening
	answered
	established
	closing
)

// A flow is in one of two buckets, and a room has places for twice the records that it promises.
type bucket [8]flowRecord

// piece is a fragment that has come lately.
type piece struct {
	datagram [2]uint64
	time     uint64
	// It has these bytes of the datagram. The last piece claims all that could follow too.
	from, to uint32
	size     uint32
	// cameTo is where the fragment ended that it came in, which may fill several places.
	cameTo uint32
	// sent is one in a first piece that has been judged. Its to then covers all that has followed it.
	sent uint8
	// allowed is one if the VM sent the piece, or its datagram's first has been allowed.
	allowed  uint8
	ttl, tos uint8
	data     [maxPiece]byte
	// heldUntil is in the future while a CPU writes the piece, or sends its datagram to the outside.
	heldUntil uint64
	// lossAt, unless it is zero, is which of the room's drops counts the piece if it is overwritten while it waits for the rest.
	lossAt uint64
}

// maxPiece is the payload of a fragment of 1,500 bytes.
const maxPiece = 1480
