package main

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
)

// The test binary doubles as the program, so that the daemons run under the race detector too.
func TestMain(m *testing.M) {
	// The arguments decide, not the environment: VMs are started with none, and would run the tests again.
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-test.") {
		main()
		return
	}
	check(os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0"))
	check(os.Setenv("GOMAXPROCS", "4"))
	for _, name := range []string{"PALISADE_TOKEN", "PALISADE_TENANT", "PALISADE_ENDPOINT"} {
		check(os.Unsetenv(name))
	}
	m.Run()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

var self, _ = os.Executable()

// A rig is a local cluster whose tenant acme has the VMs web, on host-1, and db, on host-2, and a rule for tcp/5432.
type rig struct {
	*testing.T
	*local.Cluster
	ctx  context.Context
	dir  string
	acme *client.TenantClient
	// added are the processes that the test started itself.
	added []*local.Process
}

var secret = regexp.MustCompile(`pal_[A-Za-z0-9]|palisade-join-1\.\w|PRIVATE KEY`)

func newRig(t *testing.T, voters, hosts int) *rig {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	r := &rig{T: t, ctx: ctx, dir: t.TempDir()}
	var err error
	r.Cluster, err = local.Start(ctx, local.Config{Dir: r.dir, Binary: self, Voters: voters, Hosts: hosts, Pool: "10.64.0.0/24"})
	r.ok(err)
	t.Cleanup(r.finish)
	r.acme = r.Client.Tenant("acme")
	r.run("tenant", "create", "acme")
	r.run("-t", "acme", "vm", "create", "web", "--host", "host-1")
	r.run("-t", "acme", "vm", "create", "db", "--host", "host-2")
	r.run("-t", "acme", "rule", "add", "default", "ingress tcp/5432 from default")
	return r
}

// finish also holds every test to this: no daemon shows a secret, in its log or on its command line.
func (r *rig) finish() {
	for _, p := range r.added {
		if err := p.Stop(); err != nil {
			r.Error(err)
		}
	}
	if err := r.Stop(); err != nil {
		r.Error(err)
	}
	for _, p := range append(r.Processes(), r.added...) {
		log, _ := os.ReadFile(p.LogPath())
		if secret.Match(log) || secret.MatchString(strings.Join(p.Args, " ")) || bytes.Contains(log, []byte("DATA RACE")) {
			r.Errorf("%s shows a secret or a data race", p.Name)
		}
		if r.Failed() {
			r.Logf("%s:\n%s", p.Name, log[max(0, len(log)-3000):])
		}
	}
}

func (r *rig) ok(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) path(name string) string { return filepath.Join(r.dir, name) }

// try runs the program as the operator, and returns all that it printed.
func (r *rig) try(stdin string, args ...string) (string, error) {
	cmd := exec.CommandContext(r.ctx, self, args...)
	cmd.Env = append(os.Environ(), "PALISADE_CONFIG="+local.AccessPath(r.dir))
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (r *rig) feed(stdin string, args ...string) string {
	r.Helper()
	out, err := r.try(stdin, args...)
	if err != nil {
		r.Fatalf("%v: %v\n%s", args, err, out)
	}
	return out
}

func (r *rig) run(args ...string) string { r.Helper(); return r.feed("", args...) }

func (r *rig) refused(why, stdin string, args ...string) {
	r.Helper()
	if out, err := r.try(stdin, args...); err == nil || !strings.Contains(out, why) || secret.MatchString(out) {
		r.Fatalf("%.80v: want a refusal with %q and no secret, got %v\n%s", args, why, err, out)
	}
}

func (r *rig) start(p *local.Process) *local.Process {
	r.Helper()
	r.ok(p.Start())
	r.added = append(r.added, p)
	return p
}

// revive starts a controller again, and returns once it listens or has failed.
func (r *rig) revive(c *local.Controller) {
	r.Helper()
	const started = `"msg":"started"`
	log, _ := os.ReadFile(c.LogPath()) // A restored folder has none.
	r.ok(c.Start())
	r.eventually(c.Name+" listens", func() bool {
		return r.logged(c.Process, started) > strings.Count(string(log), started) || c.Err() != nil
	})
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for giveUp := time.Now().Add(time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(giveUp) {
			r.Fatalf("gave up waiting until %s", what)
		}
	}
}

// answered reports whether db answers a packet from web.
func (r *rig) answered(traffic string) bool {
	r.Helper()
	probe, err := r.acme.Probe(r.ctx, client.ProbeRequest{From: "web", To: "db", Traffic: traffic})
	r.ok(err)
	return probe.Answered == 1
}
