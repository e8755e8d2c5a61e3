package agent

import (
	"bytes"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
)

// backlog is the datagrams that came while the core was busy.
type backlog struct {
	// slow is set from a datagram that took long until the backlog is empty. The socket is then drained into it.
	slow    atomic.Bool
	waiting chan struct{}

	mu        sync.Mutex
	datagrams core.Backlog
}

func (d *daemon) receive(from netip.AddrPort, data []byte) {
	b := &d.backlog
	if !b.slow.Load() && d.mu.TryLock() {
		began := time.Now()
		d.doLocked(func(now time.Time) { d.core.Datagram(now, policy.EndpointFrom(from), data) })
		if time.Since(began) > timing.MinChase {
			b.slow.Store(true)
		}
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.datagrams.Add(core.Arrival{From: policy.EndpointFrom(from), Data: bytes.Clone(data)})
	select {
	case b.waiting <- struct{}{}:
	default:
	}
}

func (d *daemon) catchUp() {
	for {
		select {
		case <-d.backlog.waiting:
		case <-d.alive.ctx.Done():
			return
		}
		for next, ok := d.backlog.next(); ok; next, ok = d.backlog.next() {
			d.do(func(now time.Time) { d.core.Datagram(now, next.From, next.Data) })
		}
	}
}

func (b *backlog) next() (core.Arrival, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	next, ok := b.datagrams.Next()
	if !ok {
		b.slow.Store(false)
	}
	return next, ok
}
