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
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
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
	// Lanes is how many there are, or zero for one.
	Lanes int
	// These say that Step, Renew or a lane's Turn has work. A caller that polls may leave all out.
	WantStep, WantRenew func()
	WantTurn            func(lane int)
	// Behind says that a host has applied versions which the log lacks. The controller must stop for good.
	Behind func(id.Host)
	// Pulled is given each datagram of a pull, by any lane, and says whether it was under its host's key. relay is the host that passed it on, or zero.
	Pulled func(now time.Time, from policy.Endpoint, relay id.Host, datagram []byte) (opened bool)
	// Present, unless nil, tells the time that goes with each grant.
	Present func() model.Present
	// Advanced, unless nil, is told of each change that a committed advance seems to confirm, before those results count.
	// State.Confirms must bear it out.
	Advanced func(rollout.Advance, id.Version)
	// Sample, unless nil, is given a frozen state about once in SampleEvery while commands come. All replicas pick the same versions.
	Sample func(*store.View)
	// These are zero for wire.MaxUpdate, timing.Retain and the constants of the same names. A simulation would never reach those.
	MaxUpdate, SmallTenant, RacksPerDeal, EditionsPerTurn int
	Retain                                                time.Duration
}

// editionsPerTurn keeps a lane that has fallen behind answering its hosts while it catches up.
const editionsPerTurn = 256

// Replica is one controller's state, and its work for hosts. That work has four kinds of owner, and none waits for another:
//
//   - The applier runs commands. Release makes an edition of each run of them, and publishes it, once its results count.
//   - Each Lane sends updates to the hosts of some racks, and hears them.
//   - Renew takes requests for leases to the leader, and its grants back.
//   - Step tracks all hosts, talks to the other replicas and, on the leader, plans what to log.
type Replica struct {
	directory wholeDirectory
	cfg       Config
	lanes     []*Lane

	// Any goroutine may use these.
	newest    atomic.Pointer[edition]
	orders    atomic.Pointer[orders]
	inbox     mailbox[*message]
	tidings   mailbox[tidings]
	sightings rollout.Sightings
	started   chan struct{}
	// leads says that Step needs each edition at once.
	leads atomic.Bool
	// book is nil unless this replica leads.
	book       atomic.Pointer[lease.Book]
	batches    mailbox[batch]
	departures departures
	clocks     hostClocks
	checks     checks
	grantDelay recentWorst

	renewer   renewer
	publisher publisher

	// These are the applier's. It holds applying only against View.
	applying sync.Mutex
	state    *state.Live
	entries  entries
	// Apply uses these again, since new memory is never in the cache.
	commands [applyRun]*apply.Command
	results  []Applied

	// These are Step's. Progress and Overview take tracking for short looks.
	tracking  sync.Mutex
	edition   *edition
	hosts     []*hostCopy // by slot
	zones     zoneSizes
	steppedAt time.Time
	tracker   *rollout.Tracker
	stepper   stepper
	proposals proposals
	// unread are the batches for which the leader has yet to name a version, oldest first.
	unread []batch
}

// New returns a replica that has applied nothing.
func New(now time.Time, cfg Config) *Replica {
	cfg.MaxUpdate, cfg.Retain = cmp.Or(cfg.MaxUpdate, wire.MaxUpdate), cmp.Or(cfg.Retain, timing.Retain)
	cfg.SmallTenant, cfg.Lanes = cmp.Or(cfg.SmallTenant, smallTenant), max(cfg.Lanes, 1)
	cfg.RacksPerDeal, cfg.EditionsPerTurn = cmp.Or(cfg.RacksPerDeal, racksPerDeal), cmp.Or(cfg.EditionsPerTurn, editionsPerTurn)
	if cfg.WantStep == nil {
		cfg.WantStep, cfg.WantRenew, cfg.WantTurn = func() {}, func() {}, func(int) {}
	}
	r := &Replica{cfg: cfg, state: state.New(), started: make(chan struct{})}
	r.publisher.cfg = &r.cfg
	r.renewer.sealer, r.renewer.newest = wire.Sender{Salt: cfg.Salt + uint64(cfg.Lanes)}, map[asker]int{}
	first := r.publisher.begin(now, r.state.Freeze())
	r.newest.Store(first)
	r.orders.Store(new(orders))
	r.takeIn(first)
	for i := range cfg.Lanes {
		// No two lanes share a salt, so none repeats another's nonce.
		l := &Lane{replica: r, cfg: &r.cfg, index: i, sealer: wire.Sender{Salt: cfg.Salt + uint64(i)}}
		l.takeIn(now, first)
		r.lanes = append(r.lanes, l)
	}
	return r
}

// Lanes returns them in the order by which Config.WantTurn names them.
func (r *Replica) Lanes() []*Lane { return r.lanes }

// Trip is the usual time from an update to its acknowledgement.
func (r *Replica) Trip() time.Duration {
	var sum, weights int64
	for _, l := range r.lanes {
		if trip, weight := l.trip.Load(), 1+l.sends.Load(); trip != 0 {
			sum, weights = sum+trip*weight, weights+weight
		}
	}
	if weights == 0 {
		return firstTrip
	}
	return time.Duration(sum / weights)
}

// Applied is a command's result.
type Applied struct {
	Request model.RequestID
	model.Result
	Cost apply.Cost
	// Bytes is the size of the command.
	Bytes int
}

// applyRun is how many commands are applied for one edition at most.
const applyRun = 128

// prefetchRun is how many are read ahead at once. The garbage of more would push what was read out of the cache again.
const prefetchRun = 16

// Apply is Run for a replica that has nobody to compare with, and releases everything. The results are valid until its next call.
func (r *Replica) Apply(now time.Time, encoded [][]byte) ([]Applied, error) {
	clear(r.results)
	r.results = r.results[:0]
	err := r.Run(now, encoded)
	r.Release(id.Forever, func(results []Applied) { r.results = append(r.results, results...) })
	return r.results, err
}

// Run applies committed commands in order, and shows nothing of them until Release. One goroutine calls it.
// An error means that this release cannot follow the log, and must stop. A replica that has Diverged applies nothing.
func (r *Replica) Run(now time.Time, encoded [][]byte) error {
	r.checks.own = r.checks.own[:0]
	for run := range slices.Chunk(encoded, applyRun) {
		for i, data := range run {
			if r.commands[i] == nil {
				r.commands[i] = new(apply.Command)
			}
			if err := r.commands[i].Decode(data); err != nil {
				return err
			}
		}
		for done := 0; done < len(run); {
			done += r.run(now, r.commands[done:len(run)], run[done:])
		}
		for _, c := range r.commands[:len(run)] {
			*c = apply.Command{} // it may hold megabytes
		}
	}
	return nil
}

// run returns how many of the commands it has dealt with, which is all unless EndRunAt names one of them.
func (r *Replica) run(now time.Time, commands []*apply.Command, encoded [][]byte) int {
	r.applying.Lock()
	defer r.applying.Unlock()
	if r.Diverged() != nil {
		return len(commands)
	}
	did, run := deedsFor(commands), r.checks.newRun()
	for i, c := range commands {
		if i%prefetchRun == 0 {
			r.state.Prefetch(commands[i:min(i+prefetchRun, len(commands))])
		}
		ledger := r.state.Ledger()
		epoch, served, reloadAt := ledger.Epoch(), ledger.Serves(), ledger.ReloadAt()
		result := r.state.Apply(c)
		run.results = append(run.results, Applied{c.Request, result, r.state.CostOf(c), len(encoded[i])})
		r.tellAdvanced(c, &result)
		did.add(c, &run.results[i].Result, ledger.Events())
		did.entries = r.entries.appendNews(did.entries, ledger)
		if ledger.Epoch() != epoch || ledger.Serves() != served || ledger.ReloadAt() != reloadAt {
			run.fresh, did, r.entries = append(run.fresh, r.state.Freeze()), deeds{}, entriesOfHosts(ledger)
		}
		r.noteResults()
		r.sample(r.state.Clock().Reached, run)
		if r.state.Ledger().Version() == r.checks.endAt {
			commands = commands[:i+1]
			break
		}
	}
	run.at, run.state, run.did = now, r.state.Freeze(), did
	r.checks.hold(run)
	return len(commands)
}

// latest is an edition no older than any that a step has seen, which newest may be for a moment.
func (r *Replica) latest() *edition {
	e := r.newest.Load()
	for next := e.next.Load(); next != nil; next = e.next.Load() {
		e = next
	}
	return e
}

// publish makes an edition the newest, and wakes those who cannot wait to find it.
func (r *Replica) publish(e *edition) {
	last := r.newest.Load()
	last.next.Store(e)
	r.newest.Store(e)
	if e.started && !last.started {
		close(r.started)
	}
	wakes := len(e.barriers)+len(e.prompt)+len(e.behind) > 0
	for i, l := range r.lanes {
		if e.fresh || len(e.events.Hosts) > 0 || wakes && l.sends.Load() > 0 || l.impatient.Load() {
			r.cfg.WantTurn(i)
		}
	}
	if r.leads.Load() {
		r.cfg.WantStep()
	}
}

// Snapshot captures the applier's state, which may hold results that do not count yet. The function that it returns can run beside later commands.
func (r *Replica) Snapshot() (write func(io.Writer) error) {
	r.View(func(s *state.Live) { write = s.Snapshot() })
	return write
}

// Restore replaces the state with a snapshot, whose results must count, and publishes it. Only the applier calls it.
func (r *Replica) Restore(now time.Time, from io.Reader) error {
	s, err := state.Load(from)
	if err != nil {
		return err
	}
	r.applying.Lock()
	defer r.applying.Unlock()
	r.state, r.entries, r.checks.own = s, entriesOfHosts(s.Ledger()), nil
	for run := r.checks.next(nil, id.Forever); run != nil; { // The snapshot replaces what was held.
		run = r.checks.next(run, id.Forever)
	}
	if err := s.CheckLoaded(); err != nil {
		r.checks.divergence.Store(&Divergence{Why: err.Error()})
	}
	r.noteResults()
	r.publish(r.publisher.begin(now, s.Freeze()))
	return nil
}

// State returns a frozen copy that holds every command that has been released. It takes no lock.
func (r *Replica) State() *store.View { return r.newest.Load().state }

// View calls read with the applier's own state, which it must neither modify nor keep. That may hold results which do not count,
// and commands wait meanwhile, so nothing that serves a client may use it.
func (r *Replica) View(read func(*state.Live)) {
	r.applying.Lock()
	defer r.applying.Unlock()
	read(r.state)
}

// track calls use with a tracker that has every command that has been released.
func (r *Replica) track(use func()) {
	r.tracking.Lock()
	defer r.tracking.Unlock()
	r.follow()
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
