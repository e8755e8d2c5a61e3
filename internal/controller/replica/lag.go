package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// gauges are durations that are read without a lock.
type gauges struct{ hosts, leader atomic.Int64 }

// Lag is how far the work after a commit is behind: at the typical host, or at the leader, which confirms changes.
// It does not grow when a few hosts fail.
func (r *Replica) Lag() time.Duration {
	return max(r.Trip(), time.Duration(max(r.gauges.hosts.Load(), r.gauges.leader.Load())))
}

// lagSample is about how many hosts hostLag reads.
const lagSample = 256

// hostLag is how long a tenth of the hosts have held a barrier, though they answer. A round trip does not show
// that: a host that must pull acknowledges its datagram at once. A replica knows only its own racks promptly.
func (r *Replica) hostLag(now time.Time) time.Duration {
	live, hosts := r.orders.Load().live, len(r.hosts)
	sends := slices.Contains(live, r.cfg.Self)
	if sends {
		hosts /= len(live)
	}
	sampled, owed := 0, make([]id.Version, 0, 2*lagSample)
	for slot := 0; slot < len(r.hosts); slot += hosts/lagSample | 1 {
		if h := r.hosts[slot]; h == nil || sends && (&rack{hash: h.rackHash}).sender(live) != r.cfg.Self {
			continue
		}
		if sampled++; r.tracker.HeardSince(int32(slot), now.Add(-timing.MaxRetry)) {
			owed = append(owed, r.tracker.Owes(int32(slot)))
		}
	}
	if few := max(sampled/10, minBundle); len(owed) > few {
		slices.Sort(owed)
		return r.tracker.Age(now, owed[few])
	}
	return 0
}
