package admission

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// threadTimes is for how many nanoseconds this process's threads have run, and have waited for the kernel to run them.
// Go's own queues show only the work of this process, and not that other processes take its cores.
type threadTimes struct{ ran, waited int64 }

// readThreadTimes leaves out what it cannot read, such as a thread that has just ended.
func readThreadTimes() (sum threadTimes) {
	self, _ := procfs.Self()
	threads, _ := procfs.AllThreads(self.PID)
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		sum.ran += int64(stat.RunningNanoseconds)
		sum.waited += int64(stat.WaitingNanoseconds)
	}
	return sum
}

// starvedSince reports whether the threads have waited for longer than they ran.
func (t threadTimes) starvedSince(earlier threadTimes) bool {
	return t.waited-earlier.waited > t.ran-earlier.ran
}

// Watch tells the scheduler how long grants of leases take and, while writes queue, whether the machine gives this process the cores that it asks for.
func (q *Queue) Watch(ctx context.Context, grantDelay func() time.Duration) {
	var last threadTimes
	for pause.For(ctx, timing.Retry) == nil {
		var now threadTimes
		if q.Busy() {
			now = readThreadTimes()
		}
		starved := now != threadTimes{} && last != threadTimes{} && now.starvedSince(last)
		delay := grantDelay()
		q.tell(func(now time.Time) {
			q.scheduler.SetStarved(starved)
			q.scheduler.SetGrantDelay(now, delay)
		})
		last = now
	}
}
