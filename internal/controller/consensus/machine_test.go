package consensus

import (
	"fmt"
	"testing"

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
