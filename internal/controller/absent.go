package controller

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// callAbsentHosts pings each host that has no session, since every controller that it knows may have been replaced.
// An agent that gets no answer from those asks for its keys wherever a ping comes from, and TLS tells it who that is.
func (c *controller) callAbsentHosts(ctx context.Context, conn *net.UDPConn) {
	for pause.For(ctx, timing.Lease) == nil {
		var absent []policy.Endpoint
		c.Peek(func(s *state.State) {
			for h := range s.Ledger().Hosts() {
				if len(h.Sessions) > 0 || h.Socket.Port == 0 {
					continue
				}
				if record, _ := s.Host(h.ID); !record.Revoked {
					absent = append(absent, h.Socket)
				}
			}
		})
		if absent == nil || c.log.Read(ctx) != nil { // A ping says that its sender has a quorum.
			continue
		}
		for _, at := range absent {
			_, _ = conn.WriteToUDPAddrPort([]byte{byte(wire.KindPing)}, at.IP()) // else next time
		}
	}
}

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
