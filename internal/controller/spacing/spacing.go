// Package spacing lets large changes into the log one at a time, whichever controllers take them, and leaves a gap after each.
// A command cannot be interrupted, so a revocation may find one such ahead of it, but never a row of them.
//
// The leader keeps the line, in memory. Only time rests on it, so a controller that gets no answer goes ahead.
package spacing

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// mark begins this package's messages. No CBOR does, so they are none of the replicas'.
const mark = 0xfe

const (
	repeat = timing.Retry / 2
	// silence ends a claim at the leader, and the wait of a controller for the leader.
	silence = 6 * repeat
	// longestTurn keeps a change that is slow for reasons of its own from holding up the line.
	longestTurn = timing.Turn
	// usualTurn is that of a controller whose own time says nothing of the others'.
	usualTurn = timing.SlowCommit
)

// Change is what the order of turns depends on.
type Change struct {
	Tenant id.Tenant `cbor:"1,keyasint"`
	// Urgent only takes access away.
	Urgent bool `cbor:"2,keyasint,omitempty"`
}

type stage uint8

const (
	waiting stage = iota
	holding
	done
)

// message is a claim, which its controller repeats, or the leader's answer. Any may be lost, late or repeated.
type message struct {
	Claim  uint64 `cbor:"1,keyasint"`
	Stage  stage  `cbor:"2,keyasint,omitempty"`
	Change Change `cbor:"3,keyasint"`
	Answer bool   `cbor:"4,keyasint,omitempty"`
}

// Turns is one controller's part. It is safe for concurrent use.
type Turns struct {
	leader   func() consensus.NodeID
	outpaced func() bool
	send     func(consensus.NodeID, []byte)

	mu sync.Mutex
	// claims has one for each kind of change. The rest wait for its end.
	claims map[Change]*claim
	line   line
}

type claim struct {
	id             uint64
	answeredAt     time.Time
	granted, ended chan struct{}
	// lasted is how long its turn did, if it had one. Read it only once it has ended.
	lasted time.Duration
}

// New takes a leader that is zero while nothing may be sent, and a send that does not wait.
// outpaced reports whether this controller is slow by a fault that others do not have.
func New(leader func() consensus.NodeID, outpaced func() bool, send func(to consensus.NodeID, payload []byte)) *Turns {
	return &Turns{leader: leader, outpaced: outpaced, send: send, claims: map[Change]*claim{}}
}

// Take waits for a turn, and returns what to call once the change has been applied. It returns nil if ctx ends first,
// or once it has waited through its own tenant's turns for longer than patience. Other tenants' never cost it its turn.
func (t *Turns) Take(ctx context.Context, change Change, patience time.Duration) (end func()) {
	c := t.claim(ctx, change, patience)
	if c == nil {
		return nil
	}
	if !t.await(ctx, change, c) {
		t.release(change, c)
		return nil
	}
	began, longest := time.Now(), longestTurn
	if t.outpaced() {
		longest = usualTurn
	}
	turn, cancel := context.WithTimeout(context.Background(), longest)
	go func() {
		for turn.Err() == nil {
			t.tell(t.leader(), message{Claim: c.id, Stage: holding, Change: change})
			select {
			case <-turn.Done():
			case <-time.After(repeat):
			}
		}
		c.lasted = time.Since(began)
		t.release(change, c)
	}()
	// The gap is as long again, so replicas that take twice as long over the change keep up.
	return func() { time.AfterFunc(time.Since(began), cancel) }
}

func (t *Turns) claim(ctx context.Context, change Change, patience time.Duration) *claim {
	for patience >= 0 {
		t.mu.Lock()
		c, taken := t.claims[change]
		if !taken {
			c = &claim{id: rand.Uint64(), answeredAt: time.Now(), granted: make(chan struct{}, 1), ended: make(chan struct{})}
			t.claims[change] = c
		}
		if t.mu.Unlock(); !taken {
			return c
		}
		select {
		case <-c.ended:
			patience -= c.lasted
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (t *Turns) await(ctx context.Context, change Change, c *claim) bool {
	for {
		t.mu.Lock()
		unanswered := time.Since(c.answeredAt)
		t.mu.Unlock()
		leader := t.leader()
		if leader == 0 || unanswered >= silence {
			return true
		}
		t.tell(leader, message{Claim: c.id, Change: change})
		select {
		case <-c.granted:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(repeat):
		}
	}
}

func (t *Turns) release(change Change, c *claim) {
	t.tell(t.leader(), message{Claim: c.id, Stage: done, Change: change})
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.claims, change)
	close(c.ended)
}

func (t *Turns) tell(to consensus.NodeID, m message) {
	if to != 0 && t.leader() != 0 {
		t.send(to, append([]byte{mark}, wire.Marshal(m)...))
	}
}

// Hear reports whether another controller's message, or this one's, was for it.
func (t *Turns) Hear(from consensus.NodeID, payload []byte) bool {
	var m message
	if len(payload) == 0 || payload[0] != mark || wire.Unmarshal(payload[1:], &m) != nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !m.Answer {
		for _, p := range t.line.hear(time.Now(), from, m) {
			p.Answer = true
			t.tell(p.from, p.message)
		}
	} else if c := t.claims[m.Change]; c != nil && c.id == m.Claim {
		if c.answeredAt = time.Now(); m.Stage == holding && len(c.granted) == 0 {
			c.granted <- struct{}{}
		}
	}
	return true
}
