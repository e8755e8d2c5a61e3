package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// Release 0.6.0 itself wrote these folders, with QEMU hosts and throw-away keys, and can no longer run them. Each test says how it came to that.

var threeVoters = []string{"ctl-1", "ctl-2", "ctl-3"}

func stopped06(t *testing.T, how string, controllers ...string) oldRig {
	t.Parallel()
	return rigIn(t, bridgetest.Unpack(t, "0.6.0-"+how), controllers...)
}

// comeUp starts the controllers, and waits until each serves.
func (r oldRig) comeUp(controllers ...*local.Process) {
	r.Helper()
	r.startAll(controllers...)
	for _, c := range controllers {
		r.eventually(c.Name+" serves", func() bool {
			r.ok(c.Err())
			_, err := r.try("", "--endpoint", r.apiOf(c), "host", "list")
			return err == nil
		})
	}
}

func (r oldRig) vmNamed(name string) (v client.VM) {
	r.Helper()
	r.ok(json.Unmarshal([]byte(r.run("-t", "acme", "vm", "show", name, "-o", "json")), &v))
	return v
}

// salvaged returns what the command says, and the backup's state.
func (r oldRig) salvaged(c *local.Process) (said string, _ *state.Live) {
	r.Helper()
	said = r.run("controller", "salvage", "--dir", c.Dir, r.path("salvaged.backup"))
	b, err := backup.Read(r.path("salvaged.backup"))
	r.ok(err)
	s, err := state.Load(bytes.NewReader(b.State))
	r.ok(err)
	return said + strings.Join(b.Altered, "\n"), s
}

func hostsOfVMs(s *state.Live) map[string]string {
	hosts := map[string]string{}
	for v := range s.AllVMs() {
		h, _ := s.Host(v.Host)
		hosts[v.Name] = h.Name
	}
	return hosts
}

// One change recovered the clone job, whose host was dead, and reset its disk. That is version 94, at which every controller panics.
func TestACommandThatPanickedOn06CountsAsRefused(t *testing.T) {
	r := stopped06(t, "panicked", threeVoters...)
	if said, s := r.salvaged(r.controllers[0]); s.Ledger().Version() != 93 || !strings.Contains(said, "version 94 cannot be applied") {
		t.Errorf("the salvage has version %d, and says: %s", s.Ledger().Version(), said)
	}
	r.comeUp(r.controllers...)
	if job := r.vmNamed("job"); job.HostName != "host-1" {
		t.Errorf("job is on %s", job.HostName)
	}
	if trail := r.run("-t", "acme", "audit"); strings.Contains(trail, "recover") {
		t.Errorf("the trail is:\n%s", trail)
	}
}

// One change gave db 3 CPUs while it moved to host-2, which has 4. Two voters then loaded their states, and all halted on a create of 2 CPUs there.
func TestVotersThatHaltedOn06ComeToOneState(t *testing.T) {
	r := stopped06(t, "halted", threeVoters...)
	r.comeUp(r.controllers...)
	for _, c := range r.controllers {
		if r.logged(c, "imported the state") != 1 {
			t.Errorf("%s has not handed over", c.Name)
		}
		if vms := r.run("--endpoint", r.apiOf(c), "-t", "acme", "vm", "list"); !strings.Contains(vms, "db") || strings.Contains(vms, "web") {
			t.Errorf("%s has:\n%s", c.Name, vms)
		}
	}
}

// After the same change a lone controller saved its state, and then confirmed web on host-2. Its replay puts web on host-1, and so it halts.
func TestAStateThatDriftedOn06CrossesWithTheResultsThatWereTold(t *testing.T) {
	r := stopped06(t, "drifted", "ctl-1")
	if said, s := r.salvaged(r.controllers[0]); hostsOfVMs(s)["web"] != "host-2" || strings.Contains(said, "lacks") {
		t.Errorf("the salvage has %v, and says: %s", hostsOfVMs(s), said)
	}
	r.comeUp(r.controllers...)
	if web := r.vmNamed("web"); web.HostName != "host-2" {
		t.Errorf("web is on %s", web.HostName)
	}
}

func TestADriftThatTheHistoryDoesNotShowIsNotGuessed(t *testing.T) {
	r := stopped06(t, "drifted", "ctl-1")
	c := r.controllers[0]
	r.ok(os.RemoveAll(filepath.Join(c.Dir, "history")))
	r.refused("no voter can replay its log", "", "controller", "--dir", c.Dir)
	said, s := r.salvaged(c)
	if hosts := hostsOfVMs(s); len(hosts) != 2 || hosts["web"] != "" || !strings.Contains(said, "lacks every change after version 90") {
		t.Errorf("the salvage has %v, and says: %s", hosts, said)
	}
	r.refused("needs a review", "", "restore", r.path("salvaged.backup"), "--dir", r.path("new"), "--address", r.apiOf(c), "--old-cluster-is-off", "--resume-all")
}

// One change moved the clone db from a dead host and reset its disk, which tied that disk to a deleted snapshot. Its host's orders then panic.
func TestADiskOf06WhoseSnapshotIsMissingFailsOnlyItsVM(t *testing.T) {
	r := stopped06(t, "sourceless", threeVoters...)
	_, s := r.salvaged(r.controllers[0])
	s.Apply(&apply.Command{Revision: revision.Current})
	ordered := 0
	for _, h := range s.HostsByName() {
		ordered += len(s.Assignment(h).Disks)
	}
	if ordered != s.DiskCount() {
		t.Errorf("the hosts are told of %d of %d disks", ordered, s.DiskCount())
	}
	r.comeUp(r.controllers...)
	if disks := r.run("disk", "list"); strings.Count(disks, "to be made of is deleted") != 1 {
		t.Errorf("the disks are:\n%s", disks)
	}
}

func TestAFolderThatNeverRanStarts(t *testing.T) {
	t.Parallel()
	bridgetest.Program(t)
	for _, release := range lastOfEachBridge {
		dir := t.TempDir()
		found := exec.Command(bridgetest.Release(t, release), "init", "--dir", filepath.Join(dir, "ctl"), "--address", "127.0.0.1")
		found.Env = append(os.Environ(), "PALISADE_CONFIG="+local.AccessPath(dir))
		if out, err := found.CombinedOutput(); err != nil {
			t.Fatal(err, string(out))
		}
		r := rigIn(t, dir, "ctl")
		r.comeUp(r.controllers...)
		r.run("tenant", "create", "acme")
	}
}
