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
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Peer names a replica. It is never zero.
type Peer uint64

// Config sets up a Replica. Its functions must not block, or call the Replica.
type Config struct {
	Self Peer
	// Salt is random, not zero, and new at each start.
	Salt uint64
	// WantStep and WantSend say that Step, or Send, has work.
	WantStep, WantSend func()
	// Behind says that a host has applied versions which the log lacks. The controller must stop for good.
	Behind func(id.Host)
	// Pulled is given each datagram of a pull, and says whether it was under its host's key. relay is the host that passed it on, or zero.
	Pulled func(now time.Time, from policy.Endpoint, relay id.Host, datagram []byte) (opened bool)
	// These are zero for wire.MaxUpdate, smallTenant and timing.Retain. A simulation's tenants would never reach those.
	MaxUpdate, SmallTenant int
	Retain                 time.Duration
}

// Replica is one controller's state, and its work for hosts. Locks are taken in the order mu, soft, inbox.
//
// Commands need only mu, and rounds and acknowledgements only soft, so the two run side by side.
// After each run of commands, announce copies under both what the rounds need.
type Replica struct {
	sightings rollout.Sightings

	cfg Config
	// published is the state as of the last run of commands. It is stored under mu, and read under no lock.
	published atomic.Pointer[state.State]

	// mu guards the state, and all that must change together with it.
	mu     stateLock
	state  *state.State
	events rollout.Events // since the last announce

	// Either lock is enough to read these, and both are needed to write them.
	feed                   *feed
	epoch                  id.Epoch // zero until the ledger serves hosts
	epochKey, sharedSecret wire.Key
	profiles               profiles

	// soft guards what is not replicated.
	soft     sync.Mutex
	sealer   wire.Sender
	tracker  *rollout.Tracker
	rounds   rounds
	renewals renewals
	stepper  stepper
	start    ownStart
	scratch  scratch
	revoked  revocations

	// Apply uses these again, since new memory is never in the cache.
	commands [applyRun]*state.Command
	results  []Applied

	proposals proposals // only Step uses them
	inbox     inbox
	gauges    gauges
	swampers  swampers
}

// New returns a replica that has applied nothing.
func New(now time.Time, cfg Config) *Replica {
	cfg.MaxUpdate, cfg.Retain = cmp.Or(cfg.MaxUpdate, wire.MaxUpdate), cmp.Or(cfg.Retain, timing.Retain)
	cfg.SmallTenant = cmp.Or(cfg.SmallTenant, smallTenant)
	r := &Replica{cfg: cfg, sealer: wire.Sender{Salt: cfg.Salt}, start: ownStart{logged: make(chan struct{})}}
	r.adopt(now, state.New())
	return r
}

func (r *Replica) adopt(now time.Time, s *state.State) {
	ledger := s.Ledger()
	r.published.Store(s.Freeze())
	r.state, r.feed, r.epochKey = s, newFeed(now, ledger), wire.EpochKey(ledger.Secret(), ledger.Epoch())
	r.sharedSecret = r.epochKey.ForShared()
	r.tracker, r.stepper, r.renewals = rollout.NewTracker(now, s.Freeze().Ledger()), stepper{}, renewals{count: r.renewals.count}
	r.tracker.Sightings = &r.sightings // they need no state, so they outlast a snapshot
	r.rounds, r.profiles, r.epoch = newRounds(now, &r.cfg, r.tracker), profiles{at: ledger.Version(), controllers: s.HostsAddrs(0)}, 0
	r.revoked = revocations{channels: map[id.Host][]wire.Channel{}}
	r.swampers.tenants.Clear()
	r.profiles.copyCommon(s)
	r.noteStart()
	for h := range ledger.Hosts() {
		r.follow(h)
	}
	if r.events.Clear(); ledger.Serves() {
		r.epoch = ledger.Epoch()
	}
}

// Applied is a command's result.
type Applied struct {
	Request state.RequestID
	state.Result
	Work Work
}

// Work is the extent of a tenant's change. It is zero for any other command.
type Work struct {
	Tenant       id.Tenant
	Edits, Hosts int
}

func (r *Replica) workOf(c *state.Command) Work {
	if c.Change == nil {
		return Work{}
	}
	return Work{Tenant: c.Change.Tenant, Edits: c.Change.Impact(state.Holdings{}).Edits, Hosts: len(r.state.Ledger().Members(c.Change.Tenant))}
}

// applyRun is how many commands are applied in one hold of the lock.
const applyRun = 128

// Apply runs committed commands in order. One goroutine calls it, and the results are valid until its next call.
// An error means that this release cannot follow the log, and must stop.
func (r *Replica) Apply(now time.Time, encoded [][]byte) ([]Applied, error) {
	clear(r.results)
	r.results = r.results[:0]
	for run := range slices.Chunk(encoded, applyRun) {
		for i, data := range run {
			if r.commands[i] == nil {
				r.commands[i] = new(state.Command)
			}
			if err := r.commands[i].Decode(data); err != nil {
				return nil, err
			}
		}
		r.results = r.run(now, r.commands[:len(run)], r.results)
		for _, c := range r.commands[:len(run)] {
			*c = state.Command{} // it may hold megabytes
		}
	}
	return r.results, nil
}

func (r *Replica) run(now time.Time, commands []*state.Command, results []Applied) []Applied {
	r.state.Prefetch(commands) // only this goroutine writes, so it needs no lock to read
	r.mu.Lock()
	defer r.mu.Unlock()
	first := len(results)
	for _, c := range commands {
		ledger := r.state.Ledger()
		epoch, served := ledger.Epoch(), ledger.Serves()
		work := r.workOf(c)
		results = append(results, Applied{c.Request, r.state.Apply(c), work})
		if r.events.Add(ledger.Events()); ledger.Epoch() != epoch || ledger.Serves() != served {
			r.soft.Lock()
			r.adopt(now, r.state)
			r.soft.Unlock()
		}
	}
	r.published.Store(r.state.Freeze())
	r.soft.Lock()
	defer r.soft.Unlock()
	r.announce(now, commands, results[first:])
	r.events.Clear()
	r.feed.trim(now, r.state.Ledger().Version(), r.cfg.Retain)
	if r.wantSend(); r.stepper.leading != nil {
		r.cfg.WantStep()
	}
	return results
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
	s.Freeze() // the first copy takes in every host and window, so it is made before the locks are taken
	r.mu.Lock()
	defer r.mu.Unlock()
	r.soft.Lock()
	defer r.soft.Unlock()
	r.adopt(now, s)
	return nil
}

// State returns a frozen copy that holds every command for which Apply has returned. It takes no lock.
func (r *Replica) State() *state.State { return r.published.Load() }

// View calls read with the applier's own state, which it must neither modify nor keep. Commands wait
// meanwhile, so nothing that serves a client may use it.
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

// Sighting takes no lock, so it may be called while the state is read.
func (r *Replica) Sighting(now time.Time, s rollout.SessionRef) rollout.Sighting {
	return r.sightings.Of(now, s)
}
