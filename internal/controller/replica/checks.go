package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Divergence says that this replica's state is not the cluster's. It then applies nothing more, and its caller must send nothing more.
type Divergence struct {
	// Version is the last that it has applied, or zero if it found out before it could tell any host.
	Version id.Version
	Why     string
}

func (d *Divergence) Error() string { return d.Why }

// checks keeps what commands have done from clients, hosts and the history until the caller knows that most voters have repeated it.
type checks struct {
	// own has a check for each command of the last Run, or that of the snapshot. It, endAt and period are the applier's.
	own        []core.Check
	endAt      id.Version
	period     time.Time // of SampleEvery, in which the last command was dated
	divergence atomic.Pointer[Divergence]

	mu sync.Mutex
	// held is in order. spare runs have been released, and lend their memory to later ones.
	held, spare []*heldRun
}

// heldRun is all that a run of commands has to show.
type heldRun struct {
	at time.Time
	// fresh are the states at which editions begin afresh. did is what has led from the last of them, or else from the run before, to state.
	fresh   []*store.View
	did     deeds
	state   *store.View
	results []Applied
	samples []*store.View
}

// spareRuns is enough for a replica that keeps up.
const spareRuns = 8

func (c *checks) newRun() *heldRun {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := len(c.spare) - 1
	if last < 0 {
		return new(heldRun)
	}
	run := c.spare[last]
	c.spare = c.spare[:last]
	return run
}

func (c *checks) hold(run *heldRun) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = append(c.held, run)
}

// next takes back a run that has been shown, unless that is nil. It returns the oldest that is held, if that ends by a version.
func (c *checks) next(shown *heldRun, upTo id.Version) (run *heldRun) {
	if shown != nil {
		clear(shown.results)
		*shown = heldRun{results: shown.results[:0]}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if shown != nil && len(c.spare) < spareRuns {
		c.spare = append(c.spare, shown)
	}
	if len(c.held) > 0 && c.held[0].state.Ledger().Version() <= upTo {
		run, c.held[0], c.held = c.held[0], nil, c.held[1:]
	}
	return run
}

// Checks returns the running hash of the results after each command of the last Run, or that of the snapshot after a Restore.
// An error is the replica's Divergence. Only the applier calls it.
func (r *Replica) Checks() ([]core.Check, error) {
	if d := r.Diverged(); d != nil {
		return nil, d
	}
	return r.checks.own, nil
}

// EndRunAt has a run end at a version, so that all up to there can be released without what follows. Only the applier calls it.
func (r *Replica) EndRunAt(v id.Version) { r.checks.endAt = v }

// Release publishes the runs of commands that end by a version, and after each calls tell with its results, which are valid only meanwhile.
// One goroutine calls it at a time. It may run beside Run, but not beside Restore.
func (r *Replica) Release(upTo id.Version, tell func([]Applied)) {
	for run := r.checks.next(nil, upTo); run != nil; run = r.checks.next(run, upTo) {
		for _, s := range run.fresh {
			r.publish(r.publisher.begin(run.at, s))
		}
		r.publish(r.publisher.continueWith(run.at, run.state, &run.did))
		tell(run.results)
		for _, s := range run.samples {
			r.cfg.Sample(s)
		}
	}
}

// Diverged is nil unless this replica is known to differ.
func (r *Replica) Diverged() *Divergence { return r.checks.divergence.Load() }

// Diverge notes that this replica differs, unless that is known. It returns what Diverged then does.
func (r *Replica) Diverge(why string) *Divergence {
	// It counts as of the next version, since hosts may have been told to load their tables at this very one.
	r.View(func(s *state.Live) {
		r.checks.divergence.CompareAndSwap(nil, &Divergence{s.Ledger().Version() + 1, why})
	})
	return r.Diverged()
}

// tellAdvanced follows each command. The state that is shown cannot judge an advance from beyond a restore, which earlier changes wait for too.
func (r *Replica) tellAdvanced(c *apply.Command, result *model.Result) {
	if r.cfg.Advanced == nil || c.Rollout == nil || r.State().Ledger().RestoredAt() != r.state.Ledger().RestoredAt() {
		return
	}
	marks := result.Outcome.Enforced // in the order of the advances
	for _, a := range c.Rollout.Advances {
		for ; len(marks) > 0 && marks[0].Tenant == a.Tenant; marks = marks[1:] {
			r.cfg.Advanced(a, marks[0].Version)
		}
	}
}

// noteResults follows each command, and each snapshot that is loaded.
func (r *Replica) noteResults() {
	r.checks.own = append(r.checks.own, core.Check{At: uint64(r.state.Ledger().Version()), Sum: uint64(r.state.Results())})
}

// SampleEvery is how often replicas compare all their records.
const SampleEvery = 10 * time.Second

// sample follows each command. The log's own dates pick the versions, so that takes no command and no message.
func (r *Replica) sample(at model.Time, run *heldRun) {
	if r.cfg.Sample == nil || at == 0 {
		return
	}
	if period := at.Reading().Truncate(SampleEvery); !period.Equal(r.checks.period) {
		r.checks.period, run.samples = period, append(run.samples, r.state.Freeze())
	}
}
