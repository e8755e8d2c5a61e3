package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Every host is told of every join, so a fleet that starts all at once makes work by the square of its size,
// and the first to be leased could not renew. Hosts that have just booted therefore take turns.
const (
	turnsAtOnce = 64
	// longestTurn keeps hosts that fail as they join from holding up the rest.
	longestTurn = time.Second
)

// join is an agent's request for a session.
type join struct {
	link  *Link
	after id.Session
}

// turn lasts until the host has acknowledged its new session, so turns come more slowly when the log or the hosts are behind.
type turn struct {
	join
	began time.Time
}

// joinsDue returns the joins to propose now. The agents of the others ask again.
func (s *stepper) joinsDue(now time.Time, ledger *rollout.Ledger, asked []join) (due []*rollout.Join) {
	if len(asked) == 0 {
		return nil
	}
	s.turns = slices.DeleteFunc(s.turns, func(t turn) bool { return now.Sub(t.began) > longestTurn || t.done() })
	for _, j := range asked {
		l := j.link
		switch {
		case l.record.Token == l.hello.Token: // it has not booted since it last joined, so its lease may be running out
		case ledger.Panel().Has(l.host) || ledger.PreviousPanel().Has(l.host): // no fenced lease is lost without the witnesses
		case slices.ContainsFunc(s.turns, func(t turn) bool { return t.link == l }):
		case len(s.turns) < turnsAtOnce:
			s.turns = append(s.turns, turn{j, now})
		default:
			l.putOff()
			continue
		}
		due = append(due, &rollout.Join{
			Host: l.host, Token: l.hello.Token, After: j.after,
			Lease: l.r.cfg.Timing.Lease, Tunnel: l.hello.Tunnel, Witness: l.hello.Witness,
		})
	}
	return due
}

func (j join) done() bool {
	l := j.link
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err != nil || (l.record.Latest != j.after && l.acked.Head >= l.record.Latest.Joined())
}

// putOff has the host's standing repeated, so that its agent does not give up on this replica.
// That waits for a read, since it should give up on one that is cut off.
func (l *Link) putOff() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asked = wire.Renew{} // it has no session to renew
	l.awaitRead()
}
