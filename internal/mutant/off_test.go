//go:build !mutants

package mutant

import (
	"os"
	"os/exec"
	"testing"
)

// TestReleaseCannotSwitchOn starts this test binary again, built as a release is, once for each fault asked for.
func TestReleaseCannotSwitchOn(t *testing.T) {
	const variable = "PALISADE_MUTANT"
	if asked := os.Getenv(variable); asked != "" {
		if On(Mutant(asked)) {
			t.Errorf("%s is on", asked)
		}
		return
	}
	for _, m := range All {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$") //nolint:gosec // It is this program.
		child.Env = append(os.Environ(), variable+"="+string(m), "GORACE=atexit_sleep_ms=0")
		if out, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, out)
		}
	}
}
