package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/timing"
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
