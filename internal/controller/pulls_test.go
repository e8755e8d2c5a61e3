package controller

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPullsLeaveAtOneWindowARoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip, pulls, perWindow = 40 * time.Millisecond, 101, 10
		p, began := newPacer(), time.Now()
		time.Sleep(time.Minute) // which earns no credit
		var all sync.WaitGroup
		for range pulls {
			all.Go(func() { p.do(t.Context(), trip, func() int { return pullWindow / perWindow }) })
		}
		all.Wait()
		if got, want := (time.Since(began) - time.Minute).Round(time.Millisecond), trip*(pulls-1)/perWindow; got != want {
			t.Errorf("the last pull left after %v, want %v", got, want)
		}
	})
}

func TestAPullThatIsAbandonedInLineCostsNothing(t *testing.T) {
	p := newPacer()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	p.do(t.Context(), 0, func() int {
		p.do(ctx, 0, func() int { t.Error("it was answered"); return 0 })
		return 0
	})
}
