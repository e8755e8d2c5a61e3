package sim

import (
	"testing"
	"time"
)

func TestAControllerThatLeavesHasNothingLeftWhenItStops(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		for _, choose := range []func() *controller{w.follower, w.leader} {
			c, stopped := choose(), false
			end := w.control("hand-over", c)
			c.leave(func() { stopped = true })
			w.await(600*time.Millisecond, "the handover", func() bool { return stopped })
			if _, relieved := c.replica.Left(); !relieved || w.leader() == c {
				w.fail(Progress, "%s stops with racks, or with the lead", c.name)
			}
			w.lasting(time.Second, end, c.halt(true))
			w.expectConfirmed(100 * time.Millisecond)
			w.pass(recovery)
		}
	})
}

func TestTheRacksOfAKilledControllerMoveAtOnce(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.nonVoters = 1 }, func(w *world) {
		// Among four the leader has no racks, and among three it has.
		leader, killed := w.leader(), w.follower()
		if _, without := leader.replica.Left(); !without {
			w.fail(Progress, "the leader of four has racks")
		}
		w.lasting(time.Second, w.control("crash", killed), killed.halt(false))
		w.pass(20 * time.Millisecond)
		if _, without := leader.replica.Left(); without {
			w.fail(Progress, "%s still has its racks", killed.name)
		}
	})
}
