package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

func TestABacklogIsJoinedButNothingIsReordered(t *testing.T) {
	const stride = 32
	commands := func(index uint64, n int) core.Task {
		return core.Task{Last: core.Position{Index: index, Term: 1}, Commands: make([][]byte, n)}
	}
	tasks := []core.Task{
		commands(1, 2), commands(2, 0), commands(3, 3), {Keep: core.Position{Index: 1}}, commands(4, 1), {Restore: core.Position{Index: 9}},
		commands(10, stride), commands(11, 1),
	}
	got := ""
	for len(tasks) > 0 {
		var task core.Task
		task, tasks = joinFirst(tasks, stride)
		got += fmt.Sprintf("%d:%d ", task.Last.Index, len(task.Commands))
	}
	if want := fmt.Sprintf("3:5 0:0 4:1 0:0 10:%d 11:1 ", stride); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestStridesGrowOnlyWithABacklog(t *testing.T) {
	for entries, want := range map[int]int{1: core.EntryCommands, 12: core.EntryCommands, 40: 100, 10_000: longestStride} {
		backlog := slices.Repeat([]core.Task{{Commands: make([][]byte, 10)}}, entries)
		backlog[entries/2].Checked = 7
		if stride, checked := plan(backlog); stride != want || checked != 7 {
			t.Errorf("%d entries get strides of %d, want %d; their last check is %d", entries, stride, want, checked)
		}
	}
}

func TestNoClientWaitsForTheCoresLock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).start(1)
	r := c.replicas[c.settle(1)]
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	returned := make(chan [2]error, 1)
	r.mu.Lock()
	go func() { returned <- [2]error{r.Propose([]byte("a")), r.Read(ended)} }()
	select {
	case errs := <-returned:
		if errs[0] != nil || !errors.Is(errs[1], context.Canceled) {
			t.Errorf("a proposal and an abandoned read give %v", errs)
		}
	case <-time.After(eventually):
		t.Error("a proposal or a read waits for the lock")
	}
	r.mu.Unlock()
	c.await("the command is applied", func() bool { return slices.Contains(r.list.all(), "a") })
	check(t, r.Read(c.ctx()))
}
