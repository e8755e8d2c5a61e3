package controller

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

const everyHostHeard = timing.Renew + passedOn

func TestAReplicaThatWasAwayListensBeforeItTellsOfHosts(t *testing.T) {
	var c contact
	now := time.Unix(100, 0)
	for range 2 {
		if c.left(now, timing.Renew, false) <= 0 {
			t.Fatal("it has heard nobody, and is current")
		}
		for began := now; now.Sub(began) < time.Minute; now = now.Add(timing.Beat) {
			c.hear(now)
			if (c.left(now, timing.Renew, false) <= 0) != (now.Sub(began) >= everyHostHeard) {
				t.Fatalf("after %v in contact, %v is left", now.Sub(began), c.left(now, timing.Renew, false))
			}
		}
		for began := now; now.Sub(began) < time.Minute; now = now.Add(timing.Beat) {
			c.run(now)
		}
		if c.left(now, timing.Renew, true) > 0 {
			t.Fatal("a lone leader waits for others")
		}
	}
}

func TestALoneLeaderThatStoodStillListensAgain(t *testing.T) {
	var c contact
	now := time.Unix(100, 0)
	for range 2 {
		if c.left(now, timing.Renew, true) <= 0 {
			t.Fatal("it has yet to run, and is current")
		}
		for began := now; now.Sub(began) < time.Minute; now = now.Add(timing.Beat) {
			c.run(now)
			if (c.left(now, timing.Renew, true) <= 0) != (now.Sub(began) >= everyHostHeard) {
				t.Fatalf("after %v of running, %v is left", now.Sub(began), c.left(now, timing.Renew, true))
			}
		}
		now = now.Add(timing.Off)
	}
}

func TestWhatWasHeardBeforeTheHostsWereKnownDoesNotCount(t *testing.T) {
	c, now := contact{replaying: true}, time.Unix(100, 0)
	for _, loaded := range []func(time.Time){c.replayed, c.forget} {
		for began := now; now.Sub(began) < time.Minute; now = now.Add(timing.Beat) {
			c.hear(now)
		}
		if c.replaying && c.left(now, timing.Renew, true) <= 0 {
			t.Fatal("it lacks the state, and is current")
		}
		loaded(now)
		if c.left(now, timing.Renew, false) != everyHostHeard {
			t.Fatalf("%v is left as the state is loaded", c.left(now, timing.Renew, false))
		}
	}
}

// Replica 1 hears replica 3 throughout, which tells it only of its own hosts.
func TestAHostIsDeclaredOffOnlyAfterAWholeSilenceUnderOneLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &controller{Config: Config{Node: new(home.Controller), Now: time.Now, Log: slog.New(slog.DiscardHandler)}}
		c.Node.ID = 1
		c.replica = replica.New(c.Now(), replica.Config{Self: 1})
		for _, step := range []struct {
			what  string
			is    leadership
			hears consensus.NodeID
			lasts time.Duration
			sure  bool
		}{
			{"under a leader", leadership{2, 1}, 2, timing.Lease, true},
			{"cut from it", leadership{2, 1}, 3, timing.Lease, false},
			{"just healed", leadership{2, 1}, 2, timing.Off, false},
			{"long healed", leadership{2, 1}, 2, timing.Renew, true},
			{"under a new leader", leadership{4, 2}, 4, timing.Off, false},
			{"long under it", leadership{4, 2}, 4, timing.Renew, true},
			{"just elected", leadership{1, 3}, 3, timing.Beat, false},
		} {
			c.leadership.Store(&step.is)
			for range step.lasts / timing.Beat {
				time.Sleep(timing.Beat)
				c.contact.run(c.Now())
				c.onMessage(3, nil)
				c.onMessage(step.hears, nil)
			}
			ended, cancel := context.WithCancel(t.Context())
			cancel()
			if sure := c.AwaitFleet(ended, timing.Off) == nil; sure != step.sure || c.AwaitFleet(ended, timing.Renew) != nil {
				t.Errorf("%s, it is sure: %v; or it lists no hosts", step.what, sure)
			}
		}
	})
}
