package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestLagIsThatOfMostHosts(t *testing.T) {
	const roundTrip = 3 * time.Millisecond
	now := time.Unix(1.7e9, 0)
	for name, try := range map[string]struct {
		of100    int // hosts that were last sent an update so long ago
		age      time.Duration
		answered bool
		want     time.Duration
	}{
		"an idle fleet":              {0, 0, false, roundTrip},
		"a tenth of the hosts stuck": {10, time.Second, false, roundTrip},
		"hosts that are behind":      {90, 100 * time.Millisecond, false, 200 * time.Millisecond},
		"senders that are behind":    {90, 100 * time.Millisecond, true, 100*time.Millisecond - DefaultPacing.Gap},
		"every host cut off":         {100, 5 * time.Second, false, 0},
	} {
		r := New(now, Config{Timing: rollout.DefaultTiming, Pacing: DefaultPacing})
		for slot := range int32(100) {
			l := &Link{r: r, trips: trips{roundTrip, roundTrip, roundTrip}, sentAt: now.Add(-time.Second)}
			if int(slot) < try.of100 {
				l.sentAt = now.Add(-try.age)
				if l.urgency.Store(paced); !try.answered {
					l.flight = 1
				}
			}
			r.links.add(3*slot, l, func() bool { return true }) // other replicas serve the slots between
		}
		for range 100 {
			if got := r.Lag(now); got != try.want {
				t.Fatalf("%s: %v, want %v", name, got, try.want)
			}
		}
	}
}
