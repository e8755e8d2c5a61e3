package sim

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// shutDown stops a host, and often some others, in good order. Some shutdowns are called off once the agent has ended.
func (w *world) shutDown(h *host) {
	for _, h := range append(some(w.schedule, pick(w.schedule, 0, 0, 1, 3), w.hosts), h) {
		w.shutDownFor(w.length(), h, pick(w.schedule, h.powerOff, h.powerOff, h.stopAgent))
	}
}

// shutDownFor has a host give its lease back as the daemon does, and then keeps it stopped for a time.
func (w *world) shutDownFor(d time.Duration, h *host, stop func() (start func())) {
	p, end, patience := h.agent, w.begin(record.ShutDown, true, h), w.now.Add(timing.Fence)
	var failed bool
	if p != nil {
		p.handle(func(time.Time) { failed = p.core.GiveBack() != nil })
	}
	w.every(func() time.Duration { return timing.Batch }, func() bool {
		waits := p != nil && p.core != nil && !p.ended() && !failed && !p.core.Left() && w.now < patience
		if !waits {
			w.lasting(d, end, stop())
		}
		return waits
	})
}
