package consensus

import (
	"testing"
	"time"
)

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

func TestAReplicaSaysThatItIsOutpacedWhileItsCoreIsBusy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	leader := c.settle(1, 2, 3)
	stuck := c.replicas[leader%3+1]
	stuck.list.gate.Lock()
	defer stuck.list.gate.Unlock()
	c.write(leader, 1)
	c.await("it is outpaced", func() bool {
		stuck.mu.Lock()
		defer stuck.mu.Unlock()
		answer := make(chan bool, 1)
		go func() { answer <- stuck.Outpaced() }()
		select {
		case outpaced := <-answer:
			return outpaced
		case <-time.After(eventually):
			t.Fatal("it waits for the core")
			return false
		}
	})
}
