package mutants

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

func run(t *testing.T, program string, args ...string) (string, error) {
	return output(exec.CommandContext(t.Context(), program, args...), root)
}

func output(cmd *exec.Cmd, dir string) (string, error) {
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

// goBuild runs `go build` or `go test -c`. Compiling is most of what a mutant costs, and as many compile at once as there are cores.
// So each keeps to a few cores, seldom collects garbage, and leaves out debug information.
func goBuild(ctx context.Context, verb string, args ...string) error {
	cmd := exec.CommandContext(ctx, "go", slices.Concat([]string{verb, "-buildvcs=false", "-ldflags=-s -w", "-gcflags=./...=-dwarf=false"}, args)...)
	cmd.Env = append(os.Environ(), "GOGC=800", "GOMAXPROCS=4")
	if out, err := output(cmd, root); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, out)
	}
	return nil
}

// compile returns a folder with the programs in it.
func compile(t *testing.T, args ...string) string {
	t.Helper()
	bin := t.TempDir()
	if err := goBuild(t.Context(), "build", append([]string{"-o", bin}, args...)...); err != nil {
		t.Fatal(err)
	}
	return bin
}

// variant is the source with or without a mutant. It compiles each package's tests once, and runs each test once.
type variant struct {
	dir   string
	flags []string
	done  sync.Map
}

func newVariant(t *testing.T, flags ...string) *variant {
	return &variant{dir: t.TempDir(), flags: flags}
}

func (v *variant) once(key string, work func() (string, error)) (string, error) {
	result, _ := v.done.LoadOrStore(key, sync.OnceValues(work))
	return result.(func() (string, error))()
}

// run returns a test's output. Most of these tests are short, so inlining would cost more than it saves.
func (v *variant) run(t *testing.T, test Test) (string, error) {
	t.Helper()
	program, err := v.once(test.Package, func() (string, error) {
		program := filepath.Join(v.dir, test.Package+".test")
		return program, goBuild(t.Context(), "test", append([]string{"-c", "-vet=off", "-gcflags=./...=-dwarf=false -l", "-o", program, "./" + test.Package}, v.flags...)...)
	})
	if err != nil {
		t.Fatal(err)
	}
	return v.once(test.Package+" "+test.Run, func() (string, error) {
		return output(exec.CommandContext(t.Context(), program, "-test.failfast", "-test.timeout=10m", "-test.run", test.Run), filepath.Join(root, test.Package))
	})
}
