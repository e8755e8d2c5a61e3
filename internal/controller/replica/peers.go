package replica

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// message is what one replica tells another, or itself. Any may be lost, late or repeated.
type message struct {
	from  Peer
	Epoch id.Epoch `cbor:"1,keyasint"`
	// Acks is written by wire.AppendAck.
	Acks    []byte            `cbor:"2,keyasint,omitempty"`
	Ask     *grantAsk         `cbor:"3,keyasint,omitempty"`
	Answers []grantAnswer     `cbor:"4,keyasint,omitempty"`
	Beat    *beat             `cbor:"5,keyasint,omitempty"`
	Echo    *echo             `cbor:"6,keyasint,omitempty"`
	Early   []rollout.Advance `cbor:"7,keyasint,omitempty"`
}

// beat is the leader's word on who sends to whom.
type beat struct {
	Term uint64 `cbor:"1,keyasint"`
	At   int64  `cbor:"2,keyasint"` // on the leader's clock
	Live []Peer `cbor:"3,keyasint,omitempty"`
	// Stuck hosts have held a barrier for long enough that another replica should try.
	Stuck      []id.Host           `cbor:"4,keyasint,omitempty"`
	Countdowns []rollout.Countdown `cbor:"5,keyasint,omitempty"`
}

// echo answers a beat.
type echo struct {
	Term    uint64     `cbor:"1,keyasint"`
	At      int64      `cbor:"2,keyasint"`
	Version id.Version `cbor:"3,keyasint"`
	// Unanswered is how long any host's answer to the replica has been overdue.
	Unanswered time.Duration `cbor:"4,keyasint,omitempty"`
}

// inbox is what other replicas have left for Step.
type inbox struct {
	mu       sync.Mutex
	messages []*message
}

// Hear takes what another replica, or this one, gave in a Message. It is brief.
func (r *Replica) Hear(from Peer, payload []byte) error {
	m := &message{from: from}
	if err := wire.Unmarshal(payload, m); err != nil {
		return err
	}
	r.inbox.post(m)
	r.cfg.WantStep()
	return nil
}

func (in *inbox) post(m *message) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.messages = append(in.messages, m)
}

func (in *inbox) take() []*message {
	in.mu.Lock()
	defer in.mu.Unlock()
	messages := in.messages
	in.messages = nil
	return messages
}

// followers is how the leader finds the replicas that keep up. Only those are given racks.
type followers map[Peer]*follower

type follower struct {
	// echoed is when the leader sent the latest beat that came back, with the follower's version.
	echoed     time.Time
	version    id.Version
	unanswered time.Duration
	// fellBehind is when it last did.
	fellBehind time.Time
}

func (fs followers) hear(from Peer, e *echo) {
	f := fs[from]
	if f == nil {
		f = new(follower)
		fs[from] = f
	}
	if at := time.Unix(0, e.At); at.After(f.echoed) {
		f.echoed, f.version, f.unanswered = at, e.Version, e.Unanswered
	}
}

// live leaves out a follower that is well behind the best, or far behind at all, until it has kept up for a while.
// When all are slow together, moving their work to the leader would only make it worse. Of those that
// keep up, and the leader, it leaves out any that hosts do not answer while they answer another.
func (fs followers) live(now time.Time, self Peer, unanswered time.Duration, t *rollout.Tracker) []Peer {
	lag := func(f *follower) time.Duration { return max(now.Sub(f.echoed), t.Age(now, f.version+1)) }
	maps.DeleteFunc(fs, func(_ Peer, f *follower) bool { return now.Sub(f.echoed) > timing.Lease })
	allowed := timing.MaxRetry
	for _, f := range fs {
		allowed = min(allowed, 2*lag(f)+2*timing.Beat)
	}
	keepUp := map[Peer]time.Duration{self: unanswered}
	for peer, f := range fs {
		if lag(f) > allowed {
			f.fellBehind = now
		} else if now.Sub(f.fellBehind) >= timing.Renew {
			keepUp[peer], unanswered = f.unanswered, min(unanswered, f.unanswered)
		}
	}
	maps.DeleteFunc(keepUp, func(_ Peer, d time.Duration) bool { return d > 2*unanswered+timing.Retry })
	return slices.Sorted(maps.Keys(keepUp))
}
