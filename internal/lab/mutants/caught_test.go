package mutants

import (
	"encoding/json"
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/lab/conclusive"
)

var build = flag.Bool("mutants", false, "build every mutant, and run the checks that must catch it")

func optIn(t *testing.T) {
	if !*build {
		t.Skip("needs -mutants")
	}
}

func run(t *testing.T, program string, args ...string) (string, error) {
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir = root
	out, err := cmd.CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

func mustRun(t *testing.T, program string, args ...string) string {
	t.Helper()
	out, err := run(t, program, args...)
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", filepath.Base(program), strings.Join(args, " "), err, out)
	}
	return out
}

// compile returns a folder with the programs in it. They have no debug information, which is slow to link.
func compile(t *testing.T, args ...string) string {
	t.Helper()
	bin := t.TempDir()
	mustRun(t, "go", append([]string{"build", "-buildvcs=false", "-ldflags=-s -w", "-o", bin}, args...)...)
	return bin
}

func TestCaughtBySimulation(t *testing.T) {
	optIn(t)
	const seek = "./internal/lab/mutants/seek"
	sound := filepath.Join(compile(t, seek), "seek")
	each(t, func(m Mutant) bool { return m.Sim != "" }, func(t *testing.T, m Mutant, overlay string) {
		found := mustRun(t, filepath.Join(compile(t, overlay, seek), "seek"), "-promise", m.Sim)
		t.Log("seed", found)
		seed, _, _ := strings.Cut(found, ":")
		if out, err := run(t, sound, "-seed", seed); err != nil {
			t.Errorf("seed %s fails without the mutant too:\n%s", seed, out)
		}
	})
}

func TestCaughtByTests(t *testing.T) {
	optIn(t)
	each(t, func(m Mutant) bool { return len(m.Tests) > 0 }, func(t *testing.T, m Mutant, overlay string) {
		for _, test := range m.Tests {
			args := []string{"test", "-vet=off", "-failfast", "-run", test.Run, "./" + test.Package}
			mustRun(t, "go", args...)
			// A mutant that does not compile also fails, but no test does.
			if out, _ := run(t, "go", append(args, overlay)...); !strings.Contains(out, "--- FAIL: ") || !strings.Contains(out, test.Says) {
				t.Errorf("%s did not fail with %q:\n%s", test.Run, test.Says, out)
			}
		}
	})
}

func TestCaughtOnACluster(t *testing.T) {
	optIn(t)
	each(t, func(m Mutant) bool { return m.Cluster != "" }, func(t *testing.T, m Mutant, overlay string) {
		broken, summary, err := bench(t, compile(t, overlay, "./cmd/..."))
		t.Log(broken)
		if err == nil || broken[check.Promise(m.Cluster)] == 0 {
			t.Errorf("%q was not broken:\n%s", m.Cluster, summary)
		}
	})
	t.Run("no mutant", func(t *testing.T) {
		t.Parallel()
		sound := compile(t, "./cmd/...")
		conclusive.Run(t, func(t *testing.T) {
			switch broken, summary, err := bench(t, sound); {
			case err != nil && len(broken) == 0 && strings.Contains(summary, "INCONCLUSIVE"):
				t.Skip(summary)
			case err != nil:
				t.Errorf("%v\n%s", err, summary)
			}
		})
	})
}

// bench runs a real cluster. It returns what the saved record alone shows broken, and the bench's own output and exit.
func bench(t *testing.T, bin string) (map[check.Promise]int, string, error) {
	lab, record := filepath.Join(bin, "palisade-lab"), filepath.Join(t.TempDir(), "record")
	summary, exit := run(t, lab, "bench", "internal/lab/mutants/testdata/workload.json", "--hosts-per-process", "20", "--record", record)
	judgement, _ := exec.CommandContext(t.Context(), lab, "check", record).Output() // it fails for a mutant
	var result check.Result
	if err := json.Unmarshal(judgement, &result); err != nil {
		t.Fatalf("no judgement: %v\n%s", err, summary)
	}
	return result.Broken, summary, exit
}
