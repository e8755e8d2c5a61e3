// Package replica is all that a controller does with its copy of the state: it applies commands,
// sends updates to hosts, grants their leases and, when it leads, plans what to log.
//
// No host is attached to a replica. Any can answer any host, from the head that the host names.
//
// It does no I/O, has no clock of its own and starts no goroutine. Its methods are safe for concurrent use.
package replica

import (
	"cmp"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/trial"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Peer names a replica. It is never zero.
type Peer uint64

// Config sets up a Replica. Its functions must not block, or call the Replica.
type Config struct {
	Self Peer
	// Salt is random, and new at each start.
	Salt uint64
	// WantStep and WantSend say that Step, or Send, has work.
	WantStep, WantSend func()
	// These are zero for wire.MaxUpdate, smallTenant and timing.History. A simulation's tenants would never reach those.
	MaxUpdate, SmallTenant int
	History                time.Duration
}

// Replica is one controller's state, and its work for hosts. Locks are taken in the order mu, soft, inbox.
type Replica struct {
	cfg Config

	// mu guards the state, and all that must change together with it.
	mu                     stateLock
	state                  *state.State
	feed                   *feed
	epochKey, sharedSecret wire.Key

	// soft guards what is not replicated.
	soft      sync.Mutex
	sealer    wire.Sender
	tracker   *rollout.Tracker
	rounds    rounds
	grants    grants
	proposals proposals
	stepper   stepper
	scratch   scratch

	inbox inbox
	lag   atomic.Int64 // a copy of rounds.trip
}

// New returns a replica that has applied nothing.
func New(now time.Time, cfg Config) *Replica {
	cfg.MaxUpdate, cfg.History = cmp.Or(cfg.MaxUpdate, wire.MaxUpdate), cmp.Or(cfg.History, timing.History)
	cfg.SmallTenant = cmp.Or(cfg.SmallTenant, smallTenant)
	r := &Replica{cfg: cfg, sealer: wire.Sender{Salt: cfg.Salt}}
	r.adopt(now, state.New())
	return r
}

func (r *Replica) adopt(now time.Time, s *state.State) {
	ledger := s.Ledger()
	r.state, r.feed, r.epochKey = s, newFeed(now, ledger), wire.EpochKey(ledger.Secret(), ledger.Epoch())
	r.sharedSecret = r.epochKey.ForShared()
	r.tracker, r.stepper, r.grants = rollout.NewTracker(now, ledger), stepper{}, grants{count: r.grants.count}
	r.rounds = newRounds(now, r.cfg.Self, r.tracker)
}

// Applied is a command's result.
type Applied struct {
	Request state.RequestID
	state.Result
}

// applyRun is how many commands are applied in one hold of the lock.
const applyRun = 64

// Apply runs committed commands in order. One goroutine calls it.
// An error means that this release cannot follow the log, and must stop.
func (r *Replica) Apply(now time.Time, encoded [][]byte) ([]Applied, error) {
	results := make([]Applied, 0, len(encoded))
	commands := make([]*state.Command, 0, min(len(encoded), applyRun))
	for i, data := range encoded {
		c, err := state.Decode(data)
		if err != nil {
			return nil, err
		}
		if commands = append(commands, c); len(commands) == applyRun || i == len(encoded)-1 {
			results = r.run(now, commands, results)
			commands = commands[:0]
		}
	}
	return results, nil
}

func (r *Replica) run(now time.Time, commands []*state.Command, results []Applied) []Applied {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.soft.Lock()
	defer r.soft.Unlock()
	for _, c := range commands {
		epoch := r.state.Ledger().Epoch()
		result := r.state.Apply(c)
		results = append(results, Applied{c.Request, result})
		if r.state.Ledger().Epoch() != epoch {
			r.adopt(now, r.state)
			continue
		}
		r.tracker.Applied(now)
		r.announce(c, &result)
	}
	r.feed.trim(now, r.state.Ledger().Version(), r.cfg.History)
	if r.wantSend(); r.stepper.office != nil {
		r.cfg.WantStep()
	}
	return results
}

// smallTenant is the most hosts of a tenant whose changes never wait for a round.
const smallTenant = 100

// announce records what a command means for hosts, and wakes those that it concerns.
func (r *Replica) announce(c *state.Command, result *state.Result) {
	ledger := r.state.Ledger()
	events := ledger.Events()
	wake := func(host id.Host) {
		if h := ledger.Host(host); h != nil {
			r.rounds.wake([]int32{h.Slot()}, true)
		}
	}
	for _, host := range events.Hosts {
		if h := ledger.Host(host); h != nil {
			r.rounds.follow(h)
			wake(host)
		}
	}
	r.scratch.backlogs = r.feed.record(ledger, r.scratch.backlogs[:0])
	for _, tenant := range r.scratch.backlogs {
		r.rounds.wake(ledger.Members(tenant), false)
	}
	for _, b := range events.Barriers {
		members := len(ledger.Members(b.Tenant))
		if r.rounds.wake(b.Hosts, members <= r.cfg.SmallTenant || trial.Narrow && len(b.Hosts) <= r.cfg.SmallTenant); len(b.Hosts) == members {
			r.feed.sentToAll(b.Tenant)
		}
	}
	if events.Fleet {
		r.rounds.wake(ledger.Members(id.Fleet), false)
	}
	// The wait for a fenced lease cannot end before the witnesses have acknowledged the fence.
	if slices.ContainsFunc(events.Hosts, r.hasFence) {
		for _, seat := range slices.Concat(ledger.Panel().Seats, ledger.PreviousPanel().Seats) {
			wake(seat.Host)
		}
	}
	for _, host := range result.Reassigned {
		r.touchProfile(host)
		wake(host)
	}
	// The host then reports again, so a late copy of an old report cannot stay.
	for i := range c.Reports {
		r.touchProfile(c.Reports[i].Host)
	}
}

func (r *Replica) hasFence(host id.Host) bool {
	h := r.state.Ledger().Host(host)
	return h != nil && len(h.Sessions) > 0 && h.Sessions[0].FencedAt != 0
}

func (r *Replica) touchProfile(host id.Host) {
	if h := r.state.Ledger().Host(host); h != nil {
		r.rounds.links[h.Slot()].profileAt = r.state.Ledger().Version()
	}
}

// Snapshot captures the state. The function that it returns can run beside later commands.
func (r *Replica) Snapshot() func(io.Writer) error {
	r.mu.RLockAhead()
	defer r.mu.RUnlock()
	return r.state.Snapshot()
}

// Restore replaces the state with a snapshot.
func (r *Replica) Restore(now time.Time, from io.Reader) error {
	s, err := state.Load(from)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.soft.Lock()
	defer r.soft.Unlock()
	r.adopt(now, s)
	return nil
}

// View calls read with the state, which it must neither modify nor keep. Commands wait meanwhile.
func (r *Replica) View(read func(*state.State)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	read(r.state)
}

// lock is for work on the soft state that every rollout waits for.
func (r *Replica) lock() {
	r.mu.RLockAhead()
	r.soft.Lock()
}

func (r *Replica) unlock() {
	r.soft.Unlock()
	r.mu.RUnlock()
}

func (r *Replica) track(use func()) {
	r.mu.RLock()
	r.soft.Lock()
	defer r.unlock()
	use()
}

// Progress reports on one change. A replica that does not lead may be a timing.Share behind.
func (r *Replica) Progress(now time.Time, t id.Tenant, v id.Version) (p rollout.Progress) {
	r.track(func() { p = r.tracker.Progress(now, t, v) })
	return p
}

// Overview reports on the whole fleet.
func (r *Replica) Overview(now time.Time) (o rollout.Overview) {
	r.track(func() { o = r.tracker.Overview(now) })
	return o
}

// Lag is how long the typical host takes over an update. It does not grow when a few hosts fail.
func (r *Replica) Lag() time.Duration { return time.Duration(r.lag.Load()) }
