package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// BenchmarkBacklog times one second of a slow log before which 20,000 writes wait. The caller holds a lock for all of that time.
func BenchmarkBacklog(b *testing.B) {
	for name, passing := range map[string]bool{"passing": true, "lasting": false} {
		b.Run(name, func(b *testing.B) {
			const waiting, commit = 20_000, 150 * time.Millisecond
			asked, now := 0, time.Unix(1e9, 0)
			s := New(Config{Processors: 8, Outpaced: func() bool { asked++; return false }})
			tenants := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 100, 100_000)
			var started []*Ticket
			for b.Loop() {
				for range 1000 {
					now = now.Add(time.Millisecond)
					s.recovery.down = passing
					for n := 0; n < 10 && s.Waiting() < waiting; n++ {
						r := Request{Tenant: id.Tenant(1 + tenants.Uint64()), Impact: change.Impact{Edits: 1, Hosts: 10}, Class: Class(n % 3), Deadline: now.Add(3 * timing.Turn), InDoubt: true}
						s.Submit(now, r)
					}
					for ; len(started) > 0 && now.Sub(started[0].started) >= commit; started = started[1:] {
						s.Finish(now, started[0], true, 0)
					}
					s.recovery.down = passing
					s.Hear(now, &Backlog{Leader: id.Forever, Line: wholeLine})
					for _, t := range s.Step(now).Decided {
						if t.Outcome == Started {
							started = append(started, t)
						}
					}
				}
			}
			b.ReportMetric(float64(asked)/float64(b.N), "outpaced/op")
			b.ReportMetric(float64(s.Waiting()), "waiting")
		})
	}
}

func TestALongerBacklogIsNotLookedAtMore(t *testing.T) {
	looks := func(waiting int) (asked int) {
		now := time.Unix(1e9, 0)
		s := New(Config{Outpaced: func() bool { asked++; return false }})
		for tenant := range waiting {
			s.Submit(now, Request{Tenant: id.Tenant(1 + tenant), Deadline: now.Add(3 * timing.Turn)})
		}
		for end := now.Add(2 * timing.Turn); now.Before(end); now = now.Add(timing.Batch) {
			s.Step(now)
		}
		return asked
	}
	if short, long := looks(2*oftenChecked), looks(10*oftenChecked); short == 0 || long > short*5/4 {
		t.Errorf("a backlog was looked at %d times, and one five times as long %d times", short, long)
	}
}
