package replica

import (
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// hostClocksKept bounds what is noted between two calls of HostClocks.
const hostClocksKept = 1024

type hostClocks struct {
	mu    sync.Mutex
	ahead map[id.Token]time.Duration
}

func (c *hostClocks) read(now time.Time, requests []request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ahead == nil {
		c.ahead = map[id.Token]time.Duration{}
	}
	for i := range requests {
		if q := &requests[i]; q.Request != nil && q.token != 0 && len(c.ahead) < hostClocksKept {
			c.ahead[q.token] = time.Duration(now.UnixNano() - q.ID.At)
		}
	}
}

// HostClocks says how far this machine's steady clock is ahead of those of some hosts that have asked since the last call, by their filters' tokens.
func (r *Replica) HostClocks() map[id.Token]time.Duration {
	r.clocks.mu.Lock()
	defer r.clocks.mu.Unlock()
	ahead := r.clocks.ahead
	r.clocks.ahead = nil
	return ahead
}
