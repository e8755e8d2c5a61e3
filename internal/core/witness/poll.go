package witness

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Poll is one request to one panel for one session.
type Poll struct {
	asked   message
	seats   []wire.Seat
	vouched []bool
	count   int
}

// Ask sends a request to every seat.
func Ask(epoch id.Epoch, host id.Host, session id.Session, nonce wire.Nonce, panel wire.Panel, send func(policy.Endpoint, []byte)) *Poll {
	p := &Poll{
		asked: message{Kind: request, Epoch: epoch, Host: host, Session: session, Nonce: nonce},
		seats: panel.Seats, vouched: make([]bool, len(panel.Seats)),
	}
	for _, s := range p.seats {
		m := p.asked
		m.Witness = s.Host
		send(s.Addr, m.seal(s.Key))
	}
	return p
}

// Count takes a datagram, and reports whether it is the vouch that makes this poll's majority.
func (p *Poll) Count(datagram []byte) bool {
	m, ok := parse(datagram, vouch)
	want := p.asked
	want.Kind, want.Witness = vouch, m.Witness
	if !ok || m != want {
		return false
	}
	i := slices.IndexFunc(p.seats, func(s wire.Seat) bool { return s.Host == m.Witness })
	if i < 0 || p.vouched[i] || !sealedBy(datagram, p.seats[i].Key) {
		return false
	}
	p.vouched[i] = true
	p.count++
	return p.count == rollout.Majority(len(p.seats))
}
