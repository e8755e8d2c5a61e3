package witness

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/wire"
)

// A summons tells a host that the leader misses it, and names a controller that serves. It grants nothing,
// so a late or doubled one costs a renewal at most. It is sealed with a key that the host has for one of its
// witnesses, since those outlast a restart of its agent.

// Summon makes a controller's summons.
func Summon(secret wire.Key, epoch id.Epoch, host, seat id.Host, controller string) []byte {
	m := message{Kind: summons, Epoch: epoch, Host: host, Witness: seat, Nonce: mark(controller)}
	return m.seal(KeyFor(KeyFor(secret, seat), host))
}

// Summoned reports whether a datagram is a summons for the host, and which of the controllers it names, if any.
func Summoned(datagram []byte, epoch id.Epoch, host id.Host, panel wire.Panel, controllers func() []string) (by string, ok bool) {
	m, ok := parse(datagram, summons)
	i := slices.IndexFunc(panel.Seats, func(s wire.Seat) bool { return s.Host == m.Witness })
	if !ok || m.Epoch != epoch || m.Host != host || i < 0 || !sealedBy(datagram, panel.Seats[i].Key) {
		return "", false
	}
	for _, addr := range controllers() {
		if mark(addr) == m.Nonce {
			return addr, true
		}
	}
	return "", true
}

// mark stands for an address, which would not fit.
func mark(controller string) wire.Nonce {
	sum := sha256.Sum256([]byte(controller))
	return wire.Nonce(binary.BigEndian.Uint64(sum[:]))
}
