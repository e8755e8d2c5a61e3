package replica

import (
	"encoding/binary"
	"errors"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// What replicas pass on is packed by hand: the number of Reaches, those, and then whole acknowledgements.
const (
	reachSize = 4 + 8 // host, version
	// host, token, head, leased session, then the number of loading tenants and each of those
	ackSize = 4 + 3*8 + 4
)

var (
	le          = binary.LittleEndian
	errCutShort = errors.New("a list of acknowledgements is cut short")
)

// encodeAcks returns nil if there are none.
func encodeAcks(reaches []rollout.Reach, acks []rollout.Ack) []byte {
	if len(reaches)+len(acks) == 0 {
		return nil
	}
	b := le.AppendUint32(make([]byte, 0, 4+len(reaches)*reachSize+len(acks)*ackSize), uint32(len(reaches)))
	for _, r := range reaches {
		b = le.AppendUint64(le.AppendUint32(b, uint32(r.Host)), uint64(r.Version))
	}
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

func (m *mail) addRelayed(b []byte) error {
	if len(b) < 4 || int(le.Uint32(b)) > (len(b)-4)/reachSize {
		return errCutShort
	}
	reaches := le.Uint32(b)
	for b = b[4:]; reaches > 0; reaches-- {
		m.reaches, b = append(m.reaches, rollout.Reach{Host: id.Host(le.Uint32(b)), Version: id.Version(le.Uint64(b[4:]))}), b[reachSize:]
	}
	for len(b) > 0 {
		if len(b) < ackSize || int(le.Uint32(b[28:])) > (len(b)-ackSize)/4 {
			return errCutShort
		}
		a := rollout.Ack{Host: id.Host(le.Uint32(b)), Token: id.Token(le.Uint64(b[4:])), Head: id.Version(le.Uint64(b[12:])), Leased: id.Session(le.Uint64(b[20:]))}
		loading := le.Uint32(b[28:])
		for b = b[ackSize:]; loading > 0; loading-- {
			a.Loading, b = append(a.Loading, id.Tenant(le.Uint32(b))), b[4:]
		}
		m.relayed = append(m.relayed, a)
	}
	return nil
}
