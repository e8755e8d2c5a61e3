package controller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestALeadersWordThatItHasWatchedIsNotRepeatedThroughAnOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, logged := unanswered(t)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		if c.runSchedules(ctx, true); logged.small.Load() == 0 || ctx.Err() != nil {
			t.Errorf("it was proposed %d times, and the caller's context has ended with %v", logged.small.Load(), ctx.Err())
		}
	})
}

func TestALeaderHasWatchedOnlyAfterHalfAMinuteInOneTermWithNoPause(t *testing.T) {
	var watch leaderWatch
	now := time.Now()
	for _, step := range []struct {
		pause time.Duration
		term  uint64
	}{{0, 1}, {0, 2}, {time.Hour, 2}} {
		now = now.Add(step.pause)
		for second := range 32 {
			now = now.Add(time.Second)
			if watch.look(now, step.term); watch.isLong() != (second >= 30) {
				t.Fatalf("%d s after %+v, it has watched for long: %v", second, step, watch.isLong())
			}
		}
	}
}
