package userspace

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
	expires instant
	packet.Reassembly
}

type datagramKey struct {
	peer  policy.End
	ipID  uint16
	proto uint8
}

// complete reports whether the journey now holds a whole datagram.
func (r *reassembler) complete(j *journey, peer policy.End) (bool, refusal) {
	if !j.IsFragment() {
		return true, refusal{}
	}
	r.partial = slices.DeleteFunc(r.partial, func(p partial) bool { return p.expires <= j.now })
	key := datagramKey{peer, j.IPID, j.Proto}
	i := slices.IndexFunc(r.partial, func(p partial) bool { return p.key == key })
	if i < 0 {
		if len(r.partial) == maxPartial {
			r.partial = slices.Delete(r.partial, 0, 1)
		}
		i = len(r.partial)
		r.partial = append(r.partial, partial{key: key, expires: j.now + partialLife})
	}
	whole, err := r.partial[i].Add(&j.Packet)
	if whole == nil && err == nil {
		return false, refusal{}
	}
	r.partial = slices.Delete(r.partial, i, i+1)
	if err != nil {
		return false, refusal{reason: BadFragment}
	}
	if j.Packet, err = packet.Parse(whole); err != nil {
		j.Bytes = whole
		return false, unreadable(err)
	}
	return true, refusal{}
}
