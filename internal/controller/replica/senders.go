package replica

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// senders are the replicas that share the racks. The leader picks them, so that all agree on who sends to whom.
type senders struct {
	Live []Peer `cbor:"3,keyasint,omitempty"` // in order
	// Near has, for some zones, those of Live that are there. They alone send to its racks, so a round crosses no zone's border.
	Near map[string][]Peer `cbor:"1220,keyasint,omitempty"`
}

func (s senders) equal(other senders) bool {
	return slices.Equal(s.Live, other.Live) && maps.EqualFunc(s.Near, other.Near, slices.Equal)
}

// of picks a rack's replica by rendezvous hashing, so that one that comes or goes moves only its own racks.
func (s senders) of(rackHash uint64, zone string) (best Peer) {
	among, near := s.Near[zone]
	if !near {
		among = s.Live
	}
	var highest uint64
	for _, p := range among {
		x := (rackHash ^ uint64(p)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>31) * 0x94d049bb133111eb
		x ^= x >> 29
		if x >= highest {
			best, highest = p, x
		}
	}
	return best
}

// zoneSizes counts the hosts of each zone.
type zoneSizes map[string]int

// follow takes a host's new copy. old is nil if it had none.
func (z zoneSizes) follow(old, h *hostCopy) {
	if old != nil && old.lane != noLane {
		z[old.Zone]--
	}
	if h.lane != noLane {
		z[h.Zone]++
	}
}

// leaderSendsUpTo is the most replicas among which the leader takes racks of any zone. It also hears every acknowledgement, and plans.
const leaderSendsUpTo = 3

// A zone's own replicas send to its racks unless each would then have over unevenShare times its even share, and over lightShare hosts.
// A round of that many takes a lane about as long as a trip to another zone saves.
const unevenShare, lightShare = 2, 256

// pickSenders divides the racks among the replicas that keep up. leader may be one of them.
func pickSenders(keepUp []Peer, leader Peer, controllers []*model.Controller, sizes zoneSizes) senders {
	s, hosts := senders{Live: keepUp, Near: map[string][]Peer{}}, 0
	for _, size := range sizes {
		hosts += size
	}
	for _, c := range controllers {
		if c.Zone != "" && sizes[c.Zone] > 0 && slices.Contains(keepUp, Peer(c.Node)) {
			s.Near[c.Zone] = append(s.Near[c.Zone], Peer(c.Node))
		}
	}
	spared, isLeader := len(keepUp) > leaderSendsUpTo, func(p Peer) bool { return p == leader }
	needed := false
	for zone, near := range s.Near {
		if spared && len(near) > 1 {
			near = slices.DeleteFunc(near, isLeader)
		}
		if share := sizes[zone] / len(near); share > max(lightShare, unevenShare*hosts/len(keepUp)) {
			delete(s.Near, zone)
		} else {
			s.Near[zone], needed = near, needed || slices.Contains(near, leader)
		}
	}
	if spared && !needed {
		s.Live = slices.DeleteFunc(slices.Clone(keepUp), isLeader)
	}
	return s
}

func (r *Replica) pickSenders(keepUp []Peer) senders {
	return pickSenders(keepUp, r.cfg.Self, r.edition.state.Controllers(), r.zones)
}
