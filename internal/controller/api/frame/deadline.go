package frame

import (
	"context"
	"sync/atomic"
	"time"
)

// deadlines lets the requests of one moment share a timeout, where each would set and stop a timer of its own.
type deadlines struct {
	after  time.Duration
	newest atomic.Pointer[deadline]
}

type deadline struct {
	ctx  context.Context
	made time.Time
}

// next returns a context that ends after the timeout, or up to a two-hundredth sooner.
func (d *deadlines) next() context.Context {
	now := time.Now()
	if last := d.newest.Load(); last != nil && now.Sub(last.made) < d.after/200 {
		return last.ctx
	}
	ctx, cancel := context.WithDeadline(context.Background(), now.Add(d.after))
	_ = cancel // its deadline frees it
	d.newest.Store(&deadline{ctx, now})
	return ctx
}
