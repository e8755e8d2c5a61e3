package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// pushes is what a host has lately been sent unasked. Each update repeats the last, and nothing paces them.
// So on a slow link they would crowd out the host's answers, and it would not even learn that it is behind.
type pushes struct {
	// The latest update was from pushedFrom, at pushedAt. The first from that head was at movedAt.
	pushedFrom        id.Version
	pushedAt, movedAt time.Duration
	// largest is the size of the largest update since the host last kept up, and repeats is that of all the others together.
	largest, repeats int
	// slowAt is zero, or when the host last said that its link is slow.
	slowAt time.Duration
}

// noteLink takes the host's word on its link. A late copy of an older word does not undo it.
func (p *pushes) noteLink(now time.Duration, slow bool) {
	if slow {
		p.slowAt = now
	} else if now-p.slowAt > timing.Lease {
		p.slowAt = 0
	}
}

const chokingRepeats = 3 * onePacket

// choke is for a host whose request says that answers do not reach it.
func (p *pushes) choke(now time.Duration) {
	p.pushedAt, p.repeats = now, chokingRepeats
}

// chases is true of another replica's host too, which is sent an update only once it is late.
func (s *rounds) chases(slot int32) bool { return s.links[slot].failures > 0 || !s.sendsTo(slot) }

func (s *rounds) notePushed(now time.Duration, slot int32, bytes int) {
	k := &s.links[slot]
	keepsUp := false
	if k.head > k.pushedFrom {
		keepsUp, k.movedAt = !s.chases(slot) || now-k.movedAt < 2*timing.Retry, now
	}
	if keepsUp || now-k.pushedAt > timing.Late {
		k.largest, k.repeats = 0, 0
	}
	k.pushedFrom, k.pushedAt = k.head, now
	if bytes > onePacket {
		k.largest, k.repeats = max(k.largest, bytes), k.repeats+min(k.largest, bytes)
	}
}

// choked reports that a host must pull whatever is over a packet, since a pull goes at its link's pace.
func (s *rounds) choked(slot int32) bool {
	k := &s.links[slot]
	return k.slowAt != 0 || s.chases(slot) && k.repeats >= chokingRepeats && s.chasedAt-k.pushedAt <= timing.Late
}

// spares reports that a slow link has just been sent an update. Even a packet for each of its tenants' changes could fill it.
func (s *rounds) spares(now time.Duration, slot int32) bool {
	k := &s.links[slot]
	if !s.sendsTo(slot) {
		return k.slowAt != 0 && !k.called && now-k.sentAt < timing.Renew
	}
	return k.slowAt != 0 && k.waitingSince != 0 && now-k.sentAt < 2*timing.Retry
}
