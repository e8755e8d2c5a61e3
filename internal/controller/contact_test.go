package controller

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestAReplicaThatWasAwayListensBeforeItTellsOfHosts(t *testing.T) {
	var c contact
	now := time.Unix(100, 0)
	for range 2 {
		if c.left(now, false) <= 0 {
			t.Fatal("it has heard nobody, and is current")
		}
		for began := now; now.Sub(began) < time.Minute; now = now.Add(timing.Beat) {
			if c.hear(now); (c.left(now, false) <= 0) != (now.Sub(began) >= everyHostHeard) {
				t.Fatalf("after %v in contact, %v is left", now.Sub(began), c.left(now, false))
			}
		}
		if now = now.Add(time.Minute); c.left(now, true) > 0 {
			t.Fatal("a lone leader waits for others")
		}
	}
}
