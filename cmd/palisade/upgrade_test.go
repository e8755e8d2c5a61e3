package main

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
)

// lastOfEachBridge are the newest releases that the two bridges read.
var lastOfEachBridge = []string{"0.5.0", "0.6.0"}

// buildOldPrograms comes before any rig's deadline runs, since a cold build takes minutes.
func buildOldPrograms(t *testing.T) {
	bridgetest.Program(t)
	for _, release := range lastOfEachBridge {
		bridgetest.Release(t, release)
	}
}

func TestEachReleasesFolderAndBackupReachThisOne(t *testing.T) {
	t.Parallel()
	buildOldPrograms(t)
	for _, release := range append([]string{"0.6.0"}, bridgetest.Releases...) {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			r := loneController(t, release)
			c := r.controllers[0]
			r.run("controller", "salvage", "--dir", c.Dir, r.path("salvaged.backup"))
			r.startAll(c)
			r.expectUpgraded(c)
			r.run("--config", r.path("acme.json"), "group", "show", "web")
			r.ok(c.Stop())
			for _, old := range lastOfEachBridge {
				if out, err := exec.CommandContext(r.ctx, bridgetest.Release(t, old), "controller", "--dir", c.Dir).CombinedOutput(); err == nil || r.ctx.Err() != nil {
					t.Errorf("release %s opens the upgraded folder: %s", old, out)
				}
			}
			for _, name := range []string{"ctl", "salvaged"} {
				dir := r.path("from-" + name)
				said := r.run("restore", r.path(name+".backup"), "--dir", dir, "--name", "new", "--address", r.apiOf(c), "--old-cluster-is-off", "--resume-all")
				if !strings.Contains(said, "the state of 2027-01-10") {
					t.Errorf("the backup has lost its date: %s", said)
				}
				restored := r.start(local.NewController(self, dir))
				r.expectWhole(restored)
				r.ok(restored.Stop())
			}
		})
	}
}

// upgradeSteps has what shows of each step in the controller's folder: an event, and the name that it is about.
var upgradeSteps = []struct {
	name, folder, file string
	event              uint32
}{
	{"the bridge has opened the log", "data", "lock", unix.IN_OPEN},
	{"the bridge has written to the log", "data/log", ".wal", unix.IN_MODIFY},
	{"the bridge has written to the history", "history", ".open", unix.IN_MODIFY},
	{"the handover is being written", "data", ".handover", unix.IN_CREATE},
	{"the handover is written", "data", "handover", unix.IN_MOVED_TO},
	{"the handover has been read", "data", "handover", unix.IN_CLOSE_NOWRITE},
	{"the old position is forgotten", ".", "applied", unix.IN_DELETE},
	{"the settings are rewritten", ".", "controller.json", unix.IN_MOVED_TO},
	{"the old snapshots are set aside", "data", "snapshots", unix.IN_MOVED_FROM},
	{"the old log is set aside", "data", "log", unix.IN_MOVED_FROM},
	{"the new log is there and empty", "data", "log", unix.IN_MOVED_TO},
	{"the new snapshot is being written", "data", "snapshots", unix.IN_CREATE},
	{"the handover is deleted", "data", "handover", unix.IN_DELETE},
}

// killAt starts a controller, and kills it as soon as a file whose name contains a text has an event.
func (r oldRig) killAt(c *local.Process, folder, text string, event uint32) {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	r.ok(err)
	events := os.NewFile(uintptr(fd), "events")
	defer events.Close()
	_, err = unix.InotifyAddWatch(fd, filepath.Join(c.Dir, folder), event)
	r.ok(errors.Join(err, events.SetReadDeadline(time.Now().Add(time.Minute)), c.Start()))
	for seen := make([]byte, 4096); !bytes.Contains(seen, []byte(text)); {
		_, err := events.Read(seen)
		r.ok(err)
	}
	c.Kill()
	r.eventually("its bridge has died with it", func() bool {
		lock, err := os.OpenFile(filepath.Join(c.DataDir(), "lock"), os.O_WRONLY, 0)
		r.ok(err)
		defer lock.Close()
		return unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) == nil
	})
}

func TestALoneControllerThatIsKilledAtAnyStepOfItsUpgradeLosesNothing(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.4.0", "0.6.0"} {
		for _, step := range upgradeSteps {
			t.Run(release+"/"+step.name, func(t *testing.T) {
				t.Parallel()
				r := loneController(t, release)
				c := r.controllers[0]
				r.killAt(c, step.folder, step.file, step.event)
				r.run("controller", "salvage", "--dir", c.Dir, r.path("salvaged.backup"))
				r.startAll(c)
				r.expectUpgraded(c)
			})
		}
	}
}

func TestAnUpgradeOfThreeVoters(t *testing.T) {
	t.Parallel()
	for _, release := range lastOfEachBridge {
		t.Run(release, func(t *testing.T) { testThreeVoters(t, release) })
	}
}

func testThreeVoters(t *testing.T, release string) {
	t.Parallel()
	cluster := clusterOf(t, release)
	with := func(name string, test func(r oldRig, a, b, c *local.Process)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := copyOf(t, cluster)
			test(r, r.controllers[0], r.controllers[1], r.controllers[2])
		})
	}
	for _, step := range upgradeSteps {
		with("one is killed once "+step.name, func(r oldRig, a, b, c *local.Process) {
			r.startAll(a, b)
			r.killAt(c, step.folder, step.file, step.event)
			r.startAll(c)
			r.expectUpgraded(a, b, c)
		})
	}
	with("their logs end differently", func(r oldRig, a, b, c *local.Process) { testTailsThatDiffer(r, release, a, b, c) })
	with("one is down and returns", func(r oldRig, a, b, c *local.Process) {
		r.startAll(a, b)
		r.awaitLog(a, "the upgrade waits for a voter that is down")
		if hasHandover(a) || hasHandover(b) {
			r.Error("the log has ended without a voter that may have the only copy of a change")
		}
		r.startAll(c)
		r.expectUpgraded(a, b, c)
	})
	with("one returns only when the others have imported", func(r oldRig, a, b, c *local.Process) {
		r.startAll(a, b)
		r.killAt(c, ".", "applied", unix.IN_DELETE)
		r.awaitLog(a, `"msg":"started"`)
		r.awaitLog(b, `"msg":"started"`)
		if !has(a, "data/before-0.7/log") {
			r.Error("an old log is gone before every voter has the new one")
		}
		r.startAll(c)
		r.expectUpgraded(a, b, c)
	})
	with("one is declared gone and returns too late", func(r oldRig, a, b, c *local.Process) {
		for _, other := range []*local.Process{a, b} {
			r.run("controller", "declare-gone", "--dir", other.Dir, r.idOf(c))
		}
		r.startAll(a, b)
		r.expectUpgraded(a, b)
		r.startAll(c)
		r.awaitLog(c, "was removed from the cluster")
	})
	with("one has lost its data", func(r oldRig, a, b, c *local.Process) {
		r.ok(errors.Join(os.RemoveAll(c.DataDir()), os.RemoveAll(filepath.Join(c.Dir, "history"))))
		r.startAll(c, a, b)
		r.expectUpgraded(a, b, c)
	})
	with("a controller without a vote returns afterwards, and a voter's old data is put back", func(r oldRig, a, b, c *local.Process) {
		r.ok(os.CopyFS(r.path("old"), os.DirFS(c.DataDir())))
		r.startAll(a, b, c)
		r.expectUpgraded(a, b, c)
		r.ok(errors.Join(c.Stop(), os.RemoveAll(c.DataDir()), os.Rename(r.path("old"), c.DataDir()), c.Start()))
		r.expectUpgraded(c, r.start(local.NewController(self, r.path("controller-4"))))
	})
}

var lastVersion = regexp.MustCompile(`(?s).*(?:with version|up to) (\d+)`)

// One voter lacks a confirmed revocation, and another has a change that was never committed.
func testTailsThatDiffer(r oldRig, release string, a, b, c *local.Process) {
	for _, p := range r.controllers {
		p.Binary = bridgetest.Release(r.T, release)
	}
	r.startAll(a, b, c)
	r.expectWhole(a, b, c)
	const rule = "ingress tcp/22 from 192.0.2.0/24"
	r.run("-t", "acme", "rule", "add", "web", rule, "--no-wait")
	r.run("--endpoint", r.apiOf(c), "tenant", "list")
	c.Kill()
	r.run("-t", "acme", "rule", "remove", "web", rule, "--no-wait")

	members, err := client.All(r.clientOf(a).Controllers(r.ctx))
	r.ok(err)
	leader, follower := a, b
	if slices.ContainsFunc(members, func(m client.Controller) bool { return m.Leader && m.Name == b.Name }) {
		leader, follower = b, a
	}
	api := r.clientOf(leader)
	_, err = api.CreateTenant(r.ctx, client.TenantSpec{Name: "committed"})
	r.ok(errors.Join(err, follower.Freeze()))
	brief, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	if _, err := api.CreateTenant(brief, client.TenantSpec{Name: "unanswered"}); err == nil {
		r.Fatal("a change was answered without a quorum")
	}
	follower.Kill()
	leader.Kill()

	ends := map[string]bool{}
	for _, p := range r.controllers {
		ends[lastVersion.FindStringSubmatch(r.run("controller", "salvage", "--dir", p.Dir, r.path(p.Name+".backup")))[1]] = true
		p.Binary = self
	}
	r.Log(ends)
	if len(ends) < 2 {
		r.Fatalf("the logs all end alike: %v", ends)
	}
	r.startAll(a, b, c)
	r.expectUpgraded(a, b, c)
	tenants := r.run("--endpoint", r.apiOf(a), "tenant", "list")
	for _, p := range r.controllers {
		if theirs := r.run("--endpoint", r.apiOf(p), "tenant", "list"); theirs != tenants || !strings.Contains(theirs, "committed") {
			r.Errorf("%s has\n%s\nand %s has\n%s", a.Name, tenants, p.Name, theirs)
		}
	}
}

func TestAnUpgradeStopsUntilTheUnclearedTenantsAreAccepted(t *testing.T) {
	t.Parallel()
	r := loneController(t, "0.4.0")
	c := r.controllers[0]
	r.run("controller", "uncleared", "--dir", c.Dir)
	r.ok(os.RemoveAll(filepath.Join(c.Dir, "history")))
	r.refused("may have altered tenant acme", "", "controller", "--dir", c.Dir)
	r.refused("acme\n", "", "controller", "uncleared", "--dir", c.Dir)
	r.run("controller", "salvage", "--dir", c.Dir, r.path("salvaged.backup"))
	r.refused("needs a review", "", "restore", r.path("salvaged.backup"), "--dir", r.path("new"), "--address", r.apiOf(c), "--old-cluster-is-off", "--resume-all")

	r.run("controller", "uncleared", "--dir", c.Dir, "--accept")
	r.startAll(c)
	r.eventually("it serves", func() bool { _, err := r.try("", "-t", "acme", "group", "show", "web"); return err == nil })
}

func TestALoneControllerRefusesItsDataFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, release := range lastOfEachBridge {
		r := loneController(t, release)
		c := r.controllers[0]
		r.ok(os.CopyFS(r.path("old"), os.DirFS(c.DataDir())))
		r.startAll(c)
		r.expectUpgraded(c)
		r.ok(errors.Join(c.Stop(), os.RemoveAll(c.DataDir()), os.Rename(r.path("old"), c.DataDir())))
		r.refused("is an old copy", "", "controller", "--dir", c.Dir)
		r.run("controller", "salvage", "--dir", c.Dir, r.path("salvaged.backup"))
	}
}
