package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Check is the running hash of the results up to a version.
type Check struct {
	Version id.Version
	Results fingerprint.Sum
}

// Divergence says that this replica's state is not the cluster's. It then applies nothing more, and its caller must send nothing more.
type Divergence struct {
	// Version is the last that it has applied, or zero if it found out before it could tell any host.
	Version id.Version
	Why     string
}

func (d *Divergence) Error() string { return d.Why }

// checks compares this replica's results with those that were given first. A vote would not do, since a fault that
// shows at a restart reaches the majority by a rolling one.
type checks struct {
	// own have yet to be compared, and logged are of versions that have yet to be applied. Both are in order, and are the applier's.
	own, logged []Check
	agreed      atomic.Uint64 // the last version that has been compared
	divergence  atomic.Pointer[Divergence]
	period      time.Time // of SampleEvery, in which the last command was dated
}

// Expect takes a check from the log, in the log's order, before or after its version is applied. Only the applier calls it.
func (r *Replica) Expect(c Check) {
	r.checks.logged = append(r.checks.logged, c)
	r.checks.compare()
}

// Check is that of all the commands for which Apply has returned. It is zero while an earlier release's log is replayed.
func (r *Replica) Check() Check { return checkOf(r.State()) }

// Agreed is the version up to which this replica is known not to differ.
func (r *Replica) Agreed() id.Version { return id.Version(r.checks.agreed.Load()) }

// Diverged is nil unless this replica is known to differ.
func (r *Replica) Diverged() *Divergence { return r.checks.divergence.Load() }

// Diverge is for a difference that no command has shown. It returns what Diverged then does.
func (r *Replica) Diverge(why string) *Divergence {
	// It counts as of the next version, since hosts may have been told to load their tables at this very one.
	r.View(func(s *state.State) {
		r.checks.divergence.CompareAndSwap(nil, &Divergence{s.Ledger().Version() + 1, why})
	})
	return r.Diverged()
}

func checkOf(s *state.State) Check {
	if s.Results() == 0 {
		return Check{}
	}
	return Check{s.Ledger().Version(), s.Results()}
}

// noteResults follows each command, and each snapshot that is loaded.
func (r *Replica) noteResults() {
	if own := checkOf(r.state); r.cfg.Checked && own.Version != 0 {
		r.checks.own = append(r.checks.own, own)
		r.checks.compare()
	}
}

// SampleEvery is how often replicas compare all their records.
const SampleEvery = 10 * time.Second

// sample follows each command. The log's own dates pick the versions, so that takes no command and no message.
func (r *Replica) sample(at state.Time) {
	if r.cfg.Sample == nil || at == 0 {
		return
	}
	if period := at.Reading().Truncate(SampleEvery); !period.Equal(r.checks.period) {
		r.checks.period = period
		r.cfg.Sample(r.state.Freeze())
	}
}

func (c *checks) compare() {
	for ; len(c.logged) > 0 && len(c.own) > 0; c.logged = c.logged[1:] {
		first := c.logged[0]
		i, found := slices.BinarySearchFunc(c.own, first.Version, func(own Check, v id.Version) int { return cmp.Compare(own.Version, v) })
		switch {
		case i == len(c.own):
			return
		case !found: // A later check covers a version from before the snapshot, and the first of two counts.
		case c.own[i] == first:
			c.own = c.own[i+1:]
			c.agreed.Store(uint64(first.Version))
		default:
			why := fmt.Sprintf("the results that it got up to version %d are not those that were first given", first.Version)
			c.divergence.CompareAndSwap(nil, &Divergence{c.own[len(c.own)-1].Version, why})
		}
	}
}

// destroysUnchecked reports whether a host's orders delete data, and rest on results that have yet to be compared.
func (r *Replica) destroysUnchecked(h *hostCopy, a *vm.Assignment) bool {
	return r.cfg.Checked && h.vmsAt > r.Agreed() &&
		(len(a.Snapshots.Kept) > 0 || slices.ContainsFunc(a.Disks, func(d vm.DiskSpec) bool { return d.State == vm.DiskDeleting }))
}
