package layout

import (
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// RefusalLane is a flow.Lane. It takes a page of its room.
type RefusalLane struct {
	// Added counts the entries that it has ever had, and LostAt is the latest At of those that were replaced.
	Added, LostAt uint64
	Entries       [flow.LaneSize]Refusal
}

// Refusal has its key in one word, so CPUs that race can miscount, but cannot make up a packet.
type Refusal struct {
	Key                 uint64 // the peer's address; the service; the protocol; the reason
	At, Packets, Caller uint64
}

// PortNote is a nat.Note. A room has a ring of them.
type PortNote struct {
	// Number counts the room's notes from one. It is written last.
	Number                uint64
	Since, At             uint32 // in ticks
	Addr, Peer            policy.Addr
	Port, Service, Caller uint16
	Proto                 uint16
}

// NotesPerPage is how many PortNotes a page has.
const NotesPerPage = 64

var (
	_ [PageSize - unsafe.Sizeof(RefusalLane{})]struct{}
	_ [PageSize - unsafe.Sizeof([NotesPerPage]PortNote{})]struct{}
)
