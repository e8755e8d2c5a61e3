package controller

import (
	"testing"
	"time"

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
			if c.hear(now); (c.left(now, timing.Renew, false) <= 0) != (now.Sub(began) >= everyHostHeard) {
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
			if c.run(now); (c.left(now, timing.Renew, true) <= 0) != (now.Sub(began) >= everyHostHeard) {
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
		if loaded(now); c.left(now, timing.Renew, false) != everyHostHeard {
			t.Fatalf("%v is left as the state is loaded", c.left(now, timing.Renew, false))
		}
	}
}
