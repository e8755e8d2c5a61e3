package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// An oldRig has the stopped controllers of an earlier release. Its tenant acme has the group web, which allows tcp/443, and no longer tcp/22.
type oldRig struct {
	*rig
	controllers []*local.Process
}

var loopbackBlock = regexp.MustCompile(`127\.\d+\.\d+\.`)

// rigIn takes over the folders of some controllers, and moves them to addresses of their own.
func rigIn(t *testing.T, dir string, names ...string) oldRig {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	r := oldRig{rig: &rig{T: t, Cluster: new(local.Cluster), ctx: ctx, dir: dir}}
	block := strings.TrimSuffix(local.LoopbackBlock().String(), "0")
	for _, pattern := range []string{"*.json", "*/*.json"} {
		files, _ := filepath.Glob(r.path(pattern))
		for _, file := range files {
			content, err := os.ReadFile(file)
			r.ok(err)
			r.ok(os.WriteFile(file, loopbackBlock.ReplaceAll(content, []byte(block)), 0o600))
		}
	}
	for _, name := range names {
		r.controllers = append(r.controllers, local.NewController(self, r.path(name)))
	}
	r.added = r.controllers
	t.Cleanup(func() {
		for _, p := range r.added {
			p.Kill()
			if log, _ := os.ReadFile(p.LogPath()); t.Failed() || strings.Contains(string(log), "DATA RACE") {
				t.Errorf("%s:\n%s", p.Name, log[max(0, len(log)-3000):])
			}
		}
	})
	return r
}

// loneController is the recorded one of a release.
func loneController(t *testing.T, archive string) oldRig {
	return rigIn(t, bridgetest.Unpack(t, archive), "ctl")
}

// clusterOf runs a release until it has three voters, a controller without a vote, and the tenant.
func clusterOf(t *testing.T, release string) (dir string) {
	buildOldPrograms(t)
	r := &rig{T: t, ctx: t.Context(), dir: t.TempDir()}
	up := &local.Process{Name: "up", Dir: t.TempDir(), Binary: bridgetest.Release(t, release), Args: []string{"up", "--dir", r.dir, "--replicas", "1", "--hosts", "1"}}
	r.ok(up.Start())
	defer up.Kill()
	r.eventually("the old cluster has its host", func() bool { out, _ := r.try("", "host", "list"); return strings.Contains(out, "held") })
	r.run("tenant", "create", "acme")
	r.run("-t", "acme", "group", "create", "web", "ingress tcp/443 from 0.0.0.0/0", "ingress tcp/22 from 192.0.2.0/24")
	r.run("-t", "acme", "rule", "remove", "web", "ingress tcp/22 from 192.0.2.0/24")
	r.ok(up.Stop())
	return r.dir
}

// copyOf takes the three voters of a copy of that cluster.
func copyOf(t *testing.T, cluster string) oldRig {
	dir := t.TempDir()
	if out, err := exec.Command("cp", "-a", "--sparse=always", cluster+"/.", dir).CombinedOutput(); err != nil {
		t.Fatal(err, string(out))
	}
	r := rigIn(t, dir, "controller-1", "controller-2", "controller-3")
	for _, c := range r.controllers { // The old release has logged that it started, which would end a wait for this one to say so.
		r.ok(os.Remove(c.LogPath()))
	}
	return r
}

func (r oldRig) startAll(controllers ...*local.Process) {
	r.Helper()
	for _, c := range controllers {
		r.ok(c.Start())
	}
}

func (r oldRig) apiOf(c *local.Process) string {
	at, err := home.AccessTo(c.Dir)
	r.ok(err)
	return at.Endpoints[0]
}

func (r oldRig) idOf(c *local.Process) string {
	folder, err := home.OpenController(c.Dir)
	r.ok(err)
	defer folder.Close()
	return string(home.FormatID(folder.ID))
}

func (r oldRig) clientOf(c *local.Process) *client.Client {
	operator, err := access.Load(local.AccessPath(r.dir))
	r.ok(err)
	operator.Endpoints = []string{r.apiOf(c)}
	api, err := operator.Client()
	r.ok(err)
	r.Cleanup(api.Close)
	return api
}

func (r oldRig) awaitLog(c *local.Process, text string) {
	r.Helper()
	r.eventually(fmt.Sprintf("%s says %q", c.Name, text), func() bool { return r.logged(c, text) > 0 })
}

// expectWhole waits until each of the controllers serves all that the tenant had, with its trail.
func (r oldRig) expectWhole(controllers ...*local.Process) {
	r.Helper()
	for _, c := range controllers {
		ask := func(args ...string) string {
			out, _ := r.try("", append([]string{"--endpoint", r.apiOf(c), "-t", "acme"}, args...)...)
			return out
		}
		r.eventually(c.Name+" serves", func() bool {
			r.ok(c.Err())
			return r.logged(c, `"msg":"started"`) > 0 && strings.Contains(ask("group", "list"), "web")
		})
		if rules := ask("group", "show", "web"); !strings.Contains(rules, "443") || strings.Contains(rules, "192.0.2.0") {
			r.Errorf("%s has these rules:\n%s", c.Name, rules)
		}
		r.eventually(c.Name+" has the trail", func() bool {
			trail := ask("audit")
			return strings.Contains(trail, "create") && strings.Contains(trail, "revoke")
		})
	}
}

// expectUpgraded also waits until the old logs are deleted.
func (r oldRig) expectUpgraded(controllers ...*local.Process) {
	r.Helper()
	r.expectWhole(controllers...)
	if trail := r.run("--endpoint", r.apiOf(controllers[0]), "audit"); strings.Count(trail, "upgrade to release 0.7.0") != 1 {
		r.Errorf("the operators' trail is:\n%s", trail)
	}
	for _, c := range controllers {
		r.eventually(c.Name+" deletes its old log", func() bool { return !has(c, "data/before-0.7") && !hasHandover(c) })
	}
}

func has(c *local.Process, name string) bool {
	_, err := os.Stat(filepath.Join(c.Dir, name))
	return err == nil
}

func hasHandover(c *local.Process) bool {
	files, _ := filepath.Glob(filepath.Join(c.DataDir(), "handover*"))
	return len(files) > 0
}
