package core_test

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

func TestASureVotersReadAmongThreeNeedsNoRound(t *testing.T) {
	promise := scenario(func(w *world, _, b, _ *node) {
		w.drops = func(m core.Message) bool { return len(m.Raft.GetContext()) > 0 }
		done := w.read(b)
		w.await("the read is answered", func() bool { return *done })
	}).play(0)
	if promise != nil {
		t.Error(promise)
	}
}

// A deposed leader wakes, and hears only one follower's requests for reads.
func TestARequestStandsOnlyForASureVoterInTheLeadersTerm(t *testing.T) {
	for name, c := range map[string]struct {
		voters  int
		oldDisk bool
	}{"two of five": {5, false}, "an old disk": {3, true}} {
		for seed := range uint64(10) {
			if promise := broken(func() {
				w := newWorld(seed, c.voters)
				nodes := w.settle(w.nodes...)
				w.write(nodes[0], 3)
				w.run(200 * ms)
				deposed, asker := nodes[0], nodes[1]
				old := asker.disk.Data.Copy()
				for _, n := range nodes[:c.voters/2] {
					n.paused = true
					w.isolate(n)
				}
				w.write(nodes[2], 3)
				w.isolate(asker)
				if c.oldDisk {
					w.setBack(asker, old)
					w.run(core.Silence + 100*ms)
				}
				deposed.paused, asker.paused = false, false
				w.join(deposed, asker)
				answered := w.read(asker)
				w.run(2 * time.Second)
				require(!*answered, "the deposed leader answered")
			}); promise != nil {
				t.Errorf("%s, seed %d: %v", name, seed, promise)
			}
		}
	}
}
