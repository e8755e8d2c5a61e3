package consensus

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// snapshotBytes of commands call for a snapshot, however few they are. A restart
// replays them, at about a second for this many, and answers no one meanwhile.
const snapshotBytes = 8 << 20

// commandWeight counts as bytes what replaying a command takes, however short it is.
const commandWeight = 64

// restPerSave is how many times as long as a snapshot took the next one waits, so that saving takes
// a small share of the time. It waits no longer once the commands since are as large as a snapshot.
const restPerSave = 8

// No quorum waits for a replica without a vote to restart, so it saves this much more rarely.
// Each capture holds up its hosts, and a large fleet has many such replicas.
const nonVoterLateness = 4

// No result counts until the Apply that it is in has ended, here and on most voters. So commands are applied in short strides.
// Much of what an Apply costs does not grow with its commands, so a backlog is taken in a few longer ones.
const stridesPerBacklog, longestStride = 4, 512

// applier is the one goroutine that calls the machine.
type applier struct {
	*Node
	commands, bytes int     // since the last snapshot
	lateness        float64 // of the next one, drawn so that replicas do not all save at once
	snapshotting    atomic.Bool
	// These are of the last snapshot. Whoever set snapshotting may write them.
	savedBytes int64
	rested     time.Time
}

func (n *Node) runMachine() {
	takeThread()
	a := &applier{Node: n}
	a.startCount()
	for tasks := range n.tasks.batches(n.ctx) {
		stride, checked := plan(tasks)
		for len(tasks) > 0 && n.Err() == nil && n.Halted() == nil {
			var task core.Task
			task, tasks = joinFirst(tasks, stride)
			task.Checked = checked
			if err := a.run(task); err != nil {
				n.fail(err)
			} else if index := cmp.Or(task.Last, task.Restore).Index; index > 0 {
				n.appliedIndex.Store(index)
			}
		}
	}
}

// takeThread gives the goroutine a thread of its own, which ends with it, and which the kernel prefers to the process's others.
// Every change waits for the applier, and on a crowded machine that lost a quarter of its time to other threads.
func takeThread() {
	const niceness = -10
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceness) // This takes root, or the unit's LimitNICE.
}

// plan returns how many commands of a backlog to apply at once, and the last check that is logged in it.
func plan(backlog []core.Task) (stride int, checked uint64) {
	commands := 0
	for i := range backlog {
		commands, checked = commands+len(backlog[i].Commands), max(checked, backlog[i].Checked)
	}
	return min(max(commands/stridesPerBacklog, core.EntryCommands), longestStride), checked
}

// joinFirst returns the first task, with as many of those that follow it directly as fit in a stride of commands.
func joinFirst(tasks []core.Task, stride int) (first core.Task, rest []core.Task) {
	first, rest = tasks[0], tasks[1:]
	for ; len(rest) > 0 && first.Last.Index > 0 && rest[0].Last.Index > 0; rest = rest[1:] {
		if len(first.Commands)+len(rest[0].Commands) > stride {
			break
		}
		first.Last, first.Commands = rest[0].Last, append(first.Commands, rest[0].Commands...)
	}
	return first, rest
}

func (a *applier) startCount() {
	a.commands, a.bytes, a.lateness = 0, 0, 0.75+rand.Float64()/2 //nolint:gosec // no secret
	if !slices.ContainsFunc(a.Status().Members, func(m Member) bool { return m.ID == a.cfg.ID && m.Voter }) {
		a.lateness *= nonVoterLateness
	}
}

func (a *applier) run(task core.Task) error {
	a.taskBegan.Store(new(boottime.Now()))
	defer a.taskBegan.Store(nil)
	if err := a.applied.reach(cmp.Or(task.Last, task.Restore)); err != nil {
		return fmt.Errorf("cannot note how far the log has been applied: %w", err)
	}
	switch {
	case task.Restore.Index > 0:
		a.startCount()
		a.cfg.Log.Info("loading the leader's snapshot", "index", task.Restore.Index)
		a.showing.Lock()
		defer a.showing.Unlock()
		if err := a.snapshots.restore(task.Restore, a.cfg.Machine); err != nil {
			return err
		}
		own := a.ownChecks()
		a.post(func(time.Time) { a.core.Loaded(task.Restore, own) })
	case task.Keep.Index > 0:
		a.workers.Go(func() { // unlinking a large file takes milliseconds
			if err := a.snapshots.prune(task.Keep); err != nil {
				a.diskFailed(err)
			}
		})
	case task.Last.Index > 0:
		a.commands += len(task.Commands)
		for _, command := range task.Commands {
			a.bytes += commandWeight + len(command)
		}
		var own []Check
		traceEntry("applying", task.Last.Index, len(task.Commands))
		if len(task.Commands) > 0 {
			if a.cfg.Checker != nil {
				a.cfg.Checker.Expect(task.Checked)
			}
			a.cfg.Machine.Apply(task.Commands)
			own = a.ownChecks()
		} else {
			a.bytes += commandWeight // or a log of pulses alone would grow for ever
		}
		traceEntry("applied", task.Last.Index, len(task.Commands))
		if a.do(func(time.Time) { a.core.Applied(task.Last, own) }) == nil && !a.snapshotting.Load() && a.snapshotDue() {
			a.snapshotting.Store(true)
			a.startCount()
			encode := a.cfg.Machine.Snapshot()
			a.workers.Go(func() { a.save(task.Last, encode) })
		}
	}
	return nil
}

func (a *applier) snapshotDue() bool {
	if a.cfg.Closing != nil {
		return false
	}
	if a.cfg.SnapshotAsked != nil && a.cfg.SnapshotAsked() {
		return true
	}
	bytes := int64(float64(a.bytes) / a.lateness)
	return a.commands >= a.cfg.SnapshotEvery || bytes >= snapshotBytes && (bytes >= a.savedBytes || time.Now().After(a.rested))
}

func (a *applier) save(at core.Position, encode func(io.Writer) error) {
	defer a.snapshotting.Store(false)
	if a.awaitShown(a.ctx, func(s core.Settled) bool { return s.Index >= at.Index }) != nil {
		return
	}
	began := time.Now()
	gently := func(w io.Writer) error { return encode(restingWriter{w, pause.Stints(a.ctx)}) }
	if err := a.snapshots.save(at, gently); err != nil {
		if a.Halted() == nil { // A halted replica stays up, so that it can be named.
			a.diskFailed(err)
		}
		return
	}
	a.savedBytes, a.rested = a.snapshots.size(at), time.Now().Add(restPerSave*time.Since(began))
	a.post(func(time.Time) { a.core.Snapshotted(at) })
}

// restingWriter makes whoever writes to it rest.
type restingWriter struct {
	out  io.Writer
	rest func()
}

func (w restingWriter) Write(p []byte) (int, error) {
	w.rest()
	return w.out.Write(p)
}
