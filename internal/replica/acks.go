package replica

import (
	"encoding/binary"
	"errors"

	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/rollout"
)

// The leader reads every acknowledgement of the fleet, so they are packed by hand:
// host, token, head, leased session, then the number of loading tenants and each of those.
const ackSize = 4 + 3*8 + 4

var (
	le          = binary.LittleEndian
	errCutShort = errors.New("a list of acknowledgements is cut short")
)

// encodeAcks returns nil if there are none.
func encodeAcks(acks []rollout.Ack) []byte {
	if len(acks) == 0 {
		return nil
	}
	b := make([]byte, 0, len(acks)*ackSize)
	for i := range acks {
		a := &acks[i]
		b = le.AppendUint64(le.AppendUint32(b, uint32(a.Host)), uint64(a.Token))
		b = le.AppendUint64(le.AppendUint64(b, uint64(a.Head)), uint64(a.Leased))
		b = le.AppendUint32(b, uint32(len(a.Loading)))
		for _, t := range a.Loading {
			b = le.AppendUint32(b, uint32(t))
		}
	}
	return b
}

func appendDecoded(acks []rollout.Ack, b []byte) ([]rollout.Ack, error) {
	for len(b) > 0 {
		if len(b) < ackSize || int(le.Uint32(b[28:])) > (len(b)-ackSize)/4 {
			return acks, errCutShort
		}
		a := rollout.Ack{Host: id.Host(le.Uint32(b)), Token: id.Token(le.Uint64(b[4:])), Head: id.Version(le.Uint64(b[12:])), Leased: id.Session(le.Uint64(b[20:]))}
		loading := le.Uint32(b[28:])
		for b = b[ackSize:]; loading > 0; loading-- {
			a.Loading, b = append(a.Loading, id.Tenant(le.Uint32(b))), b[4:]
		}
		acks = append(acks, a)
	}
	return acks, nil
}
