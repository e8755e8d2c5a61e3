package nat

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A filter notes a flow with the first packet that its VM sends, and again with any that comes NoteEvery or more after the last note.
// So every packet that leaves from the NAT address follows a note of its flow by less than that, and no end of a flow need be seen.
const (
	NoteEvery = 30 * time.Second
	// MaxNotes is how many notes a filter keeps for one VM until they are taken. It loses the oldest.
	MaxNotes = 1 << 12
)

// Use is a masqueraded flow.
type Use struct {
	// Public is what the peer sees. An echo's identifier counts as its port, and its Peer has none.
	Public, Peer policy.Endpoint
	// Caller is the VM's own port.
	Caller uint16
	Proto  uint8
}

// Note says that a flow sent a packet At a time. Since is the same, unless an open connection has held the port from an earlier note on.
type Note struct {
	Use
	Since, At time.Duration
}

// Notes are one VM's, oldest first.
type Notes struct {
	Owner
	// Now is when they were taken, on the clock that dates them.
	Now  time.Duration
	List []Note
	// Lost says that earlier ones found no room.
	Lost bool
}

// noteUse comes before the mapping learns of the packet.
func (t *Table) noteUse(m *mapping, p *packet.Packet, now time.Duration) {
	if m.noted && now-m.notedAt < NoteEvery {
		return
	}
	n := Note{Use{policy.Endpoint{Addr: t.Addr, Port: m.outer.port}, policy.Endpoint{Addr: m.addr, Port: m.service.port}, m.port, m.proto}, now, now}
	if m.noted && m.isOpen() && p.Flags&packet.SYN == 0 {
		n.Since = m.notedAt
	}
	m.noted, m.notedAt = true, now
	if t.notes == nil {
		t.notes = map[Owner]Notes{}
	}
	kept := t.notes[m.Owner]
	if len(kept.List) == MaxNotes {
		kept.List, kept.Lost = kept.List[1:], true
	}
	kept.List = append(kept.List, n)
	t.notes[m.Owner] = kept
}

// TakeNotes gives each note out once.
func (t *Table) TakeNotes(now time.Duration) (all []Notes) {
	for owner, notes := range t.notes {
		notes.Owner, notes.Now = owner, now
		all = append(all, notes)
	}
	t.notes = nil
	return all
}
