package flow

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const (
	// maxPartial bounds the datagrams that wait for fragments, for one VM and
	// one direction, and so their memory at 2 MiB. One more pushes out the oldest.
	maxPartial  = 32
	partialLife = 30 * time.Second
)

// reassembler puts datagrams together before they are judged, because only the
// first fragment shows the ports.
type reassembler struct {
	partial []partial // oldest first
}

type partial struct {
	key     datagramKey
	expires time.Duration
	packet.Reassembly
}

type datagramKey struct {
	peer     policy.End
	floating policy.Addr
	ipID     uint16
	proto    uint8
}

// GatherSent takes a packet from the VM, and reports whether the passage now holds a whole datagram.
func (r *Room) GatherSent(p *Passage) (bool, packet.Reason) { return r.partsOut.gather(p) }

// GatherReceived is GatherSent for a packet on its way to the VM.
func (r *Room) GatherReceived(p *Passage) (bool, packet.Reason) { return r.partsIn.gather(p) }

func (r *reassembler) gather(p *Passage) (bool, packet.Reason) {
	if !p.IsFragment() {
		return true, 0
	}
	r.partial = slices.DeleteFunc(r.partial, func(d partial) bool { return d.expires <= p.Now })
	key := datagramKey{p.Peer, p.Floating, p.IPID, p.Proto}
	i := slices.IndexFunc(r.partial, func(d partial) bool { return d.key == key })
	if i < 0 {
		if len(r.partial) == maxPartial {
			r.partial = slices.Delete(r.partial, 0, 1)
		}
		i = len(r.partial)
		r.partial = append(r.partial, partial{key: key, expires: p.Now + partialLife})
	}
	whole, err := r.partial[i].Add(&p.Packet)
	if whole == nil && err == nil {
		return false, 0
	}
	r.partial = slices.Delete(r.partial, i, i+1)
	if err != nil {
		return false, packet.BadFragment
	}
	if p.Packet, err = packet.Parse(whole); err != nil {
		p.Bytes = whole
		return false, packet.Malformed
	}
	return true, 0
}
