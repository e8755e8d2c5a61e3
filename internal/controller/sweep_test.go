package controller

import (
	"testing"
	"time"
)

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
