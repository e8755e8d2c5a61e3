// Package replay applies the log of a stopped controller, and holds the results to the log's checks. It writes nothing.
//
// The bridge of release 0.6 is built with a copy of this package, so it uses only what that release had: see bridge/README.md.
package replay

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// End is the command that ends a log. It takes no version, and what follows it changes nothing.
// No controller can decode it, so none goes on from a log that has been handed over.
const End = "\x00end of the log"

// Log is what a stopped controller holds.
type Log struct {
	Replica    consensus.Config
	HistoryDir string
}

// Result is where a replay has come to.
type Result struct {
	State *state.Live
	// Loaded is the version of the snapshot, and Altered says how that did not load as it was saved.
	Loaded  id.Version
	Altered error
	// Steps has one for each command that was applied. So many of them as Committed says are known to be committed.
	Steps     []Step
	Committed int
	// Short says that the controller had applied more than its log now holds.
	Short bool
	// Ended says that it has reached End.
	Ended bool
	// Fault, unless nil, is why it could not go on.
	Fault *Fault
	// lastCheck is the highest version whose check the log holds.
	lastCheck id.Version
}

// Step is what a command did, and the time that it brought the clock to.
type Step struct {
	Version id.Version
	At      model.Time
	Records []model.Record
}

// Fault is a command that cannot be applied, or a result that is not the logged one.
type Fault struct {
	// Sound is the last version that it leaves in no doubt.
	Sound id.Version
	// Panicked says that the command after that has.
	Panicked bool
	Why      error
}

// UpToFault stops before whatever cannot be applied as it first was. The state is then that of the fault's Sound.
func (l Log) UpToFault() (*Result, error) {
	var last *Fault
	for through := id.Forever; ; through = last.Sound {
		r, err := l.attempt(through, applyAsIs)
		if err != nil {
			return nil, err
		}
		if r.Fault == nil {
			r.Fault = last
			return r, nil
		}
		if last = r.Fault; last.Sound >= through {
			return nil, last.Why
		}
	}
}

// Whole takes a command that panics as refused, since no controller has shown a result of it, and returns the faults of those.
// The state is of no use if the result has a Fault.
func (l Log) Whole() (_ *Result, refused []*Fault, _ error) {
	refusedAfter := map[id.Version]bool{}
	for {
		r, err := l.attempt(id.Forever, func(r *Result, c *apply.Command) model.Result {
			if refusedAfter[r.State.Ledger().Version()] {
				c = &apply.Command{At: c.At, Steady: c.Steady} // It asks for nothing.
			}
			return applyAsIs(r, c)
		})
		if err != nil || r.Fault == nil || !r.Fault.Panicked || refusedAfter[r.Fault.Sound] {
			return r, refused, err
		}
		refusedAfter[r.Fault.Sound], refused = true, append(refused, r.Fault)
	}
}

// An applier applies one command to a replay's state.
type applier func(*Result, *apply.Command) model.Result

func applyAsIs(r *Result, c *apply.Command) model.Result { return r.State.Apply(c) }

// run begins at the snapshot, since a panic may leave the state half changed. It applies no command after a version.
func (l Log) run(through id.Version, with applier) (*Result, error) {
	m := &machine{Result: &Result{State: state.New()}, through: through, with: with}
	l.Replica.Checker = m
	found, err := consensus.Salvage(l.Replica, m)
	if err != nil {
		return nil, err
	}
	m.Committed, m.Short = min(found.Committed, len(m.Steps)), found.Short
	if found.Differs != nil {
		m.Fault = &Fault{Sound: max(m.Loaded, m.confirmed), Why: found.Differs}
	}
	return m.Result, nil
}

func cannotApply(after id.Version, cause any) error {
	return fmt.Errorf("the command of version %d cannot be applied: %v", after+1, cause)
}
