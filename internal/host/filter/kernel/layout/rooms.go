package layout

import (
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A room is an array of pages: a RoomHeader, places for pieces, RefusalLanes, PortNotes, and buckets of FlowRecords.
type Page [PageSize]byte

const (
	PageSize        = 2048
	PiecePlaces     = 256
	FirstLanePage   = 1 + PiecePlaces
	FirstNotePage   = FirstLanePage + 1 + flow.OutsideLanes + flow.PeerLanes
	FirstBucketPage = FirstNotePage + nat.MaxNotes/NotesPerPage
	BucketsPerPage  = PageSize / 256
)

// Identity is what a VM's port is.
type Identity struct {
	VM      id.VM
	Tenant  id.Tenant
	Addr    policy.Addr
	Device  uint32
	Records uint32 // that the VM is promised
	Veth    uint32 // not zero if the device is one end of a pair
	Ranged  uint32 // not zero if vm.Spec says so
}

type RoomHeader struct {
	Identity
	Seeds [2]uint64
	// Allowances are for what the VM sends, and then for what it receives.
	Allowances [2]Allowance
	// UsedPlaces is the last place that has ever had a piece.
	UsedPlaces uint64
	// Drops has those from the VM, and then those to it.
	Drops [2 * DropReasons]uint64
	// PaidAt is when the VM will have paid for its costly verdicts.
	PaidAt uint64
	// AskedUntil is the same for the next hops that it has had the host ask for, and AskedFor has the latest of those.
	AskedUntil uint64
	AskedFor   [64]policy.Addr
	// MappedUntil is the same for the flows that it has had masqueraded.
	MappedUntil uint64
	// Detachments counts the times that the VM's flows under a floating address were ended. A record of such a flow lives only while it has this count.
	Detachments uint64
	// QueriedUntil is as PaidAt, for the packets that it has sent to its resolver.
	QueriedUntil uint64
	// Notes counts the PortNotes that have been begun.
	Notes uint64
	// Port is that of its filter.Readings.
	Port uint64
}

const DropReasons = 32

var _ [DropReasons - packet.Reasons]struct{}

// Allowance is a flow.Allowance, with the price of its bandwidth.
type Allowance struct {
	// Different CPUs write the two directions, so each keeps to a cache line of its own.
	_                [2]uint64
	Price, PaidUntil uint64
	// Bytes counts what has passed with a peer inside, and then with one outside.
	Bytes [2]uint64
	_     [2]uint64
}

// The ports map leads to a room from its VM's id, and from its device above this.
const DeviceKey = 1 << id.VMBits

// The ports map has a VM's id above StandbyKey, with no room, while the host stands by for that VM.
const StandbyKey = 2 << id.VMBits

// FlowKey is flow's key in two words.
type FlowKey struct {
	Who   uint64 // the peer's VM or, if it is outside, zero, and in a record any floating address and the room's detachments; the two flags; the protocol
	Where uint64 // the peer's address; the initiator's port; the service
}

const (
	PeerShift     = 24
	FloatingShift = 32
	DetachShift   = 10
	DetachMask    = 1<<FloatingShift - 1<<DetachShift
	OutsideFlag   = 1 << 9
	OutboundFlag  = 1 << 8
)

type FlowRecord struct {
	// Control holds the update under which the flow was last allowed, a count of the flows that this place has had,
	// and the state. It changes only by compare-and-swap, so no packet alters the record of a flow that is not its own.
	Control uint64
	FlowKey
	Seen uint32 // in ticks
	// Ack is what acknowledges the SYN-ACK. An outbound flow needs none, and has the policy.Moment at which it was opened.
	Ack uint32
}

const (
	StateMask  = 0xf
	StampShift = 24
	TickShift  = 24 // a tick is 17 ms
)

// The states of a FlowRecord. Those of a flow mean what they do in package flow.
const (
	Vacant = iota
	BeingWritten
	Datagram
	Opening
	Answered
	Established
	Closing
	InitiatorDone
	ResponderDone
)

// A flow is in one of two buckets, and a room has places for twice the records that it promises.
type Bucket [8]FlowRecord

// Piece is a fragment that has come lately.
type Piece struct {
	Datagram [2]uint64
	Time     uint64
	// It has these bytes of the datagram. The last piece claims all that could follow too.
	From, To uint32
	Size     uint32
	// CameTo is where the fragment ended that it came in, which may fill several places.
	CameTo uint32
	// Sent is one in a first piece that has been judged. Its to then covers all that has followed it.
	Sent uint8
	// Allowed is one if the VM sent the piece, or its datagram's first has been allowed.
	Allowed  uint8
	TTL, TOS uint8
	Data     [MaxPiece]byte
	// HeldUntil is in the future while a CPU writes the piece, or sends its datagram to the outside.
	HeldUntil uint64
	// LossAt, unless it is zero, is which of the room's drops counts the piece if it is overwritten while it waits for the rest.
	LossAt uint64
}

// MaxPiece is the payload of a fragment of 1,500 bytes.
const MaxPiece = 1480

// MaxRooms is about the most VMs that a host can have.
const MaxRooms = 4096

// The plain way is a veth pair within the switch that has no offloads, so the kernel finishes each packet that is sent into it.
// Its indexes are fixed, far above any port's, since the pinned state has no place for them.
const (
	PlainInDevice, PlainOutDevice = 1 << 30, 1<<30 + 1
)
