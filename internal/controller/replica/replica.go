// Package replica is all that a controller does with its copy of the state:
// it applies commands, streams policy to hosts, renews their leases and, when it leads, plans rollouts.
//
// It does no I/O, has no clock of its own and starts no goroutine. Its methods are safe for
// concurrent use, so that the daemon can serve thousands of links side by side.
package replica

import (
	"io"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Config sets up a Replica. Its functions must not block, or call the Replica.
type Config struct {
	Timing rollout.Timing
	Pacing Pacing
	// WantStep and WantRead say that Step, or BeginRead, has work.
	WantStep, WantRead func()
}

// Replica is one controller's state and the hosts that it serves.
// Locks are taken in the order mu, soft, links, a Link's, inbox.
type Replica struct {
	cfg Config

	// mu guards the state, and all that must change together with it.
	mu    stateLock
	state *state.State
	feed  *feed

	links links

	soft    sync.Mutex
	tracker *rollout.Tracker
	stepper stepper

	inbox inbox
}

// New returns a replica that has applied nothing.
func New(now time.Time, cfg Config) *Replica {
	r := &Replica{cfg: cfg}
	r.adopt(now, state.New())
	return r
}

func (r *Replica) adopt(now time.Time, s *state.State) {
	r.links.endAll()
	r.state, r.feed = s, newFeed(now, s.Ledger())
	r.tracker, r.stepper = rollout.NewTracker(now, s.Ledger(), r.cfg.Timing), stepper{}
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
	r.cfg.WantStep()
	return results, nil
}

func (r *Replica) run(now time.Time, commands []*state.Command, results []Applied) []Applied {
	var news news
	r.mu.Lock()
	r.soft.Lock()
	for _, c := range commands {
		epoch := r.state.Ledger().Epoch()
		result := r.state.Apply(c)
		results = append(results, Applied{c.Request, result})
		if r.state.Ledger().Epoch() != epoch {
			r.adopt(now, r.state)
			continue
		}
		r.feed.record(r.state.Ledger(), result.Reassigned)
		r.tracker.Applied(now)
		news.note(r.state.Ledger().Events(), result.Reassigned)
		if c.Rollout != nil && c.Rollout.Join == nil {
			r.stepper.proposedAt = time.Time{}
		}
	}
	r.feed.trim(now, r.state.Ledger().Version(), r.cfg.Pacing.History)
	r.soft.Unlock()
	r.mu.Unlock()

	r.mu.RLock()
	defer r.mu.RUnlock()
	r.announce(&news)
	return results
}

// Snapshot captures the state. The function that it returns can run beside later commands.
func (r *Replica) Snapshot() func(io.Writer) error {
	r.mu.RLockAhead()
	defer r.mu.RUnlock()
	return r.state.Snapshot()
}

// Restore replaces the state with a snapshot. Every link ends.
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

func (r *Replica) track(use func(*rollout.Tracker)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	r.soft.Lock()
	defer r.soft.Unlock()
	use(r.tracker)
}

// Progress reports on one change. A replica that does not lead may be a shareEvery behind.
func (r *Replica) Progress(now time.Time, t id.Tenant, v id.Version) (p rollout.Progress) {
	r.track(func(tracker *rollout.Tracker) { p = tracker.Progress(now, t, v) })
	return p
}

// Overview reports on the whole fleet.
func (r *Replica) Overview(now time.Time) (o rollout.Overview) {
	r.track(func(tracker *rollout.Tracker) { o = tracker.Overview(now) })
	return o
}
