package tally

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const (
	// longestBlink is the most seconds between two looks at a VM that still count as watched.
	longestBlink = int64(timing.Lease / time.Second)
	// runsKept is for how many seconds a run is kept that the controllers have not asked for. They find out within minutes what they have not seen.
	runsKept = int64(time.Hour / time.Second)
)

// runs is what the host has seen of its VMs, on its own clock.
type runs struct {
	Open  map[id.VM]vm.Run `cbor:"1,keyasint,omitempty"`
	Ended []vm.Run         `cbor:"2,keyasint,omitempty"` // oldest first
	// Looked tells a host that had no VM from one that has no record.
	Looked bool `cbor:"3,keyasint,omitempty"`
}

// Observe takes all the host's VMs as they are now, and ignores their times. It never waits for the disk.
func (t *Tally) Observe(vms []vm.Run) {
	t.watching.Lock()
	defer t.watching.Unlock()
	now, open := t.now(), make(map[id.VM]vm.Run, len(vms))
	for _, run := range vms {
		run.From, run.To = now, now
		open[run.VM] = run
	}
	if _, partial := open[vm.Unlisted]; partial {
		t.watched.complete(open, now)
	}
	unwatched := vm.Run{VM: vm.Unlisted, From: now, To: now}
	for _, was := range t.watched.Open {
		next, stays := open[was.VM]
		if now-was.To <= longestBlink {
			was.To = max(was.To, now)
		}
		unwatched.From = min(unwatched.From, was.To)
		if next.From = was.From; stays && next == was {
			open[was.VM] = was
		} else if was.To > was.From {
			t.watched.Ended = append(t.watched.Ended, was)
		}
	}
	if unwatched.From < now {
		t.watched.Ended = append(t.watched.Ended, unwatched)
	}
	t.watched = runs{open, t.watched.Ended[max(0, len(t.watched.Ended)-vm.MaxBatch):], true}
}

// complete adds what the last assignment said to a list that has none behind it.
// The list is then whole, unless it lacks a VM that was running, or that may have been deleted while no agent ran.
func (r runs) complete(open map[id.VM]vm.Run, now int64) {
	whole := r.Looked
	for _, was := range r.Open {
		run, listed := open[was.VM]
		mayBeGone := run.Size == vm.Size{} && now-was.To > longestBlink
		if was.VM == vm.Unlisted || mayBeGone || !listed && was.Size != (vm.Size{}) || listed && run.Tenant != was.Tenant {
			whole = false
			continue
		}
		was.Size, was.From, was.To = run.Size, now, now
		open[was.VM] = was
	}
	if whole {
		delete(open, vm.Unlisted)
	}
}

// readRuns returns a value that never changes.
func (t *Tally) readRuns() runs {
	t.watching.Lock()
	defer t.watching.Unlock()
	return t.watched
}

// recount returns the runs that are asked for, on the controllers' clock, and forgets those that never will be.
func (t *Tally) recount(c vm.Collect) (asked []vm.Run) {
	t.watching.Lock()
	defer t.watching.Unlock()
	shift := c.Now - t.now()
	if c.RunsSince == 0 {
		t.watched.Ended = slices.DeleteFunc(slices.Clone(t.watched.Ended), func(run vm.Run) bool { return run.To+shift < c.Now-runsKept })
		return nil
	}
	for _, run := range slices.AppendSeq(slices.Clone(t.watched.Ended), maps.Values(t.watched.Open)) {
		if run.From, run.To = run.From+shift, run.To+shift; run.To > c.RunsSince {
			asked = append(asked, run)
		}
	}
	return asked
}
