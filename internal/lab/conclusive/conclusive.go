// Package conclusive runs the tests that keep real time, which a stall of their machine can leave with no verdict. Only tests import it.
package conclusive

import (
	"fmt"
	"os"
	"testing"
)

const (
	required = "PALISADE_REQUIRE_VERDICTS"
	tries    = 5
)

// Run runs a test that skips itself if it was inconclusive. Where verdicts are required, as in CI, such a run is made
// again, and the test fails if none reaches a verdict. A run that fails is never repeated. test must not call Parallel.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	for try := range tries {
		var run *testing.T
		if !t.Run(fmt.Sprint("run-", try+1), func(t *testing.T) { run = t; test(t) }) || run == nil || !run.Skipped() {
			return
		}
		if os.Getenv(required) == "" {
			t.Skipf("INCONCLUSIVE; set %s=1 to insist on a verdict", required)
		}
	}
	t.Errorf("%d runs in a row were inconclusive: the machine is too busy, or the product itself stalls it", tries)
}
