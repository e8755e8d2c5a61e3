package replica

import (
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/clock"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// hostClocksKept bounds the hosts of each kind, with and without the time, that are noted between two calls of HostClocks.
const hostClocksKept = 32

type hostClocks struct {
	mu    sync.Mutex
	heard map[id.Host]hostClock
}

type hostClock struct {
	clock.HostReading
	at time.Time
}

// read notes the witnesses' clocks. Other hosts' are of use only while the cluster's clock is stopped.
func (c *hostClocks) read(now time.Time, s *store.View, requests []request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard == nil {
		c.heard = map[id.Host]hostClock{}
	}
	panel, stopped := s.Ledger().Panel(), s.Clock().Stopped != 0
	for i := range requests {
		q := &requests[i]
		if q.Request == nil {
			continue
		}
		room := hostClocksKept
		if q.Time != 0 {
			room *= 2
		}
		if stopped && len(c.heard) < room || panel.Has(q.host) {
			c.heard[q.host] = hostClock{clock.HostReading{Host: q.host, Wall: model.Date(q.Wall), Time: model.Time(q.Time)}, now}
		}
	}
}

// HostClocks gives the clocks of some hosts that have asked just now, and since the last call.
func (r *Replica) HostClocks(now time.Time) (readings []clock.HostReading) {
	r.clocks.mu.Lock()
	defer r.clocks.mu.Unlock()
	for _, h := range r.clocks.heard {
		if age := now.Sub(h.at); age <= clock.Recent {
			readings = append(readings, h.After(age))
		}
	}
	clear(r.clocks.heard)
	return readings
}
