package rollout

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// watched is one joined host, as a replica hears it.
type watched struct {
	*Tracker
	now  time.Time
	live Writer
}

func newWatched() *watched {
	l, now := NewLedger(), time.Unix(1e9, 0)
	w := &watched{NewTracker(now, l.Freeze()), now, l}
	l.Next()
	l.AddHost(1, "")
	l.Apply(&Command{Join: &Join{Host: 1, Token: 1, Lease: timing.Lease}})
	w.Applied(now, l.Freeze(), l.Events())
	return w
}

// hears takes a request that was made at a time on the host's clock.
func (w *watched) hears(at time.Duration, leased, dark bool) {
	h := w.ledger.Host(1)
	a := &wire.Ack{Token: 1, Head: w.ledger.Version(), Leased: leased, Request: &wire.Request{ID: wire.RequestID{At: int64(at)}, Session: h.Latest, Dark: dark}}
	w.Hear(w.now, h.slot, a)
	w.HearDark(w.now, h.slot, a.Request)
	w.Sightings.Hear(w.now, 1, a.SaysOfLease())
}

func (w *watched) is(t *testing.T, when string, lit bool, state HostState) {
	t.Helper()
	seen := w.Sightings.Of(w.now, SessionRef{Host: 1, Session: w.ledger.Host(1).Latest})
	if got := w.AppendHosts(nil, w.now, 0, 1)[0].State; seen.Lit() != lit || got != state {
		t.Errorf("%s, it is lit: %v, and listed as %s", when, seen.Lit(), got)
	}
}

func TestOnlyAFreshRequestShowsALease(t *testing.T) {
	w := newWatched()
	w.hears(1, false, false)
	w.is(t, "before it has said that it has a lease", false, HostUnknown)
	w.hears(2, true, false)
	w.is(t, "once it has", true, HostLeased)
	w.now = w.now.Add(timing.Lease + 1)
	w.is(t, "a lease later", false, HostQuiet)
	w.hears(2, true, false)
	w.is(t, "after a copy of that request", false, HostUnknown)
}

func TestADarkHostThatTakesChangesIsNotLit(t *testing.T) {
	w := newWatched()
	w.hears(1, true, false)
	for at := timing.Renew; at <= 2*timing.Lease; at += timing.Renew {
		w.now = w.now.Add(timing.Renew)
		w.live.Next()
		w.Applied(w.now, w.live.Freeze(), w.live.Events())
		w.hears(at, true, true)
	}
	w.is(t, "while it says that it is dark", false, HostDown)
	w.hears(3*timing.Lease, true, false)
	w.is(t, "at its first request with a lease", true, HostLeased)
	w.hears(2*timing.Lease, true, true)
	w.is(t, "after a late copy of a dark one", true, HostLeased)
}

func TestAShortLapseIsNotListedAsDown(t *testing.T) {
	w := newWatched()
	w.hears(1, true, false)
	w.hears(2, true, true)
	w.is(t, "at its first dark request", false, HostUnknown)
}

func TestAWordSpeaksOnlyForItsOwnHostAndSession(t *testing.T) {
	var s Sightings
	now := time.Unix(1e9, 0)
	s.Hear(now, 1, wire.LeaseWord{Session: 5, At: 9, State: wire.LeaseRunning})
	for _, ref := range []SessionRef{{Host: 1, Session: 5}, {Host: 1, Session: 6}, {Host: 2, Session: 5}} {
		if lit := s.Of(now, ref).Lit(); lit != (ref == SessionRef{Host: 1, Session: 5}) {
			t.Errorf("%+v is lit: %v", ref, lit)
		}
	}
	// The host has rebooted, so its clock has begun again.
	s.Hear(now, 1, wire.LeaseWord{Session: 6, At: 1, State: wire.LeaseOver})
	s.Hear(now, 1, wire.LeaseWord{Session: 5, At: 10, State: wire.LeaseRunning})
	if old, current := s.Of(now, SessionRef{Host: 1, Session: 5}), s.Of(now, SessionRef{Host: 1, Session: 6}); old.Lit() || current.Lease != wire.LeaseOver {
		t.Errorf("after a late word of the old session, that is %+v, and the new one %+v", old, current)
	}
}

func TestAHostThatHasNotRejoinedAfterARestoreMayHaveALease(t *testing.T) {
	w := newWatched()
	w.live.Next()
	w.live.Restore(2, 0)
	w.Tracker = NewTracker(w.now, w.live.Freeze()) // as a replica that loads the restored state
	w.is(t, "during the hold", false, HostUnknown)
}
