package core_test

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

// commitsWith reports whether three voters, once they are all slowed and their leader has restarted, commit anything in a minute.
func commitsWith(link, disk time.Duration) bool {
	w := newWorld(1, 3)
	leader := w.settle(w.nodes...)[0]
	for _, n := range w.nodes {
		n.slowLink, n.slowDisk = link/2, disk // both ends add theirs
	}
	w.restart(leader)
	for range 60 {
		for _, n := range w.nodes {
			w.propose(n)
		}
		w.run(time.Second)
	}
	return len(w.history) > 0
}

// Bug 57.
func TestKnownNoLeaderIsElectedOverSlowLinks(t *testing.T) {
	if !commitsWith(100*time.Millisecond, 0) {
		t.Fatal("100 ms is too slow as well")
	}
	known.Issue(t, !commitsWith(400*time.Millisecond, 0))
}

// Bug 57.
func TestKnownNoLeaderIsElectedOnSlowDisks(t *testing.T) {
	if !commitsWith(0, 100*time.Millisecond) {
		t.Fatal("100 ms is too slow as well")
	}
	known.Issue(t, !commitsWith(0, 500*time.Millisecond))
}
