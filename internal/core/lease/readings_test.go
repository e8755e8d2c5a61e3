package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestAWitnessesClockNeitherShortensNorLengthensAWait(t *testing.T) {
	for _, rate := range []float64{0.4, 1, 1.5, 4, 100} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			w := newWorld(t, 1)
			began, seat := w.now, w.Panel().Seats[0]
			clock := func() time.Time { return began.Add(time.Duration(rate * float64(w.now.Sub(began)))) }
			witness := NewWitness(0, clock())
			witness.Inform(0, nil)
			witness.Renewed(0)
			const session = id.Session(1000)
			run := func(d time.Duration, head id.Version) {
				for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(timing.WitnessRenew) {
					v := witness.Vouches(clock())
					v.Addr, v.Token = seat.Addr, 77
					w.leader.Hear(w.now, seat.Host, head, v)
				}
			}
			run(timing.Horizon, w.Version())
			vouched := w.now.Add(-time.Millisecond)
			w.now = vouched
			if !witness.Asked(clock(), 2, askFor(session, clock(), 0), true) {
				t.Fatal("the witness did not vouch")
			}
			w.now = w.now.Add(time.Millisecond)
			run(timing.Fence, w.Version())
			fence := session.Joined() + 1
			witness.Reset(fence, nil)
			run(timing.WitnessRenew, fence)

			last, known := w.leader.lastVouch(&rollout.View{Session: rollout.Session{ID: session, FencedAt: fence}})
			if !known || last.Before(vouched) || rate < 100 && last.Sub(vouched) > timing.Fence/2 || rate <= 1.5 && last.Sub(vouched) > timing.WitnessRenew {
				t.Errorf("the leader dates the vouch %v late, and knows it: %v", last.Sub(vouched), known)
			}
		})
	}
}
