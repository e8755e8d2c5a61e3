package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// message is what one replica tells another, or itself. Any may be lost, late or repeated.
type message struct {
	from  Peer
	came  time.Time
	Epoch id.Epoch `cbor:"1,keyasint"`
	report
	// ToAll says that every other replica is sent this.
	ToAll   bool            `cbor:"8,keyasint,omitempty"`
	Ask     *renewalBatch   `cbor:"3,keyasint,omitempty"`
	Grants  []grantReply    `cbor:"1240,keyasint,omitempty"`
	Answers []readReply     `cbor:"4,keyasint,omitempty"`
	Beat    *heartbeat      `cbor:"5,keyasint,omitempty"`
	Echo    *heartbeatReply `cbor:"6,keyasint,omitempty"`
	// Hears is set in what a follower sends to all. It lists that one, and the others that it has lately had the like from.
	Hears []Peer `cbor:"410,keyasint,omitempty"`
}

// heartbeat is the leader's word on who sends to whom.
type heartbeat struct {
	// Spread is that of scheduler.Backlog, for the whole fleet.
	Spread id.Version `cbor:"20,keyasint,omitempty"`
	Term   uint64     `cbor:"1,keyasint"`
	At     int64      `cbor:"2,keyasint"` // on the leader's clock
	senders
	// Leaving are the replicas that have said that they are about to stop.
	Leaving []Peer `cbor:"21,keyasint,omitempty"`
	// Version is the leader's.
	Version id.Version `cbor:"6,keyasint"`
	// Stuck hosts have held a barrier for long enough that another replica should try.
	Stuck      []id.Host           `cbor:"4,keyasint,omitempty"`
	Countdowns []rollout.Countdown `cbor:"5,keyasint,omitempty"`
}

// heartbeatReply answers a heartbeat.
type heartbeatReply struct {
	Term    uint64     `cbor:"1,keyasint"`
	At      int64      `cbor:"2,keyasint"`
	Version id.Version `cbor:"3,keyasint"`
	// Unanswered is how long any host's answer to the replica has been overdue.
	Unanswered time.Duration `cbor:"4,keyasint,omitempty"`
	Leaving    bool          `cbor:"20,keyasint,omitempty"`
}

// Hear takes what another replica, or this one, gave in a Message. It is brief.
func (r *Replica) Hear(now time.Time, from Peer, payload []byte) error {
	m := &message{from: from, came: now}
	if err := wire.Unmarshal(payload, m); err != nil {
		return err
	}
	if m.Ask != nil || m.Grants != nil {
		r.renewer.inbox.post(m)
		r.cfg.WantRenew()
	} else {
		r.inbox.post(m)
		r.cfg.WantStep()
	}
	return nil
}
