package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Racks leave a replica that stops without the wait that silence would cost, and a new leader is told at once what the last one knew.

// departures is what any goroutine may say of replicas that stop.
type departures struct {
	leaving atomic.Bool // this one
	down    mailbox[Peer]
}

// Leave asks the leader to give this replica's racks to the others. Their hosts then renew there too, since a host asks whoever last updated it.
func (r *Replica) Leave() {
	r.departures.leaving.Store(true)
	r.cfg.WantStep()
}

// Left reports whether the leader has acted on Leave, and whether it found another replica for the racks.
func (r *Replica) Left() (left, relieved bool) {
	o := r.orders.Load()
	return o.released, !slices.Contains(o.Live, r.cfg.Self)
}

// PeerDown says that another replica's process has ended. If that is wrong, its next answer to a beat puts it right.
func (r *Replica) PeerDown(peer Peer) {
	r.departures.down.post(peer)
	r.cfg.WantStep()
}

// hearDepartures has a leader beat at once, without the replicas that are down. Any other keeps them for its first beat, should it come to lead.
func (r *Replica) hearDepartures(now time.Time) {
	s := &r.stepper
	for _, peer := range r.departures.down.take() {
		if s.leading == nil || s.leading.beatAt.IsZero() {
			s.down = append(s.down, peer)
			continue
		}
		delete(s.leading.followers, peer)
		s.leading.beatAt = now.Add(-timing.Beat)
	}
}

// inherited is who shares the racks until a new leader has heard from its followers. It is nil if that is unknown.
func (r *Replica) inherited() (live []Peer) {
	for _, peer := range r.orders.Load().Live {
		if !slices.Contains(r.stepper.down, peer) {
			live = append(live, peer)
		}
	}
	return live
}

// greet has the acknowledgements that went to the last leader repeated to that of a new term.
func (s *stepper) greet(term uint64) {
	if s.greeted != term {
		s.greeted, s.sharedAt = term, time.Time{}
	}
}
