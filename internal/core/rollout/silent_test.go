package rollout

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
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
	if got, want := tracker.Silent(now.Add(timing.Renew)), []SessionRef{{Host: 1, Session: l.Host(1).Latest}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
