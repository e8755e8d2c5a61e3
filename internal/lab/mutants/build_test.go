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

// soundCache is Go's build cache for the source without a mutant.
var soundCache, _ = filepath.Abs(filepath.Join(root, "bin", "mutants-cache"))

// cached has the builds that are in it.
var cached onces

type onces struct{ done sync.Map }

func (o *onces) once(key string, work func() (string, error)) (string, error) {
	result, _ := o.done.LoadOrStore(key, sync.OnceValues(work))
	return result.(func() (string, error))()
}

// goBuild runs `go build` or `go test -c`. Compiling is most of what a mutant costs, and as many compile at once as there are cores.
// So each keeps to a few cores, seldom collects garbage, and leaves out debug information.
func goBuild(ctx context.Context, cache, verb string, args ...string) error {
	cmd := exec.CommandContext(ctx, "go", slices.Concat([]string{verb, "-buildvcs=false", "-ldflags=-s -w", "-gcflags=./...=-dwarf=false"}, args)...)
	cmd.Env = append(os.Environ(), "GOGC=800", "GOMAXPROCS=4", "GOCACHE="+cache)
	if out, err := output(cmd, root); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, out)
	}
	return nil
}

// buildWith writes a program, or a folder of them. The overlay's flag is empty for the source without a mutant.
// A mutant compiles to about 100 MB that nothing else can use. So it gets a cache of its own, which begins as links to the sound one's files and is deleted at once.
func buildWith(t *testing.T, overlay, to, verb string, args ...string) error {
	if overlay == "" {
		return goBuild(t.Context(), soundCache, verb, append([]string{"-o", to}, args...)...)
	}
	if _, err := cached.once(fmt.Sprint(verb, args), func() (string, error) { return "", buildWith(t, "", os.DevNull, verb, args...) }); err != nil {
		return err
	}
	cache, err := os.MkdirTemp(filepath.Dir(soundCache), "mutant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(cache)
	if out, err := run(t, "cp", "--archive", "--link", soundCache+"/.", cache); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return goBuild(t.Context(), cache, verb, append([]string{"-o", to, overlay}, args...)...)
}

// compile returns a folder with the programs in it.
func compile(t *testing.T, overlay, packages string) string {
	t.Helper()
	bin := t.TempDir()
	if err := buildWith(t, overlay, bin, "build", packages); err != nil {
		t.Fatal(err)
	}
	return bin
}

// variant is the source with or without a mutant. It compiles each package's tests once, and runs each test once.
type variant struct {
	onces
	dir, overlay string
}

func newVariant(t *testing.T, overlay string) *variant {
	return &variant{dir: t.TempDir(), overlay: overlay}
}

// run returns a test's output. Most of these tests are short, so inlining would cost more than it saves.
func (v *variant) run(t *testing.T, test Test) (string, error) {
	t.Helper()
	program, err := v.once(test.Package, func() (string, error) {
		program := filepath.Join(v.dir, test.Package+".test")
		return program, buildWith(t, v.overlay, program, "test", "-c", "-vet=off", "-gcflags=./...=-dwarf=false -l", "./"+test.Package)
	})
	if err != nil {
		t.Fatal(err)
	}
	return v.once(test.Package+" "+test.Run, func() (string, error) {
		return output(exec.CommandContext(t.Context(), program, "-test.failfast", "-test.timeout=10m", "-test.run", test.Run), filepath.Join(root, test.Package))
	})
}
