package replica

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/core/witness"
)

// keptEdits is the largest buffer that a link keeps between updates.
const keptEdits = 16 << 10

// build makes the link's next update, or returns nil if the host lacks nothing.
func (l *Link) build() (*wire.Update, error) {
	s, ledger := &l.stream, l.r.state.Ledger()
	switch {
	case !s.whole && l.record.ChangedAt() <= s.sent:
	case !l.r.state.Admits(l.host, l.key):
		return nil, refusedUnknown
	case l.record.Cloned && slices.Contains(l.record.Superseded, l.hello.Token):
		return nil, refusedClone
	}
	u := &s.update
	if cap(u.Edits) > keptEdits {
		u.Edits = nil
	}
	*u = wire.Update{Seq: s.seq + 1, Edits: u.Edits[:0]}
	if s.policy(u, ledger, l.r.feed, l.record) {
		changed := l.describe(u) || s.loadChanged()
		if !changed && u.Renewed == 0 && len(u.Edits)+len(u.Chunks)+len(u.Drops)+len(u.Directory) == 0 {
			return nil, nil
		}
		s.sent, s.whole, s.restate = u.To, false, false
	}
	s.seq++
	return u, nil
}

// describe adds what concerns the host itself, and reports whether any of that has changed.
func (l *Link) describe(u *wire.Update) bool {
	s, state, ledger := &l.stream, l.r.state, l.r.state.Ledger()
	if l.covered.Nonce != 0 {
		if live := l.record.Live(); live != nil && live.ID == l.covered.Session && live.Token == l.hello.Token {
			u.Renewed = l.covered.Nonce
		}
		l.covered = wire.Renew{}
	}
	if s.whole || s.restate || l.record.ChangedAt() > s.sent {
		u.Standing = &wire.Standing{Latest: l.record.Latest, Key: witness.KeyFor(ledger.Secret(), l.host)}
		// An agent that comes back at other addresses must join again to make them known.
		if live := l.record.Live(); live != nil && live.Token == l.hello.Token && live.Witness == l.hello.Witness && l.record.Tunnel == l.hello.Tunnel {
			u.Standing.Session, u.Standing.Lease = live.ID, live.Lease
		}
	}
	if panel := ledger.Panel(); s.whole || panel.ID > s.sent {
		u.Panel = &wire.Panel{ID: panel.ID}
		for _, seat := range panel.Seats {
			key := witness.KeyFor(witness.KeyFor(ledger.Secret(), seat.Host), l.host)
			u.Panel.Seats = append(u.Panel.Seats, wire.Seat{Host: seat.Host, Addr: seat.Addr, Key: key})
		}
	}
	if network, at := ledger.Network(); s.whole || at > s.sent {
		u.Network = new(network)
	}
	if u.Controllers = state.HostsAddrs(s.sent); s.whole {
		u.Controllers = state.HostsAddrs(0)
	}
	if s.whole || l.r.feed.reassignedSince(l.record, s.sent) {
		specs, _ := state.Assignments(l.host)
		u.VMs = new(append([]vm.Spec{}, specs...)) // never nil, which would be sent as no list at all
	}
	return u.Standing != nil || u.Panel != nil || u.Network != nil || u.Controllers != nil || u.VMs != nil
}
