package flow

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The bounds of RoomFor.
const (
	MinRoom = 1 << 14
	MaxRoom = 1 << 18
)

// RoomFor is how many records a VM of this size has: 32 for each MiB, rounded up to a power of two.
func RoomFor(memoryMB uint32) int {
	wanted := min(max(32*uint64(memoryMB), MinRoom), MaxRoom)
	return 1 << bits.Len64(wanted-1)
}

// sweepGap spaces the searches of a full Room for peers that are gone, so that refused packets stay cheap.
const sweepGap = time.Second

// records keeps the established connections apart, so that no flood of other flows can push one out.
type records struct {
	established, others queue
	sweepAfter          time.Duration
	// floating is the address of all that have one.
	floating policy.Addr
}

// queue holds records in the order of their last packets. Its zero value is empty.
type queue struct{ *simplelru.LRU[key, record] }

func (q queue) peek(k key) (record, bool) {
	if q.LRU == nil {
		return record{}, false
	}
	return q.Peek(k)
}

func (q queue) len() int {
	if q.LRU == nil {
		return 0
	}
	return q.Len()
}

func (q queue) remove(k key) {
	if q.LRU != nil {
		q.Remove(k)
	}
}

func (q queue) expire(now time.Duration) {
	for q.len() > 0 {
		if _, oldest, _ := q.GetOldest(); !oldest.expired(now) {
			return
		}
		q.RemoveOldest()
	}
}

// find returns a zero record unless the flow has one that lives.
func (rs *records) find(k key, now time.Duration) (record, bool) {
	r, ok := rs.established.peek(k)
	if !ok {
		r, ok = rs.others.peek(k)
	}
	if ok && r.expired(now) {
		rs.remove(k)
		return record{}, false
	}
	return r, ok
}

func (rs *records) remove(k key) {
	rs.established.remove(k)
	rs.others.remove(k)
}

func (rs *records) put(k key, r record, now time.Duration) {
	to, from := &rs.others, &rs.established
	if r.state == established {
		to, from = from, to
	}
	if to.LRU == nil {
		to.LRU, _ = simplelru.NewLRU[key, record](math.MaxInt, nil) // fails only for a size below 1
	}
	r.seen = now
	rs.floating = cmp.Or(r.floating, rs.floating)
	from.remove(k)
	to.Add(k, r)
}

// makeRoom reports whether one more record fits, having evicted what it may.
func (rs *records) makeRoom(size int, table *policy.Table, now time.Duration) bool {
	rs.others.expire(now)
	rs.established.expire(now)
	switch {
	case rs.established.len()+rs.others.len() < size:
	case rs.others.len() > 0:
		rs.others.RemoveOldest()
	case now >= rs.sweepAfter:
		rs.sweepAfter = now + sweepGap
		for _, k := range rs.established.Keys() {
			if vm, _ := table.Lookup(k.peerAddr); vm != k.peerVM {
				rs.established.Remove(k)
			}
		}
	}
	return rs.established.len() < size
}
