package consensus

import (
	"context"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

type (
	// Check is a hash of all that a machine has done up to a point.
	Check = core.Check
	// Checker is the part of a machine that holds its results back until most voters have repeated them.
	Checker interface {
		core.Checker
		// Expect comes before each Apply, with the last check that was logged among the commands that wait. Without a quorum
		// the machine is released no further, so it should be able to show that very point.
		Expect(at uint64)
	}
)

// shown is how far the machine has been released. over is closed once another has taken its place.
type shown struct {
	core.Settled
	over chan struct{}
}

// showResults has a goroutine of its own, so that results which count wait for no later command.
func (n *Node) showResults() {
	for batch := range n.settled.batches(n.ctx) {
		was, is := n.shown.Load(), batch[len(batch)-1]
		if is.Agreed > was.Agreed {
			n.showing.Lock()
			n.cfg.Checker.Release(is.Agreed)
			n.showing.Unlock()
		}
		if n.Halted() != nil { // The machine may have shown nothing.
			return
		}
		traceEntry("shown", is.Index, 0)
		if is.Reads > was.Reads {
			n.completeReads(is.Reads)
		}
		if is.Agreed > was.Agreed || is.Logged > was.Logged || is.Index > was.Index {
			n.shown.Store(&shown{is, make(chan struct{})})
			close(was.over)
		} else {
			n.shown.Store(&shown{is, was.over})
		}
	}
}

// AwaitLogged returns once the log holds a check of the results up to a point, so that no replay can come to others unnoticed.
// That takes one commit beyond their agreement.
func (n *Node) AwaitLogged(ctx context.Context, at uint64) error {
	return n.awaitShown(ctx, func(s core.Settled) bool { return n.cfg.Checker == nil || s.Logged >= at })
}

func (n *Node) awaitShown(ctx context.Context, done func(core.Settled) bool) error {
	for {
		s := n.shown.Load()
		if err := n.Halted(); err != nil || done(s.Settled) {
			return err
		}
		if err := n.await(ctx, s.over, nil); err != nil {
			return err
		}
	}
}

// ownChecks follows whatever the machine has been given. It halts the replica if the machine knows that it differs.
func (n *Node) ownChecks() []Check {
	if n.cfg.Checker == nil {
		return nil
	}
	own, err := n.cfg.Checker.Checks()
	if err != nil {
		n.Halt(err)
	}
	return own
}

// Halted returns why the replica no longer votes, leads, applies or reads, or nil. It still answers a roll call, so that it can be named.
func (n *Node) Halted() error { return context.Cause(n.sound) }

// Halting is closed when the replica halts.
func (n *Node) Halting() <-chan struct{} { return n.sound.Done() }

// Halt is for a machine that is found to differ. Any goroutine may call it.
func (n *Node) Halt(why error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.halt(why)
}

func (n *Node) halt(why error) {
	n.unsound(fmt.Errorf("its state is not the cluster's: %w", why))
	n.leader.Store(0)
	n.leaders.push(leadership{0, n.term})
}
