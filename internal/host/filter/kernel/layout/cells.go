package layout

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A StoreRef has the number of bits in a hash of a store's index, above the store's slot in its outer map.
type StoreRef uint32

const (
	SlotBits = 15
	SlotMask = 1<<SlotBits - 1
	RefBits  = 24

	// MaxStores is enough for a snapshot of all that a host may hold, beside the one in force, and two that are on their way out.
	MaxStores = 1 << SlotBits
)

var _ [MaxStores - 4*policy.MaxTenants]struct{}

func NewStoreRef(slot uint32, hashBits int) StoreRef {
	return StoreRef(uint32(hashBits)<<SlotBits | slot)
}

func (r StoreRef) Slot() uint32  { return uint32(r & SlotMask) }
func (r StoreRef) HashBits() int { return int(r >> SlotBits) }

// A store is an array of cells: a StoreHeader, the index, and then records.
type Cell [8]uint64

// A Sheet is as much of a store as one lookup finds.
type Sheet [1 << SheetBits]Cell

const SheetBits = 8

type StoreHeader struct{ Used, Keys uint32 }

// A Key is a kind of record above 32 bits that pick one. A word of the index has a key above the number of its newest record.
type Key uint64

const (
	// CellBits leaves a word of the index room for 63 kinds, and a store room for 4 GiB.
	CellBits   = 26
	HashFactor = 0x9e3779b97f4a7c15
)

// The kinds of record in a tenant's store.
const (
	BindingKey Key = (iota + 1) << 32 // by address: a binding
	IngressKey                        // by group: a tree of rules
	EgressKey
	FloatingKey   // by address of a VM on this host: a fact of its floating address, and the version since which it has had that
	BlocksKey     // by BlockShelf: a tree of blocks, each from version zero
	BlockKindsKey // a fact: the BlockKind of every shelf that has had a block
	DeadlinesKey  // by group: Bytes, as policy.Deadlines.Encode writes them
	EntriesKey    // by EntryShelf: a tree of the lists' entries, each of which has its list as its one group
	EntryKindsKey // a fact: the EntryKind of every shelf that has had an entry
	DomainKey     // by domain: a Domain
	RangesKey     // a tree of the tenant's ranges, each from version zero
)

// The kinds of record in the fleet's store. All but the trees are facts.
const (
	HeadKey          Key = (iota + 32) << 32 // the epoch and the head
	SecretsKey                               // one, so that the fact is present, and then policy.Secrets
	TenantKey                                // by tenant: its StoreRef, its floor, a checkpoint, and its kinds of block and of entry
	LocalKey                                 // by pool or floating address of a VM on this host: its tenant and, if that is a floating address, its own
	RouteKey                                 // by host: its tunnel's address and port, its NAT address and RestsFor
	TunnelAddrKey                            // by address: how many routes have it, and how many masquerade as it
	TunnelPortKey                            // by port: how many routes have it
	BehindKey                                // by tenant that lacks changes up to the head: one, and its own head
	KnownNATKey                              // policy.Network.KnownNAT
	ExpiredKey                               // policy.Expiry.Last
	PoolsKey                                 // a tree of the pools that are not floating
	FloatingPoolsKey                         // a tree
	ReservedKey                              // a tree of the controllers, and of the blocks that are not unicast
	ClosedKey                                // a tree of the closed networks
	ResolversKey                             // a tree
)

// Record starts every record. Nothing in a record changes once the index leads to it.
type Record struct {
	Update   uint64 // that wrote it
	Replaces uint32 // the record that holds before that update
	Cells    uint32
}

// A Fact is a few numbers. It is absent if the first is zero.
type Fact struct {
	Record
	Values [6]uint64
}

// Bytes starts a record whose later cells hold so many bytes. Only the next agent reads it.
type Bytes struct {
	Record
	Len uint64
}

// BlockShelf picks the tree of one direction's blocks on a policy.Prefix.Shelf. No shelf's address uses its last byte.
func BlockShelf(d policy.Direction, shelf policy.Prefix) Key {
	return BlocksKey | Key(shelf.Addr) | Key(shelf.Bits)<<2 | Key(d)
}

// BlockKind is a bit for all the shelves of one direction and size, so that the program looks only where the tenant has blocks.
func BlockKind(d policy.Direction, shelfBits uint8) uint64 { return 1 << (shelfBits + uint8(d)) }

// EntryShelf picks the tree of all the lists' entries on a shelf.
func EntryShelf(shelf policy.Prefix) Key { return EntriesKey | Key(shelf.Addr) | Key(shelf.Bits) }

// EntryKind is to entries what BlockKind is to blocks.
func EntryKind(shelfBits uint8) uint64 { return 1 << shelfBits }

// The places of those bits in a tenant's fact.
const BlockKindsAt, EntryKindsAt = 4, 5

// Binding is one form of the VM at an address.
type Binding struct {
	Record
	// VM has EndedFlag if the address has no VM from From on.
	VM id.VM
	// The address has had this VM on this host from Since on, and these groups from From on.
	Since, From id.Version
	Host        id.Host
	Second      id.Host // as in policy.VM
	Older       uint32  // the form before From, unless that is Since
	// Groups are in order, and end at a zero. If they do not fit they go on in a second cell.
	// A form that follows another within the window has that cell, and its policy.Tenures in a third.
	Groups [3]id.Group
}

const EndedFlag id.VM = 1 << 63

func (b *Binding) Ended() bool { return b.VM&EndedFlag != 0 }

// On reports whether the address has a VM that is bound to the host.
func (b *Binding) On(host id.Host) bool { return !b.Ended() && (b.Host == host || b.Second == host) }

type MoreGroups [16]id.Group

// Node is a rule, or bounds the rules in the cells that follow it. The root's record is the tree's.
type Node struct {
	Record
	Box
	// Rest counts its cells, and those after it in which no rule starts at an earlier service.
	Rest uint32
	// RestByAddr, unless it is zero, does the same for addresses.
	RestByAddr uint32
}

// Box is the peers, the services and the versions of a rule. A service is a protocol above a port.
type Box struct {
	Addrs, Groups, Services Span
	From, To                id.Version
}

// Span includes both of its ends.
type Span struct{ First, Last uint32 }

func (k Key) Kind() Key { return k >> 32 << 32 }

// A Checkpoint says that no update after this one changed a version before this one. So a flow that was allowed since
// need not be judged by those versions again, and an open flow pays for a long window only once. The zero value says nothing.
type Checkpoint struct {
	Update  uint64
	Version id.Version
}

const MostGroups = len(Binding{}.Groups) + len(MoreGroups{})

var _ [MostGroups - policy.MostLists]struct{}

func (s Span) Join(t Span) Span { return Span{min(s.First, t.First), max(s.Last, t.Last)} }

func (s Span) Order() uint64 { return uint64(s.First)<<32 | uint64(s.Last) }
