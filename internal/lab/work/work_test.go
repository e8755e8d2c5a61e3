// Package work_test holds the work that commands and reads take against what they are charged.
//
// It counts the statements that run, by the compiler's coverage counters, so no load on the machine alters the result.
// A copy of memory counts as one statement, however long it is.
package work_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const (
	// A request costs the scheduler as much as editsPerRequest edits.
	editsPerRequest = 8
	// statementsPerEdit is a few times what an ordinary edit takes.
	statementsPerEdit = 5000
	counted           = "./testdata/rig,../../controller/state/...,../../core/...,slices,maps,sort"
	// jsonEncoder is left out, as encoding/json is. Its work follows the answer's size, which the budgets of bytes bound.
	jsonEncoder = "/controller/api/encoded/"
)

func run(t *testing.T, name string, args ...string) string {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, &complaints)
	}
	return string(out)
}

// statementsIn also names the product's block that ran most.
func statementsIn(t *testing.T, covdata, dir string) (total int, busiest string) {
	most := 0
	profile := filepath.Join(dir, "profile")
	run(t, covdata, "textfmt", "-i", dir, "-o", profile)
	text, err := os.ReadFile(profile)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		var block string
		var statements, times int
		if strings.HasPrefix(line, "mode:") || strings.HasSuffix(line, " 0\n") || strings.Contains(line, jsonEncoder) {
			continue
		}
		if _, err := fmt.Sscan(line, &block, &statements, &times); err != nil {
			t.Fatal(line, err)
		}
		total += statements * times
		if times > most && strings.Contains(block, "/internal/") && !strings.Contains(block, "policy/rule.go") {
			most, busiest = times, filepath.Base(block)
		}
	}
	return total, busiest
}

// runRig returns the rig's lines, and a function that tells what the act with some name has run.
func runRig(t *testing.T, what, packages string) (lines []string, statements func(t *testing.T, name string) (total int, busiest string)) {
	dir := t.TempDir()
	rig, covdata := filepath.Join(dir, "rig"), filepath.Join(dir, "covdata")
	run(t, "go", "build", "-o", covdata, "cmd/covdata")
	run(t, "go", "build", "-o", rig, "-covermode=atomic", "-coverpkg="+packages, "./testdata/rig")
	return strings.Split(strings.TrimSpace(run(t, rig, dir, what)), "\n"), func(t *testing.T, name string) (int, string) {
		return statementsIn(t, covdata, filepath.Join(dir, name))
	}
}

func TestNoCommandDoesFarMoreWorkThanItIsCharged(t *testing.T) {
	t.Parallel()
	lines, statements := runRig(t, "commands", counted)
	for _, line := range lines {
		var name string
		var charged int
		if _, err := fmt.Sscan(line, &name, &charged); err != nil {
			t.Fatal(line, err)
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			done, busiest := statements(t, name)
			each, report := done/(charged+editsPerRequest), t.Logf
			if done == 0 || each > statementsPerEdit {
				report = t.Errorf
			}
			report("%s is charged as %d edits, and runs %d statements: %d for each, most often %s", name, charged, done, each, busiest)
		})
	}
}
