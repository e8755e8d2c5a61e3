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

func TestCaughtBySimulation(t *testing.T) {
	optIn(t)
	const seek = "./internal/lab/mutants/seek"
	sound := filepath.Join(compile(t, "", seek), "seek")
	each(t, func(m Mutant) bool { return m.Sim != "" }, func(t *testing.T, m Mutant, overlay string) {
		found, err := run(t, filepath.Join(compile(t, overlay, seek), "seek"), "-promise", m.Sim)
		if err != nil {
			t.Fatalf("%v\n%s", err, found)
		}
		t.Log("seed", found)
		seed, _, _ := strings.Cut(found, ":")
		if out, err := run(t, sound, "-seed", seed); err != nil {
			t.Errorf("seed %s fails without the mutant too:\n%s", seed, out)
		}
	})
}

func TestCaughtByTests(t *testing.T) {
	optIn(t)
	sound := newVariant(t, "")
	each(t, func(m Mutant) bool { return len(m.Tests) > 0 }, func(t *testing.T, m Mutant, overlay string) {
		broken := newVariant(t, overlay)
		for _, test := range m.Tests {
			if out, err := sound.run(t, test); err != nil {
				t.Fatalf("%s fails without the mutant: %v\n%s", test.Run, err, out)
			}
			if out, _ := broken.run(t, test); !strings.Contains(out, "--- FAIL: ") || !strings.Contains(out, test.Says) {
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
		sound := compile(t, "", "./cmd/...")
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
