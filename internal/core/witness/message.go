// Package witness lets hosts keep each other's leases alive while no controller answers.
// It does no I/O and reads no clock.
//
// A host whose renewal is late asks the panel, over UDP. A majority's answers to
// one request extend its lease from the time of asking. In return the controllers
// start the wait for a fenced lease only once too few witnesses are left who do not know of the fence.
package witness

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// KeyFor derives a key: a witness's own from the cluster's secret, and from
// that the one it shares with each host. No host can so speak as another.
func KeyFor(parent wire.Key, h id.Host) wire.Key {
	return sum(parent, binary.BigEndian.AppendUint32([]byte("key"), uint32(h)))
}

func sum(key wire.Key, data []byte) wire.Key {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(data)
	return wire.Key(mac.Sum(nil))
}

type kind uint8

// A new format takes new kinds.
const (
	request kind = 1
	vouch   kind = 2
	summons kind = 3
)

// message is a request, the vouch that repeats it, or a summons. A witness that will not vouch is silent.
type message struct {
	Kind    kind
	Epoch   id.Epoch
	Host    id.Host
	Witness id.Host
	Session id.Session
	Nonce   wire.Nonce
}

const bodySize = 33

// MessageSize is the size of every datagram.
const MessageSize = bodySize + sha256.Size

func (m *message) seal(key wire.Key) []byte {
	b, _ := binary.Append(make([]byte, 0, MessageSize), binary.BigEndian, m) // its size is fixed
	mac := sum(key, b)
	return append(b, mac[:]...)
}

// parse reads a datagram of one kind, which is not to be trusted until sealedBy says so.
func parse(b []byte, want kind) (m message, ok bool) {
	if len(b) != MessageSize || kind(b[0]) != want {
		return m, false
	}
	_, err := binary.Decode(b, binary.BigEndian, &m)
	return m, err == nil
}

func sealedBy(b []byte, key wire.Key) bool {
	mac := sum(key, b[:bodySize])
	return hmac.Equal(mac[:], b[bodySize:])
}
