package replica

import (
	"fmt"
	"os"
	"time"
)

var counts struct {
	at                                                                        time.Duration
	rounds, alone, deferred, answers, relayed, omitted, chased, shared, racks int
	bytes, datagrams, pulls                                                   int
}

func (r *Replica) logCounts(now time.Duration) {
	if now-counts.at >= 2*time.Second {
		fmt.Fprintf(os.Stderr, "COUNTS leader=%v mine=%d trip=%v %+v\n", r.stepper.office != nil, r.rounds.mine, r.rounds.trip.Round(time.Millisecond/10), counts)
		var zero = counts
		zero.rounds, zero.alone, zero.deferred, zero.answers, zero.relayed, zero.omitted, zero.chased, zero.shared, zero.racks, zero.bytes, zero.datagrams, zero.pulls = 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0
		counts, counts.at = zero, now
	}
}
