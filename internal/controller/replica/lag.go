package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// gauges are durations that are read without a lock.
type gauges struct{ trip, hosts, leader atomic.Int64 }

// Trip is the usual time from an update to its acknowledgement.
func (r *Replica) Trip() time.Duration { return time.Duration(r.gauges.trip.Load()) }

// Lag is how far the work after a commit is behind: at the typical host, or at the leader, which confirms changes.
// It does not grow when a few hosts fail.
func (r *Replica) Lag() time.Duration {
	return time.Duration(max(r.gauges.trip.Load(), r.gauges.hosts.Load(), r.gauges.leader.Load()))
}

// lagSample is about how many hosts hostLag reads.
const lagSample = 256

// hostLag is how long a tenth of the hosts have held a barrier, though they answer. A round trip does not show
// that: a host that must pull acknowledges its datagram at once. A replica knows only its own racks promptly.
func (s *rounds) hostLag(now time.Time) time.Duration {
	hosts := s.mine
	if hosts == 0 {
		hosts = len(s.links)
	}
	sampled, owed := 0, make([]id.Version, 0, 2*lagSample)
	for slot := 0; slot < len(s.links); slot += hosts/lagSample | 1 {
		if s.mine > 0 && !s.sendsTo(int32(slot)) {
			continue
		}
		if sampled++; s.tracker.HeardSince(int32(slot), now.Add(-timing.MaxRetry)) {
			owed = append(owed, s.tracker.Owes(int32(slot)))
		}
	}
	if few := max(sampled/10, minBundle); len(owed) > few {
		slices.Sort(owed)
		return s.tracker.Age(now, owed[few])
	}
	return 0
}
