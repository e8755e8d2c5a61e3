package core

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
)

func TestAWitnessResumesOnlyIfTheMemoHasAllThatItsFileLacks(t *testing.T) {
	now := time.Unix(1, 0)
	for lacks, want := range map[int]bool{0: true, changesKept: true, changesKept + 1: false} {
		cfg := Config{Filter: userspace.NewCore(userspace.Config{Token: 1, Now: func() time.Time { return now }}), Env: new(memory), Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.Default()}
		c := &Core{Config: cfg, epoch: 1, leasedUntil: now.Add(time.Second), witness: lease.NewWitness(0, now), memo: memo{Seated: true}}
		for range rollout.PanelSize {
			c.memo.Panel.Seats = append(c.memo.Panel.Seats, wire.Seat{})
		}
		c.witness.Resume(nil)
		c.keepRoster()
		for i := range lacks {
			longest := wire.Entry{Route: policy.Route{Host: id.Host(i + 1)}, Unfenced: id.Session(id.Forever)}
			if err := c.amendRoster([]wire.Entry{longest}, false); err != nil {
				t.Fatal(err)
			}
		}
		c.witness = lease.NewWitness(0, now)
		if err := c.resumeWitness(now); err != nil || c.witness.Informed() != want {
			t.Errorf("with a file that lacks %d changes: resumed %v, %v", lacks, c.witness.Informed(), err)
		}
	}
}
