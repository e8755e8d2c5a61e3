package admission

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestAWriteThatHasEndedDoesNotWaitForABusyScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, resume := Alone(), make(chan struct{})
		ticket, err := q.Enter(t.Context(), Request{Tenant: 1, Edits: 1}.forScheduler())
		if err != nil {
			t.Fatal(err)
		}
		go q.tell(func(time.Time) { <-resume })
		synctest.Wait()
		var order []int
		for i := range 3 {
			q.tell(func(time.Time) { order = append(order, i) })
		}
		q.Leave(ticket, false, 0)
		close(resume)
		q.ask(func(time.Time) {
			if !slices.IsSorted(order) || len(order) != 3 || !q.scheduler.Idle() {
				t.Errorf("events came in the order %v, and the scheduler is idle: %t", order, q.scheduler.Idle())
			}
		})
	})
}

// BenchmarkCrowd has 20,000 callers write again and again through a log that takes 20 ms. Each does 100 µs of other work for a write.
func BenchmarkCrowd(b *testing.B) {
	q := newQueue(scheduler.Config{Processors: runtime.GOMAXPROCS(0), Outpaced: func() bool { return false }}, nil)
	var started atomic.Int64
	var callers sync.WaitGroup
	for range 20_000 {
		callers.Go(func() {
			for started.Load() < int64(b.N) {
				r := Request{Tenant: id.Tenant(1 + rand.IntN(100_000)), Edits: 1, InDoubt: true}.forScheduler()
				_ = q.Shuts(r.Tenant, 0)
				for began := time.Now(); time.Since(began) < 100*time.Microsecond; {
				}
				if ticket, err := q.Enter(b.Context(), r); err == nil {
					started.Add(1)
					time.Sleep(20 * time.Millisecond)
					q.Leave(ticket, true, 0)
				}
			}
		})
	}
	callers.Wait()
	b.ReportMetric(float64(started.Load())/b.Elapsed().Seconds(), "writes/s")
}
