package consensus

import (
	"slices"
	"testing"
)

func TestACheckupFindsTheOneMemberThatIsStuckInAnIdleCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	leader := c.settle(1, 2, 3)
	stuck, sound := others(leader)
	finds := func(via NodeID, want ...NodeID) func() bool {
		return func() bool {
			commits, peers := c.replicas[via].Checkup(c.ctx())
			var behind []NodeID
			for _, p := range peers {
				if !p.Reachable || p.Behind > 0 {
					behind = append(behind, p.ID)
				}
			}
			return commits && slices.Equal(behind, want)
		}
	}
	c.await("nobody is behind", finds(sound))
	func() {
		gate := &c.replicas[stuck].list.gate
		gate.Lock()
		defer gate.Unlock()
		c.write(sound, 1)
		for _, via := range []NodeID{leader, sound} {
			c.await("the stuck one alone is behind", finds(via, stuck))
		}
	}()
	c.await("it has caught up", finds(leader))
}
