package replica

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// All that a lane keeps of a host has left the cache by its next round. So it is read ahead for a rack at a time.
// Each loop here follows one more pointer, and its misses overlap.

// prefetchLinks reads both ends and the middle of some hosts' links, and their keys.
func (l *Lane) prefetchLinks(slots []int32, toSend bool) {
	links, sum := l.rounds.links, uint64(0)
	for _, slot := range slots {
		k := &links[slot]
		sum += uint64(k.id) + uint64(k.profileAt) + uint64(k.failures) + uint64(l.rounds.marks[slot])
	}
	for _, slot := range slots {
		sum += links[slot].channel.Peek()
	}
	for _, slot := range slots {
		sum += links[slot].channel.PeekCipher(toSend)
	}
	l.scratch.prefetched += sum
}

// prefetchLogs reads what some hosts' updates will.
func (l *Lane) prefetchLogs(slots []int32) {
	links, sum := l.rounds.links, uint64(0)
	for _, slot := range slots {
		if tenants := links[slot].tenants; len(tenants) > 0 {
			sum += uint64(tenants[0]+tenants[len(tenants)/2]+tenants[len(tenants)-1]) + l.locals[slot].tenants
		}
	}
	l.scratch.touched = l.scratch.touched[:0]
	for _, slot := range slots {
		l.scratch.touched = l.touches.after(l.scratch.touched, links[slot].tenants, links[slot].head)
	}
	lacked := l.touchedLogs()
	for _, log := range lacked {
		sum += uint64(log.touched) + uint64(len(log.bytes))
	}
	for _, log := range lacked {
		if n := len(log.changes); n > 0 {
			sum += uint64(log.changes[n-1].start) + uint64(log.bytes[len(log.bytes)-1])
		}
	}
	l.scratch.prefetched += sum
}

// prefetchGathered reads what the acknowledgements in a relay's datagram will.
func (l *Lane) prefetchGathered(gathered []byte) {
	wire.EachGathered(gathered, func(_ id.Host, datagram []byte) {
		l.scratch.prefetched += uint64(l.slots.Peek(wire.HostOf(datagram)))
	})
	slots := make([]int32, 0, maxBundle)
	wire.EachGathered(gathered, func(_ id.Host, datagram []byte) {
		if slot, own := l.slots.Of(wire.HostOf(datagram)); own {
			slots = append(slots, slot)
		}
	})
	l.prefetchLinks(slots, false)
}

// prefetch reads, in the same way, the logs to which some edits will be added.
func (f *feed) prefetch(edits []rollout.Edit) {
	var room [32]*tenantFeed
	for some := range slices.Chunk(edits, len(room)) {
		for i := range some {
			f.prefetched += int(f.tenants.Peek(some[i].Tenant))
		}
		feeds := room[:0]
		for i := range some {
			if t := f.tenants.Get(some[i].Tenant); t != nil {
				feeds = append(feeds, t)
			}
		}
		for _, t := range feeds {
			if log := t.newest.Load(); log != nil {
				f.prefetched += int(log.index) + len(log.bytes) + log.localSize
			}
		}
	}
}
