package pause

import (
	"context"
	"time"
)

// The rest is fixed, since a starved process must still finish.
const stint, stintRest = time.Millisecond, 2 * time.Millisecond

// Stints returns what one goroutine's long work in the background calls between its steps. That rests after each stint, so that
// the work takes about a third of a core, and nothing waits long behind it. Once the context has ended, the work goes at full speed.
func Stints(ctx context.Context) (rest func()) {
	since := time.Now()
	return func() {
		if time.Since(since) >= stint {
			_ = For(ctx, stintRest)
			since = time.Now()
		}
	}
}
