package consensus

import "testing"

func TestALeaderThatCannotApplyHandsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	stuck := c.settle(1, 2, 3)
	other, gate := stuck%3+1, &c.replicas[stuck].list.gate
	gate.Lock()
	defer gate.Unlock()
	c.write(other, 1)
	c.await("another leads", func() bool {
		leader := c.replicas[other].Leader()
		return leader != 0 && leader != stuck
	})
}
