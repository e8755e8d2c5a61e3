package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/release"
)

func (r *rig) restore(file, name string, flags ...string) []string {
	return append([]string{"restore", file, "--dir", r.path(name), "--name", name, "--address", r.Controllers[0].Advertise.API}, flags...)
}

// killAndRestore replaces the only controller with one made from a backup, and returns once that serves. Nothing is reviewed.
func (r *rig) killAndRestore(file string) {
	r.Helper()
	r.Controllers[0].Kill()
	r.run(r.restore(file, "new", "--old-cluster-is-off")...)
	r.start(local.NewController(self, r.path("new")))
	r.reconnect()
	r.eventually("the restored controller answers", func() bool {
		_, err := r.Client.WhoAmI(r.ctx)
		return err == nil
	})
}

// Hosts that are ahead of the backup have acknowledged versions that the restored cluster has yet to
// give a meaning. None of that may count, and a host that is silent must hold everything up.
func TestRestoreWithHostsAheadOfTheBackup(t *testing.T) {
	r := newRig(t, 1, 3)
	file := r.path("backup")
	r.run("backup", file)
	r.run("-t", "acme", "rule", "add", "default", "ingress tcp/22 from default")
	lost, err := r.acme.CreateVM(r.ctx, client.VMSpec{Name: "newer", Host: "host-3"})
	r.ok(err)
	if !r.answered("tcp/22") {
		t.Fatal("the hosts are not ahead")
	}

	silent := r.Hosts[2]
	r.ok(silent.Freeze())
	r.Controllers[0].Kill()
	whole, err := os.ReadFile(file)
	r.ok(err)
	r.ok(os.WriteFile(r.path("part"), whole[:len(whole)/2], 0o600))
	r.refused("not a whole backup", "", r.restore(r.path("part"), "new", "--old-cluster-is-off")...)
	r.refused("--old-cluster-is-off", "", r.restore(file, "new")...)
	r.run(r.restore(file, "new", "--old-cluster-is-off", "--resume-all")...)
	r.start(local.NewController(self, r.path("new")))
	r.reconnect()

	r.ok(r.Await(r.ctx, "two hosts to join the new epoch", func(s *client.Status) bool { return s.Hosts[client.LeaseHeld] == 2 }))
	r.eventually("the restored rule is in force", func() bool { return r.answered("tcp/5432") })
	if r.answered("tcp/22") {
		t.Error("a rule of the lost history is still in force")
	}
	for _, trail := range []string{r.run("audit"), r.run("-t", "acme", "audit")} {
		if !strings.Contains(trail, "restore from a backup") || !strings.Contains(trail, "create") || strings.Contains(trail, "newer") {
			t.Errorf("the trail should have the backup's history and then the restore:\n%s", trail)
		}
	}

	rule := client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "5432", PeerGroup: "default"}
	revoked, err := r.acme.Change(r.ctx, []client.Edit{{RemoveRule: &client.RemoveRule{Group: "default", Rule: &rule}}}, client.NoWait())
	r.ok(err)
	if revoked.Epoch == lost.Epoch || revoked.Version <= lost.Version {
		t.Errorf("the restored cluster is at %v, and the lost one was at %v", revoked, lost)
	}
	pastALease, cancel := context.WithTimeout(r.ctx, 8*time.Second)
	defer cancel()
	if _, err := r.Client.Wait(pastALease, revoked); client.CodeOf(err) != client.CodeWaitTimeout {
		t.Errorf("with host-3 unaccounted for, a revocation ended with %v", err)
	}
	if _, err := r.acme.CreateVM(r.ctx, client.VMSpec{}, client.NoWait()); client.CodeOf(err) != client.CodeNoAddress {
		t.Errorf("with host-3 unaccounted for, a create ended with %v", err)
	}
	r.refused("their agents run release "+release.Number+"): host-3", "", "status")

	r.ok(silent.Signal(syscall.SIGCONT))
	_, err = r.Client.Wait(r.ctx, revoked)
	r.ok(err)
	if r.answered("tcp/5432") {
		t.Error("a confirmed revocation is not in force")
	}
	r.eventually("the VM of the lost history is destroyed", func() bool { return len(descendants(fmt.Sprint(silent.PID()))) == 0 })
	heir, err := r.acme.CreateVM(r.ctx, client.VMSpec{Name: "newer", Host: "host-3"})
	r.ok(err)
	if was, is := lost.Results[0], heir.Results[0]; is.VM == was.VM || is.Address != was.Address {
		t.Errorf("the lost VM was %v and its heir is %v: want a new id at the same address", was, is)
	}
}

func TestAHostThatAsksInVainAfterARestoreCannotBeDeclaredOff(t *testing.T) {
	r := newRig(t, 1, 2)
	r.run("backup", r.path("backup"))
	r.killAndRestore(r.path("backup"))
	r.refused("it is not off", "", "host", "declare-off", "host-1")
	r.run("host", "revoke", "host-2", "--no-wait")
	r.refused("it is not off", "", "host", "declare-off", "host-2")
	r.refused("powered off and declared off: host-2", "", "status")
}

func TestSalvageKeepsWhatNoBackupHas(t *testing.T) {
	r := newRig(t, 3, 3)
	r.run("--endpoint", r.Controllers[1].Listen.API, "tenant", "list") // a commit needs only the other two, and a read waits for this one
	for _, c := range r.Controllers {
		r.ok(c.Stop())
	}
	r.Hosts[2].Kill()
	r.run("controller", "salvage", r.path("salvaged"), "--dir", r.Controllers[1].Dir)
	out := r.run(r.restore(r.path("salvaged"), "new", "--old-cluster-is-off", "--resume-all")...)
	if !strings.Contains(out, "Moved the old") {
		t.Errorf("the old operator's file was not set aside:\n%s", out)
	}
	r.start(local.NewController(self, r.path("new")))
	r.reconnect()
	r.eventually("the dead host can be declared off", func() bool { _, err := r.try("", "host", "declare-off", "host-3"); return err == nil })
	r.run("-t", "acme", "rule", "add", "default", "ingress tcp/22 from default")
	if !r.answered("tcp/5432") || !r.answered("tcp/22") {
		t.Error("the salvaged rule and the new one are not both in force")
	}

	// An old controller that wakes up knows the new one's address, and must get nowhere with it.
	r.revive(r.Controllers[1])
	r.join("second")
	r.awaitMembers("new second")
}

func TestSalvageSaysThatTheLogHasLostItsEnd(t *testing.T) {
	r := newRig(t, 1, 2)
	controller := r.Controllers[0]
	log := filepath.Join(controller.Dir, "data", "log")
	r.ok(controller.Stop())
	r.ok(os.CopyFS(r.path("short"), os.DirFS(log)))
	r.revive(controller)
	r.run("-t", "acme", "rule", "remove", "default", "ingress tcp/5432 from default")
	r.ok(controller.Stop())
	const lost = "The log has lost its end"
	if out := r.run("controller", "salvage", "--dir", controller.Dir, r.path("whole.backup")); strings.Contains(out, lost) {
		t.Errorf("of a whole log it says:\n%s", out)
	}
	r.ok(os.RemoveAll(log))
	r.ok(os.Rename(r.path("short"), log))
	if out := r.run("controller", "salvage", "--dir", controller.Dir, r.path("short.backup")); !strings.Contains(out, lost) {
		t.Errorf("of a short log it says:\n%s", out)
	}
}
