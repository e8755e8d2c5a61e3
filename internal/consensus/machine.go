package consensus

import (
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/consensus/core"
)

// snapshotBytes of commands call for a snapshot, however few they are. A restart
// replays them, at about a second for this many, and answers no one meanwhile.
const snapshotBytes = 8 << 20

// A large machine waits for commands of this fraction of its last snapshot's size,
// so that saving it takes a bounded share of the time.
const savedBytesPerLogByte = 10

// applier is the one goroutine that calls the machine.
type applier struct {
	*Node
	commands, bytes int // since the last snapshot
	snapshotting    atomic.Bool
	savedBytes      atomic.Int64 // in the last snapshot
}

func (n *Node) runMachine() {
	a := &applier{Node: n}
	for tasks := range n.tasks.batches(n.ctx) {
		for _, task := range tasks {
			if n.Err() != nil {
				return
			}
			if err := a.run(task); err != nil {
				n.fail(err)
			}
		}
	}
}

func (a *applier) run(task core.Task) error {
	switch {
	case task.Reads > 0:
		a.completeReads(task.Reads)
	case task.Restore.Index > 0:
		a.commands, a.bytes = 0, 0
		a.cfg.Log.Info("loading the leader's snapshot", "index", task.Restore.Index)
		return a.snapshots.restore(task.Restore, a.cfg.Machine)
	case task.Keep.Index > 0:
		a.workers.Go(func() { // unlinking a large file takes milliseconds
			if err := a.snapshots.prune(task.Keep); err != nil {
				a.diskFailed(err)
			}
		})
	case len(task.Commands) > 0:
		a.commands += len(task.Commands)
		for _, command := range task.Commands {
			a.bytes += len(command)
		}
		a.cfg.Machine.Apply(task.Commands)
		enough := max(snapshotBytes, int(a.savedBytes.Load()/savedBytesPerLogByte))
		if (a.commands >= a.cfg.SnapshotEvery || a.bytes >= enough) && a.snapshotting.CompareAndSwap(false, true) {
			a.commands, a.bytes = 0, 0
			encode := a.cfg.Machine.Snapshot()
			a.workers.Go(func() { a.save(task.Last, encode) })
		}
	}
	return nil
}

func (a *applier) save(at core.Position, encode func(io.Writer) error) {
	defer a.snapshotting.Store(false)
	if err := a.snapshots.save(at, encode); err != nil {
		a.diskFailed(err)
		return
	}
	if info, err := os.Stat(a.snapshots.path(at)); err == nil { // the leader's may have replaced it
		a.savedBytes.Store(info.Size())
	}
	a.post(func(time.Time) { a.core.Snapshotted(at) })
}
