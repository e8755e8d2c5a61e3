package wire

import (
	"encoding/binary"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Entry is what every host knows of another. A later entry for a host replaces an earlier one.
type Entry struct {
	policy.Route
	// Routed says that the entry has the whole Route, and not only its Host. A fence leaves the route
	// as it was, and every host hears of it, so it takes half the room and none of a filter's time.
	Routed bool
	// Unfenced divides the host's sessions: all before it are fenced, and no other is. It is zero for a host that was removed.
	// It stays true when a host that has no session joins, so no other host need hear of that.
	Unfenced id.Session
}

// AppendEntry adds an entry to Update.Directory.
func AppendEntry(b []byte, e Entry) []byte {
	b = binary.AppendUvarint(le.AppendUint32(b, uint32(e.Host)), uint64(e.Unfenced)<<1|uint64(flag(e.Routed, 1)))
	if !e.Routed {
		return b
	}
	return binary.AppendUvarint(appendEndpoint(b, e.Tunnel), uint64(e.RestsFor)<<32|uint64(e.NAT)) // one byte, for most hosts
}

// ParseEntries reads Update.Directory, or several that follow one another.
func ParseEntries(directories ...[]byte) (list []Entry, err error) {
	const usualSize = 12
	for _, b := range directories {
		list = slices.Grow(list, len(b)/usualSize)
		r := reader{rest: b}
		for len(r.rest) > 0 {
			list = append(list, r.entry())
		}
		if r.bad {
			return nil, ErrMalformed
		}
	}
	return list, nil
}

func (r *reader) entry() (e Entry) {
	e.Host = id.Host(r.fixed(4))
	session := r.varint()
	e.Unfenced, e.Routed = id.Session(session>>1), session&1 != 0
	if e.Routed {
		e.Tunnel = r.endpoint()
		nat := r.varint()
		e.NAT, e.RestsFor = policy.Addr(nat), uint32(nat>>32)
	}
	return e
}
