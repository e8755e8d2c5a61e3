package program

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// The agent reads and writes a moving VM's records itself, in the form that records.go gives them.

// ReadRecord reports false for a place that has no flow, or one that a detachment has ended.
func ReadRecord(room *layout.RoomHeader, r *layout.FlowRecord, now time.Duration) (flow.Carried, bool) {
	state := r.Control & layout.StateMask
	if state < layout.Datagram {
		return flow.Carried{}, false
	}
	c := flow.Carried{
		PeerAddr: policy.Addr(r.Where >> 32), Caller: uint16(r.Where >> 16), Service: uint16(r.Where), Proto: uint8(r.Who),
		Outbound: r.Who&layout.OutboundFlag != 0, State: uint8(state - layout.Datagram), Ack: r.Ack, Seen: TimeOf(r.Seen, now),
	}
	if c.Outbound {
		c.Ack, c.Opened = 0, openedAt(r, now)
	}
	if r.Who&layout.OutsideFlag != 0 {
		c.Floating = policy.Addr(r.Who >> layout.FloatingShift)
	} else {
		c.PeerVM = id.VM(r.Who >> layout.PeerShift)
	}
	return c, c.Floating == 0 || r.Who&layout.DetachMask == room.Detachments<<layout.DetachShift&layout.DetachMask
}

// TimeOf is when a tick began, on the program's clock.
func TimeOf(tick uint32, now time.Duration) time.Duration {
	ticks := now >> layout.TickShift
	return (ticks + Lag - time.Duration(uint32(ticks)+Lag-tick)) << layout.TickShift
}

// Import is flow.Room.Import, into empty buckets. No record bears a stamp, so the program judges each flow afresh.
func Import(room *layout.RoomHeader, buckets []layout.Bucket, cargo flow.Cargo, floating policy.Addr, now time.Duration) {
	if room.Detachments != 0 {
		floating = 0
	}
	used := make([]int, len(buckets))
	for _, established := range []bool{true, false} { // Connections get their places first.
		for _, c := range cargo.Records {
			state := uint64(c.State) + layout.Datagram
			if !c.Lands(cargo.Now, floating) || (state == layout.Established) != established {
				continue
			}
			key := keyOf(&c)
			choices := bucketsOf(room, key)
			b := slices.MinFunc(choices[:], func(x, y uint64) int { return cmp.Compare(used[x], used[y]) })
			if used[b] == Ways {
				continue
			}
			key.Who |= uint64(c.Floating) << layout.FloatingShift
			seen := uint32((now - (cargo.Now - c.Seen)) >> layout.TickShift)
			buckets[b][used[b]] = layout.FlowRecord{Control: state, FlowKey: key, Seen: seen, Ack: cmp.Or(uint32(cargo.Local(c.Opened, now)), c.Ack)}
			used[b]++
		}
	}
}

// keyOf and bucketsOf are hashFlow.
func keyOf(c *flow.Carried) layout.FlowKey {
	who := uint64(c.PeerVM)<<layout.PeerShift | uint64(c.Proto)
	if c.PeerVM == 0 {
		who |= layout.OutsideFlag
	}
	if c.Outbound {
		who |= layout.OutboundFlag
	}
	return layout.FlowKey{Who: who, Where: uint64(c.PeerAddr)<<32 | uint64(c.Caller)<<16 | uint64(c.Service)}
}

func bucketsOf(room *layout.RoomHeader, key layout.FlowKey) [2]uint64 {
	hash := key.Where
	for _, word := range [...]uint64{room.Seeds[0], key.Who, room.Seeds[1]} {
		hash = (hash ^ hash>>32 ^ word) * layout.HashFactor
	}
	mask := uint64(room.Records>>2 - 1)
	return [2]uint64{hash >> 48 & mask, hash >> 32 & mask}
}
