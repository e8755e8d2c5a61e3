package witness

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Summons tells a host that the leader misses it, and names a controller that serves. It grants nothing,
// so a late or doubled one costs a renewal at most. It is sealed with a key that the host has for one of its
// witnesses, since those outlast a restart of its agent.
type Summons struct {
	// By is the controller's address. It is empty for a host that does not know it.
	By string
	// Crowd is how many hosts without a connection are summoned at once.
	Crowd int
}

// Summon makes a controller's summons.
func Summon(secret wire.Key, epoch id.Epoch, host, seat id.Host, s Summons) []byte {
	m := message{Kind: summons, Epoch: epoch, Host: host, Witness: seat, Session: id.Session(s.Crowd), Nonce: mark(s.By)}
	return m.seal(KeyFor(KeyFor(secret, seat), host))
}

// Summoned reads a datagram, if it is a summons for the host.
func Summoned(datagram []byte, epoch id.Epoch, host id.Host, panel wire.Panel, controllers func() []string) (s Summons, ok bool) {
	m, ok := parse(datagram, summons)
	i := slices.IndexFunc(panel.Seats, func(s wire.Seat) bool { return s.Host == m.Witness })
	if !ok || m.Epoch != epoch || m.Host != host || i < 0 || !sealedBy(datagram, panel.Seats[i].Key) {
		return s, false
	}
	s.Crowd = int(m.Session)
	for _, addr := range controllers() {
		if mark(addr) == m.Nonce {
			s.By = addr
		}
	}
	return s, true
}

// mark stands for an address, which would not fit.
func mark(controller string) wire.Nonce {
	sum := sha256.Sum256([]byte(controller))
	return wire.Nonce(binary.BigEndian.Uint64(sum[:]))
}
