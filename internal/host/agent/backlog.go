package agent

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// backlog is the datagrams that came while the core was busy.
type backlog struct {
	// slow is set from a datagram that took long until the backlog is empty. The socket is then drained into it.
	slow    atomic.Bool
	waiting chan struct{}

	mu        sync.Mutex
	datagrams []datagram
}

type datagram struct {
	from policy.Endpoint
	data []byte
}

// backlogSize holds what a witness of thousands is asked in a moment. Past it, the older half is lost.
const backlogSize = 4096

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
	b.add(datagram{policy.EndpointFrom(from), bytes.Clone(data)})
}

func (b *backlog) add(d datagram) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.datagrams) == backlogSize {
		b.datagrams = slices.Delete(b.datagrams, 0, backlogSize/2)
	}
	b.datagrams = append(b.datagrams, d)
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
		d.backlog.drain(func(next datagram) {
			d.do(func(now time.Time) { d.core.Datagram(now, next.from, next.data) })
		})
	}
}

// drain handles the newest first: that update holds all the older ones, so a host that is slow to apply them
// falls no further behind. The rest then cost little, and go before any that come meanwhile, since a grant may be among them.
func (b *backlog) drain(handle func(datagram)) {
	for batch := b.take(); len(batch) > 0; batch = b.take() {
		for _, d := range slices.Backward(batch) {
			handle(d)
		}
	}
}

func (b *backlog) take() (all []datagram) {
	b.mu.Lock()
	defer b.mu.Unlock()
	all, b.datagrams = b.datagrams, nil
	if len(all) == 0 {
		b.slow.Store(false)
	}
	return all
}
