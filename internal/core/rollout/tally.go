package rollout

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Tally stands for the acknowledgements of many hosts. Each has acknowledged Head, has been leased, and is loading nothing.
//
// It names no filter. Whoever adds a host has applied Joined, and knows the host to have just one session, which began by then
// and is not fenced. So for any replica that has applied Joined, that session is the host's last to have begun by then, or the
// host has none so old. Package model checks this.
type Tally struct {
	_            struct{} `cbor:",toarray"`
	Head, Joined id.Version
	Hosts        []byte // four for each id
}

// Tallies are in the order of their heads.
type Tallies []Tally

// Add counts one host's acknowledgement.
func (ts *Tallies) Add(host id.Host, head, joined id.Version) {
	t := ts.of(head, joined)
	t.Hosts = binary.LittleEndian.AppendUint32(t.Hosts, uint32(host))
}

// Join adds the hosts of other tallies.
func (ts *Tallies) Join(others Tallies) {
	for _, other := range others {
		t := ts.of(other.Head, other.Joined)
		t.Hosts = append(t.Hosts, other.Hosts...)
	}
}

func (ts *Tallies) of(head, joined id.Version) *Tally {
	if n := len(*ts); n > 0 && (*ts)[n-1].Head == head && (*ts)[n-1].Joined == joined {
		return &(*ts)[n-1]
	}
	wanted := Tally{Head: head, Joined: joined}
	i, found := slices.BinarySearchFunc(*ts, wanted, func(a, b Tally) int {
		return cmp.Or(cmp.Compare(a.Head, b.Head), cmp.Compare(a.Joined, b.Joined))
	})
	if !found {
		*ts = slices.Insert(*ts, i, wanted)
	}
	return &(*ts)[i]
}

// Tally adds a host, and reports true, if a tally can say all that Ack would.
func (t *Tracker) Tally(to *Tallies, s int32) bool {
	c := &t.contacts[s]
	if c.plain && c.live {
		to.Add(t.HostOf(s), c.head, t.joined)
	}
	return c.plain && c.live
}

// HearTally is Hear for each host of a tally, whose slots it passes to heard.
// It reports false, and does nothing, if the ledger has yet to reach the tally's sessions.
func (t *Tracker) HearTally(now time.Time, tally *Tally, heard func(slot int32)) bool {
	if tally.Joined > t.ledger.version {
		return false
	}
	a, since := wire.Ack{Head: tally.Head, Leased: true}, now.Sub(t.began)
	var room [hostsAhead]slot
	for hosts := range slices.Chunk(tally.Hosts, 4*hostsAhead) {
		for _, s := range t.prefetch(room[:0], hosts) {
			a.Token = t.tokenAsOf(s, tally.Joined)
			if a.Token != 0 {
				t.hear(since, s, &a)
				heard(s)
			}
		}
	}
	return true
}

// hostsAhead is how many of a tally's hosts are read ahead together.
const hostsAhead = 64

// prefetch appends the slots of those of a tally's hosts that are known. It also reads what hear will, so that the cache misses overlap.
func (t *Tracker) prefetch(slots []slot, hosts []byte) []slot {
	var sum id.Version
	for rest := hosts; len(rest) >= 4; rest = rest[4:] {
		sum += id.Version(t.slots.Peek(id.Host(binary.LittleEndian.Uint32(rest))))
	}
	for rest := hosts; len(rest) >= 4; rest = rest[4:] {
		if s, known := t.slots.Of(id.Host(binary.LittleEndian.Uint32(rest))); known {
			slots = append(slots, s)
		}
	}
	for _, s := range slots {
		c := &t.contacts[s]
		sum += id.Version(c.token) + id.Version(c.heard) + t.paid[s] + t.newest[s] + t.reached[s]
	}
	t.prefetched = sum
	return slots
}

// tokenAsOf is that of a host's last session to have begun by a version, or zero.
func (t *Tracker) tokenAsOf(s slot, joined id.Version) (token id.Token) {
	if c := &t.contacts[s]; c.joined <= joined {
		return c.token
	}
	for i := range t.views[s] {
		if v := &t.views[s][i]; v.ID.Joined() <= joined {
			token = v.Token
		}
	}
	return token
}
