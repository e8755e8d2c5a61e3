package controller

import (
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// keyRequests says when each host last asked this controller for its keys. That is all that is heard of one which is not served.
type keyRequests struct {
	mu   sync.Mutex
	last map[id.Host]time.Time
}

func (k *keyRequests) note(now time.Time, host id.Host) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.last == nil {
		k.last = map[id.Host]time.Time{}
	}
	k.last[host] = now
}

// addTo counts them for the hosts that a restore waits for, which may pass traffic on an earlier lease, and so must not be declared off.
func (k *keyRequests) addTo(now time.Time, hosts []rollout.HostStatus) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i := range hosts {
		if h := &hosts[i]; h.Awaited && h.HeardAgo == 0 && !k.last[h.Host].IsZero() {
			h.HeardAgo = max(now.Sub(k.last[h.Host]), time.Nanosecond)
		}
	}
}
