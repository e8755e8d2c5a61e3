package mutants

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/cli/local"
)

// faulty is a real cluster that runs a mutant.
type faulty struct {
	*local.Cluster
	t           *testing.T
	binary, dir string
}

func (f *faulty) ok(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *faulty) try(stdin, line string) (string, error) {
	cmd := exec.CommandContext(f.t.Context(), f.binary, strings.Fields(line)...)
	cmd.Env, cmd.Stdin = append(os.Environ(), "PALISADE_CONFIG="+local.AccessPath(f.dir)), strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s", line, err, out)
	}
	return string(out), err
}

func (f *faulty) run(stdin, line string) {
	f.t.Helper()
	_, err := f.try(stdin, line)
	f.ok(err)
}

// await repeats a command until its output has some text.
func (f *faulty) await(line, text string) string {
	f.t.Helper()
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if out, _ := f.try("", line); strings.Contains(out, text) {
			return out
		} else if time.Now().After(giveUp) {
			f.t.Fatalf("%s does not say %q:\n%s", line, text, out)
		}
	}
}

// save fills the log until some controllers have each saved twice, since the first save may have begun before the call.
func (f *faulty) save(controllers ...*local.Controller) {
	pair := fmt.Sprintf(`{"create_group": {"name": "g", "description": "%0250d"}}, {"delete_group": "g"}`, 0)
	change := `{"edits": [` + strings.Join(slices.Repeat([]string{pair}, 2000), ",") + "]}"
	saves := make([][]string, len(controllers))
	for slices.ContainsFunc(saves, func(seen []string) bool { return len(seen) < 3 }) {
		for i, c := range controllers {
			files, _ := filepath.Glob(filepath.Join(c.DataDir(), "snapshots", "*.snapshot"))
			saves[i] = slices.Compact(append(saves[i], slices.Max(append(files, ""))))
		}
		f.run(change, "api POST /v1/tenants/acme/changes -f -")
	}
}

// haltOne returns a cluster whose first controller has halted.
func haltOne(t *testing.T, binary string, voters int, why string) *faulty {
	f := &faulty{t: t, binary: binary, dir: t.TempDir()}
	var err error
	f.Cluster, err = local.Start(t.Context(), local.Config{Dir: f.dir, Binary: binary, Voters: voters, Hosts: 3, Pool: "10.64.0.0/24"})
	f.ok(err)
	t.Cleanup(func() { f.ok(f.Stop()) })
	first := f.Controllers[0]
	f.run("", "tenant create acme")
	f.run("", "host maintenance host-1")
	f.save(first)
	f.run("", "-t acme vm create web --count 6")
	f.ok(first.Stop())
	f.ok(first.Start())
	if status := f.await("status", "controller "+first.Name+" has halted"); !strings.Contains(status, why) {
		t.Errorf("the status does not say %q:\n%s", why, status)
	}
	f.await("--endpoint "+first.Advertise.API+" api GET /metrics", "palisade_halted 1")
	f.await("--endpoint "+first.Advertise.API+" api GET /metrics", "palisade_is_leader 0")
	f.await("--endpoint "+first.Advertise.API+" host list", "this controller has halted")
	return f
}

// The ways back are those of "A controller has halted" in docs/design/log.md.
func TestCaughtByTheController(t *testing.T) {
	optIn(t)
	each(t, func(m Mutant) bool { return m.Halts != "" }, func(t *testing.T, m Mutant, overlay string) {
		binary := filepath.Join(compile(t, overlay, "./cmd/palisade"), "palisade")
		t.Run("alone", func(t *testing.T) {
			t.Parallel()
			f := haltOne(t, binary, 1, m.Halts)
			f.ok(f.Controllers[0].Stop())
			f.run("", fmt.Sprintf("controller salvage --dir %s %s/backup", f.Controllers[0].Dir, f.dir))
			f.run("", fmt.Sprintf("restore %s/backup --dir %[1]s/new --address 127.0.0.1 --old-cluster-is-off --config %[1]s/new.json", f.dir))
		})
		t.Run("one of three", func(t *testing.T) {
			t.Parallel()
			f := haltOne(t, binary, 3, m.Halts)
			halted := f.Controllers[0]
			f.run("", "-t acme rule add default ingress tcp/22 from default")
			f.run("", "host uncordon host-1")
			f.save(f.Controllers[1:]...)
			f.ok(halted.Stop())
			f.ok(os.RemoveAll(halted.DataDir()))
			f.ok(os.RemoveAll(filepath.Join(halted.Dir, "history")))
			f.ok(halted.Start())
			f.run("", "status --wait 1m")
			f.run("", "-t acme vm probe web-1 web-2 tcp/22 --exit-code")
		})
	})
}
