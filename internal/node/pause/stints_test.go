package pause

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkInStintsTakesAThirdOfTheTimeUntilItsContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		rest := Stints(ctx)
		takes := func(work time.Duration) time.Duration {
			const step = stint / 10
			began := time.Now()
			for range work / step {
				time.Sleep(step)
				rest()
			}
			return time.Since(began)
		}
		if took := takes(time.Second); took != 3*time.Second {
			t.Errorf("a second's work takes %v", took)
		}
		cancel()
		if took := takes(time.Second); took != time.Second {
			t.Errorf("once the context has ended, a second's work takes %v", took)
		}
	})
}
