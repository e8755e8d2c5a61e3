// Package pause is a sleep that a context can cut short.
package pause

import (
	"context"
	"time"
)

// For returns nil once the time has passed, or the context's error if that ends first.
func For(ctx context.Context, d time.Duration) error {
	if d <= 0 { // In a synctest bubble, timers that are due from the start can crash Go 1.26's race detector.
		return ctx.Err()
	}
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
