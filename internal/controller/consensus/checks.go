package consensus

import (
	"context"
	"fmt"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// Check is a hash of all that a machine has done up to a point.
type Check = core.Check

// Checker lets a machine compare itself with the leader that first applied each command. The machine's goroutine calls it.
type Checker interface {
	// Expect receives the logged checks in order. The machine may have yet to reach one.
	Expect(Check)
	// Check returns the machine's own, or how the machine is known to differ. That halts the replica.
	Check() (Check, error)
	// Agreed is the At up to which the machine is known not to differ.
	Agreed() uint64
	// Shown is the At of the newest state that the machine has let anyone see. Any goroutine may call it.
	Shown() uint64
}

// AwaitChecked returns once all that the machine has shown so far agrees with a check in the log. That takes one commit beyond any that is under way.
// A leader waits too: if it died before its check was logged, its successor's results would count as the first.
func (n *Node) AwaitChecked(ctx context.Context, patience time.Duration) error {
	if n.cfg.Checker == nil {
		return nil
	}
	shown := n.cfg.Checker.Shown()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		next := *n.nextChecked.Load()
		if err := n.Halted(); err != nil || n.checked.Load() >= shown {
			return err
		}
		if err := n.await(ctx, next, nil); err != nil {
			return err
		}
	}
}

// Halted returns why the replica no longer votes, leads, applies or reads, or nil. It still answers a roll call, so that it can be named.
func (n *Node) Halted() error { return context.Cause(n.sound) }

// expect gives out a whole backlog's checks first, so that a replay stops at the first that fails.
func (n *Node) expect(tasks []core.Task) {
	for _, task := range tasks {
		for _, check := range task.Checks {
			n.cfg.Checker.Expect(check)
		}
	}
}

// agrees follows whatever the machine has been given. It halts the replica if the machine differs.
func (n *Node) agrees(task core.Task) bool {
	if n.cfg.Checker == nil {
		return true
	}
	own, err := n.cfg.Checker.Check()
	if err != nil {
		n.Halt(err)
		return false
	}
	if agreed := n.cfg.Checker.Agreed(); n.checked.Swap(agreed) != agreed {
		close(*n.nextChecked.Swap(new(make(chan struct{}))))
	}
	if n.Leader() == n.cfg.ID {
		n.post(func(time.Time) { n.core.Applied(task.Last, own) })
	}
	return true
}

// Halt is for a machine that is found to differ. Any goroutine may call it.
func (n *Node) Halt(why error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unsound(fmt.Errorf("its state is not the cluster's: %w", why))
	n.leader.Store(0)
	n.leaders.push(leadership{0, n.term})
}
