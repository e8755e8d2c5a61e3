package controller

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// sweepLoop has the leader stop or start the VMs that suspensions and resumptions have left, in about a tenth of the applier's time.
func (c *controller) sweepLoop(ctx context.Context) {
	const pace = model.SweptAtOnce * time.Second / 10_000
	var due id.Tenant
	for wait := timing.Share; pause.For(ctx, wait) == nil; {
		c.Peek(func(s *store.View) { due = s.NextPowerSweep(due) })
		wait = timing.Share
		if due != 0 && c.leadership.Load().leader == c.Node.ID {
			_, _ = c.Submit(ctx, &apply.Command{PowerSweep: due}) // The next turn tries again.
			wait = pace
		}
	}
}

// choreLoop has the leader begin the work on series of snapshots that has come due.
func (c *controller) choreLoop(ctx context.Context) {
	for pause.For(ctx, time.Second) == nil {
		var due bool
		if c.leadership.Load().leader == c.Node.ID {
			c.Peek(func(s *store.View) { due = s.ChoresDue(c.Present().Time) })
		}
		if due {
			_, _ = c.Submit(ctx, &apply.Command{BeginChores: &struct{}{}}) // The next turn tries again.
		}
	}
}

// scheduleLoop has the leader give VMs' schedules their turns. A backlog takes a small share of the applier's time.
func (c *controller) scheduleLoop(ctx context.Context) {
	const pace, lookInStop = apply.SchedulesAtOnce * time.Second / 2000, 10 * time.Second
	last := time.Now()
	for wait := time.Second; pause.For(ctx, wait) == nil; {
		due, now := 0, c.Present()
		if c.leads() {
			c.Peek(func(s *store.View) { due = len(s.SchedulesToRun(now.Time, apply.SchedulesAtOnce+1)) })
		}
		wait = time.Second
		// An earlier guess may have been ahead of this one, and put every turn far off.
		if due > 0 || now.Guessed && c.leads() && c.replica.State().ScheduleCount() > 0 && time.Since(last) >= lookInStop {
			last = time.Now()
			_, _ = c.Submit(ctx, &apply.Command{RunSchedules: &apply.RunSchedules{}}) // The next turn tries again.
		}
		if due > apply.SchedulesAtOnce {
			wait = pace
		}
	}
}
