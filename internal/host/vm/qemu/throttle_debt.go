package qemu

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// QEMU serves all of a guest's delayed requests at once as a snapshot begins and ends. It charges them, and delays the later ones
// for longer, but the next snapshot would free those too. So that waits until the guest is within its limits again.

// tally is what QEMU had served of a guest's requests by some time.
type tally struct {
	at                time.Time
	operations, bytes int64
}

// burst spans a snapshot.
type burst struct {
	from, to tally
	// limits is the guest's own pointer, as the snapshot began.
	limits *vm.Limits
}

// isPaid forgives the debt once the limits have changed, since the new ones say nothing of what was served under the old.
func (b burst) isPaid(now time.Time, limits *vm.Limits) bool {
	if limits == nil || limits != b.limits {
		return true
	}
	seconds := now.Sub(b.from.at).Seconds()
	within := func(served int64, rate float64) bool { return rate == 0 || float64(served) <= rate*seconds }
	return within(b.to.operations-b.from.operations, float64(limits.DiskIOPS)) && within(b.to.bytes-b.from.bytes, float64(limits.DiskMiB)*(1<<20))
}

// readTally leaves the tally as it is if QEMU does not answer.
func (g *guest) readTally(ctx context.Context, t *tally) {
	var devices []struct {
		Stats struct {
			Reads  int64 `json:"rd_operations"`
			Writes int64 `json:"wr_operations"`
			// The throttle counts requests that were merged as one.
			MergedReads  int64 `json:"rd_merged"`
			MergedWrites int64 `json:"wr_merged"`
			Read         int64 `json:"rd_bytes"`
			Written      int64 `json:"wr_bytes"`
		}
	}
	if g.execute(ctx, monitorTimeout, "query-blockstats", object{}, &devices) != nil {
		return
	}
	*t = tally{at: time.Now()}
	for _, d := range devices {
		t.operations += d.Stats.Reads + d.Stats.Writes - d.Stats.MergedReads - d.Stats.MergedWrites
		t.bytes += d.Stats.Read + d.Stats.Written
	}
}

func (g *guest) awaitLastBurstPaid(ctx context.Context) error {
	for {
		if last := g.lastBurst.Load(); last == nil || !g.running() || last.isPaid(time.Now(), g.limits.Load()) {
			return nil
		}
		if err := pause.For(ctx, pollEvery); err != nil {
			return err
		}
	}
}
