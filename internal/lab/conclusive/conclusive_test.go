package conclusive

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// In each plot, a letter says how one run ends: it passes, fails, skips, or does both of the last.
func TestOnlyAnInconclusiveRunIsRepeated(t *testing.T) {
	if plot := os.Getenv("PLOT"); plot != "" {
		Run(t, func(t *testing.T) {
			end := plot[0]
			plot = plot[1:]
			if end == 'f' || end == 'b' {
				t.Fail()
			}
			if end == 's' || end == 'b' {
				t.Cleanup(t.SkipNow)
			}
		})
		return
	}
	for _, c := range []struct{ plot, required, want string }{
		{"p", "1", "PASS"}, {"ssssp", "1", "PASS"}, {"sssssp", "1", "FAIL"}, {"sfp", "1", "FAIL"}, {"bp", "1", "FAIL"},
		{"sp", "", "SKIP"}, {"bp", "", "FAIL"},
	} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run", t.Name())
		cmd.Env = append(os.Environ(), "PLOT="+c.plot, required+"="+c.required)
		if out, _ := cmd.Output(); !strings.Contains(string(out), "\n--- "+c.want) {
			t.Errorf("%+v:\n%s", c, out)
		}
	}
}
