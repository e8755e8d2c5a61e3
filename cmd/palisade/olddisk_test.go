package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
)

// The whole folder goes back, so only the hosts can tell. They say nothing until the controller's versions have passed theirs.
func TestAControllerThatIsBehindItsHostsStops(t *testing.T) {
	r := newRig(t, 1, 2)
	controller, old := r.Controllers[0], r.path("old")
	r.ok(controller.Stop())
	r.ok(os.CopyFS(old, os.DirFS(controller.Dir)))
	r.revive(controller)
	r.run("-t", "acme", "rule", "add", "default", "ingress tcp/22 from default")
	for _, h := range r.Hosts {
		r.ok(h.Freeze())
	}
	ahead, err := r.Client.Status(r.ctx)
	r.ok(err)
	r.ok(controller.Stop())
	r.ok(os.RemoveAll(controller.Dir))
	r.ok(os.Rename(old, controller.Dir))
	r.revive(controller)
	for port, version := 100, client.Version(0); version <= ahead.Version; port++ {
		rule := client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: client.Ports(fmt.Sprint(port)), PeerGroup: "default"}
		added, err := r.acme.Change(r.ctx, []client.Edit{{AddRule: &client.AddRule{Group: "default", Rule: rule}}}, client.NoWait())
		r.ok(err)
		version = added.Version
	}
	for _, h := range r.Hosts {
		r.ok(h.Signal(syscall.SIGCONT))
	}
	r.eventually("the controller stops", func() bool { return controller.Err() != nil })
	if log, _ := os.ReadFile(controller.LogPath()); !strings.Contains(string(log), "palisade restore") {
		t.Errorf("it does not say what to do:\n%s", log)
	}
	r.refused("is an old copy", "", "controller", "--dir", controller.Dir)
	r.run("controller", "salvage", "--dir", controller.Dir, r.path("backup"))
	r.run(r.restore(r.path("backup"), "new", "--old-cluster-is-off", "--resume-all")...)
	r.Controllers[0].Process = local.NewController(self, r.path("new"))
	r.revive(r.Controllers[0])
	r.reconnect()
	r.eventually("the salvaged rules are in force", func() bool { return r.answered("tcp/100") && !r.answered("tcp/22") })
}

// Of two folders that have parted, each sees only that the other has been served. Either may hold a revocation that the other lacks.
func TestTheNewestFolderStopsTooOnceAHostHasJoinedAnOldCopy(t *testing.T) {
	r := newRig(t, 1, 2)
	controller, rebooted, old, newest := r.Controllers[0], r.Hosts[1], r.path("old"), r.path("newest")
	r.ok(controller.Stop())
	r.ok(os.CopyFS(old, os.DirFS(controller.Dir)))
	r.revive(controller)
	r.run("-t", "acme", "rule", "add", "default", "ingress tcp/22 from default")
	r.ok(errors.Join(r.Hosts[0].Stop(), rebooted.Stop(), controller.Stop()))

	const leased = `"leased"`
	before := r.logged(rebooted.Process, leased)
	r.ok(errors.Join(os.Rename(controller.Dir, newest), os.Rename(old, controller.Dir), controller.Start(), rebooted.Start()))
	r.eventually("the old copy serves the host", func() bool { return r.logged(rebooted.Process, leased) > before })
	r.ok(errors.Join(rebooted.Freeze(), controller.Stop()))

	r.ok(errors.Join(os.RemoveAll(controller.Dir), os.Rename(newest, controller.Dir), controller.Start(), rebooted.Signal(syscall.SIGCONT)))
	r.eventually("the controller stops", func() bool { return controller.Err() != nil })
	r.refused("if this is the newest", "", "controller", "--dir", controller.Dir)

	r.run("controller", "salvage", "--dir", controller.Dir, r.path("backup"))
	r.run(r.restore(r.path("backup"), "new", "--old-cluster-is-off", "--resume-all")...)
	r.Controllers[0].Process = local.NewController(self, r.path("new"))
	r.revive(r.Controllers[0])
	r.ok(r.Hosts[0].Start())
	r.reconnect()
	r.run("status", "--wait", "1m")
	r.run("-t", "acme", "vm", "start", "web") // which waits until it runs
	r.run("-t", "acme", "vm", "start", "db")
	r.eventually("the newest folder's rule is in force", func() bool { return r.answered("tcp/22") })
}
