package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestAControllerThatMisreadsHaltsAlone(t *testing.T) {
	kinds := map[string]func(*apply.Command) bool{
		"change": func(c *apply.Command) bool { return c.Change != nil },
		"floor":  func(c *apply.Command) bool { return c.Rollout != nil && len(c.Rollout.Advances) > 0 },
	}
	for _, voters := range []int{3, 5} {
		for role, find := range map[string]func(*world) *controller{"leader": (*world).leader, "follower": (*world).follower} {
			for kind, misreads := range kinds {
				t.Run(fmt.Sprint(voters, " voters, ", role, ", ", kind), func(t *testing.T) {
					scriptOn(t, func(w *world) { w.voters, w.snapshotEvery = voters, 0 }, func(w *world) {
						w.ordinary()
						c := find(w)
						w.astray = &astray{controller: c, misreads: misreads}
						w.expectConfirmed(2 * time.Second)
						w.await(time.Second, "it to halt", func() bool { return w.outcome.Paths[Halted] })
						for _, other := range w.controllers {
							if other != c && (other.raft == nil || other.halted) {
								w.fail(TrueResults, "%s has halted for the fault of %s", other.name, c.name)
							}
						}
					})
				})
			}
		}
	}
}

func TestARestoreIsNeverMisread(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		w.astray = &astray{controller: w.follower(), misreads: func(c *apply.Command) bool { return c.Restore != nil }}
		w.restore(nil)
		w.await(3*timing.Lease, "the hold to end", func() bool { return w.outcome.Paths[Resumed] })
		if w.outcome.Paths["misread"] {
			w.fail(TrueResults, "a controller has misread the restore")
		}
	})
}

// The follower still shows the state from before the restore as it applies the advances that come after it.
func TestNoAdvanceIsJudgedByAStateFromBeforeARestore(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.snapshotEvery = 0 }, func(w *world) {
		h, behind := w.ordinary(), w.follower()
		w.cutOff(record.Partition, 2*time.Second, w.machineNodes(), h)
		w.cutOff(record.Partition, 2*time.Second, w.controllerNodes(nil), h)
		w.barrier()
		w.pass(100 * time.Millisecond)
		end, heal := w.control("controller-cut", behind), w.net.sever([]*node{behind.node}, w.controllerNodes(behind))
		w.restore(nil)
		w.await(4*timing.Lease, "the restore to be enforced", func() bool { return w.outcome.Paths[Resumed] && w.truth.Settled(w.tenants[0].id) })
		w.lasting(0, heal, end)
		w.pass(timing.Lease)
	})
}
