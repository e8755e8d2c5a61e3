package witness

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Roster is a host's side as a witness: the sessions that were unfenced at its head.
// Every host keeps one, so that any can be given a seat.
type Roster struct {
	epoch id.Epoch
	head  id.Version
	live  map[id.Host]id.Session
}

// NewRoster returns a roster that knows of no version of the epoch.
func NewRoster(epoch id.Epoch) *Roster { return &Roster{epoch: epoch, live: map[id.Host]id.Session{}} }

// Update takes the roster to a new head. It must come before the host acknowledges that head.
func (r *Roster) Update(head id.Version, entries []wire.Entry) {
	r.head = head
	for _, e := range entries {
		if e.Session == 0 {
			delete(r.live, e.Host)
		} else {
			r.live[e.Host] = e.Session
		}
	}
}

// Answer returns the vouch for a request, or nil. A session newer than the head
// gets one too: this witness cannot have acknowledged its fence, which is newer still.
func (r *Roster) Answer(self id.Host, own wire.Key, datagram []byte) []byte {
	m, ok := parse(datagram, request)
	if !ok || m.Witness != self || m.Epoch != r.epoch || m.Session == 0 {
		return nil
	}
	key := KeyFor(own, m.Host)
	if !sealedBy(datagram, key) || (m.Session != r.live[m.Host] && m.Session.Joined() <= r.head) {
		return nil
	}
	m.Kind = vouch
	return m.seal(key)
}
