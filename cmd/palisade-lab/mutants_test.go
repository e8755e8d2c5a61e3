//go:build mutants

package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/mutant"
)

// TestMutants runs real broken clusters, and passes only if the saved record alone convicts each.
func TestMutants(t *testing.T) {
	bin := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-tags", "mutants", "-o", bin, "../...").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for m, promise := range map[mutant.Mutant]check.Promise{
		"none":                      "",
		mutant.NoBarrier:            check.OneFirewall,
		mutant.EarlyReuse:           check.CleanReuse,
		mutant.EstablishedNotJudged: check.OneFirewall,
	} {
		t.Run(string(m), func(t *testing.T) {
			t.Parallel()
			lab, saved := filepath.Join(bin, "palisade-lab"), filepath.Join(t.TempDir(), "record")
			bench := exec.CommandContext(t.Context(), lab, "bench", "testdata/mutants.json", "--hosts-per-process", "20", "--record", saved)
			bench.Env = append(os.Environ(), "PALISADE_MUTANT="+string(m))
			summary, failed := bench.CombinedOutput()
			judgement, _ := exec.CommandContext(t.Context(), lab, "check", saved).Output() // it fails for a mutant
			var result check.Result
			if err := json.Unmarshal(judgement, &result); err != nil {
				t.Fatalf("no judgement: %v\n%s", err, summary)
			}
			if sound := promise == ""; sound != (failed == nil) || !sound && result.Broken[promise] == 0 {
				t.Fatalf("want %q broken, got %v\n%s", promise, result.Broken, summary)
			}
			t.Log(result.Broken)
		})
	}
}
