package bench

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// leastNap is the shortest time between two wake-ups of a sender. To wake for each request would cost more than to send it.
// A request can be late by so much, which counts in its time.
const leastNap = 250 * time.Microsecond

// A pacer wakes a sender when its requests are due.
type pacer struct{ woke record.Time }

// until reports false if ctx ends first.
func (p *pacer) until(ctx context.Context, due record.Time) bool {
	if due > fleet.Now() {
		p.woke = max(due, p.woke.Add(leastNap))
		return sleepExactly(ctx, p.woke)
	}
	return ctx.Err() == nil
}

// sleepExactly reports false if ctx ends first. Go's timers are up to a millisecond late, so the kernel does the last of it.
func sleepExactly(ctx context.Context, until record.Time) bool {
	const last = 2 * time.Millisecond
	at := unix.NsecToTimespec(int64(until))
	for left := until.Sub(fleet.Now()); left > 0 && ctx.Err() == nil; left = until.Sub(fleet.Now()) {
		if left > last {
			sleep(ctx, left-last)
		} else {
			_ = unix.ClockNanosleep(unix.CLOCK_MONOTONIC, unix.TIMER_ABSTIME, &at, nil) // A signal only wakes it early.
		}
	}
	return ctx.Err() == nil
}
