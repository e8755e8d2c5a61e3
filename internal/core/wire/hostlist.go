package wire

import (
	"encoding/binary"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// HostList is hosts in order. It is sent as the gaps between them, which take about three bytes each in a long one.
type HostList []id.Host

// MostHosts is the longest HostList. It takes about half a datagram.
const MostHosts = MaxDatagram / 2 / 3

// MarshalBinary implements encoding.BinaryMarshaler.
func (l HostList) MarshalBinary() ([]byte, error) {
	b, last := make([]byte, 0, 3*len(l)), id.Host(0)
	for _, host := range l {
		b, last = binary.AppendUvarint(b, uint64(host-last)), host
	}
	return b, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *HostList) UnmarshalBinary(b []byte) error {
	r, last := reader{rest: b}, id.Host(0)
	*l = nil
	for len(r.rest) > 0 {
		last += id.Host(r.varint())
		*l = append(*l, last)
	}
	return r.err()
}
