package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

// Only the commands' dates advance. Nothing vouches that any time has passed.
func TestKnownALeapOfTheClocksEndsARest(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(Command{RemovePool: &RemovePool{Prefix: prefix("10.0.0.0/24")}})
	equal(t, "the first tenant had it", f.use(forFloating), true)
	f.wait(2 * DefaultFloatingRest)
	known.Issue(t, f.use(forFloating))
}
