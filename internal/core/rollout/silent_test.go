package rollout

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestOnlyALiveSessionThatIsNotHeardIsSilent(t *testing.T) {
	l, now := NewLedger(), time.Unix(1e9, 0)
	tracker, later := NewTracker(now, l), now.Add(timing.Lease)
	join := func(at time.Time, h id.Host) {
		l.Next()
		l.AddHost(h, "")
		l.Apply(&Command{Join: &Join{Host: h, Token: 1, Lease: timing.Lease}})
		tracker.Applied(at, l.Events())
	}
	join(now, 1)
	join(now, 2)
	join(later, 3)
	tracker.Hear(later, l.Host(2).slot, &wire.Ack{Token: 1, Head: l.Version(), Leased: true})
	if got, want := tracker.Silent(later.Add(timing.Renew)), []SessionRef{{Host: 1, Session: l.Host(1).Latest}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// listedAfter has a host say that it is dark for a while, and then perhaps acknowledge a change.
func listedAfter(dark time.Duration, takesAChange bool) bool {
	l, began := NewLedger(), time.Unix(1e9, 0)
	tracker, now := NewTracker(began, l), began
	l.Next()
	l.AddHost(1, "")
	l.Apply(&Command{Join: &Join{Host: 1, Token: 1, Lease: timing.Lease}})
	tracker.Applied(now, l.Events())
	h := l.Host(1)
	for d := time.Duration(0); d <= dark; d += timing.Renew {
		now = began.Add(d)
		tracker.Hear(now, h.slot, &wire.Ack{Token: 1, Head: l.Version(), Leased: true})
		tracker.HearDark(now, h.slot, &wire.Request{ID: wire.RequestID{At: int64(d)}, Session: h.Latest, Dark: true})
	}
	if takesAChange {
		l.Next()
		tracker.Applied(now, l.Events())
		tracker.Hear(now, h.slot, &wire.Ack{Token: 1, Head: l.Version(), Leased: true})
	}
	return len(tracker.Silent(now)) > 0
}

func TestAHostThatIsHeardButStaysDarkIsSilent(t *testing.T) {
	if !listedAfter(2*timing.Lease, false) {
		t.Error("a host that has long been dark is not listed")
	}
	if listedAfter(timing.Fence, false) {
		t.Error("a short lapse is listed")
	}
}

func TestKnownADarkHostThatTakesChangesIsNotSilent(t *testing.T) {
	known.Issue(t, !listedAfter(2*timing.Lease, true))
}
