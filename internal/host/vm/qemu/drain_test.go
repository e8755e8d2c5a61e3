package qemu

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

// keeper says what its disk holds, adds to that, and says so again. It writes once more as it shuts down, which takes it a while.
const keeper = `
sum() { cat /disk/data 2>/dev/null | md5sum | cut -c1-32; }
found=$(sum); head -c $(test -e /disk/data && echo 500000 || echo 8000000) /dev/urandom >/new; cat /new >>/disk/data || exit
sed -i '2i sleep 1; echo >>/disk/shutdowns' /etc/acpi/PWRF/00000080
echo "found $found left $(sum) after $(cat /disk/shutdowns 2>/dev/null | wc -l) shutdowns"
`

// dataGuest is a guest whose every boot must find what its last one left.
type dataGuest struct {
	clusterGuest
	left      string
	shutdowns int
}

func (c *cluster) createKeeper(tenant, name string) *dataGuest {
	const nothing = "d41d8cd98f00b204e9800998ecf8427e"
	return &dataGuest{clusterGuest: c.create(tenant, name, "host-1", keeper), left: nothing}
}

// hasItsData is for the first boot on a disk, whose console is new.
func (g *dataGuest) hasItsData() {
	g.t.Helper()
	said := regexp.MustCompile(`found (\w+) left (\w+) after (\d+)`).FindAllStringSubmatch(g.await(" shutdowns"), -1)
	if len(said) != 1 || said[0][1] != g.left || said[0][3] != fmt.Sprint(g.shutdowns) {
		g.t.Fatalf("%s had left %s after %d shutdowns, and now says %q", g.name, g.left, g.shutdowns, said)
	}
	g.left, g.shutdowns = said[0][2], g.shutdowns+1
}

// awaitStep returns once some move is at a step, and if that is the copy, in the middle of it.
func (c *cluster) awaitStep(step client.MoveStep) {
	c.t.Helper()
	eventually(c.t, func() (bool, any) {
		moves, err := client.All(c.Client.Moves(c.t.Context(), ""))
		for _, m := range moves {
			if m.Step == step && (step != client.MoveCopying || m.Copied > 0 && m.Copied < m.Total) {
				return true, nil
			}
		}
		return false, fmt.Sprintf("no move at the step %s: %+v %v", step, moves, err)
	})
}

// holdsDisks waits until a host has so many layers, whole or not.
func (c *cluster) holdsDisks(h *local.Host, want int) {
	c.t.Helper()
	eventually(c.t, func() (bool, any) {
		files, _ := filepath.Glob(filepath.Join(h.Dir, "qemu", "*", "*", "*.qcow2"))
		return len(files) == want, files
	})
}

func TestADrainKeepsEveryGuestsDataWhoeverIsKilledAtAnyStep(t *testing.T) {
	c := startCluster(t)
	for _, h := range c.Hosts {
		// A slow link makes the copy a step in which a process can be caught.
		port := namespace.PortOf(h.Address)
		diskfiletest.Shell(t, "/", "tc qdisc replace dev "+port+" root tbf rate 80mbit burst 64kb latency 1s")
	}
	var guests []*dataGuest
	for _, tenant := range []string{"red", "blue"} {
		c.run("", "tenant create "+tenant)
		guests = append(guests, c.createKeeper(tenant, "db"))
	}
	for _, g := range guests {
		g.hasItsData()
	}
	from, to := c.Hosts[0], c.Hosts[1]
	drain := func(meanwhile func()) {
		t.Helper()
		meanwhile()
		// The command fails while a host that it waits for has no lease.
		eventually(t, func() (bool, any) { _, err := c.try("", "host drain --cold "+from.Name); return err == nil, err })
		for _, g := range guests {
			g.hasItsData()
			if on := g.show().HostName; on != to.Name {
				t.Fatalf("%s is on %s", g.name, on)
			}
		}
		c.holdsDisks(from, 0)
		c.holdsDisks(to, len(guests))
		c.run("", "host uncordon "+from.Name)
		from, to = to, from
	}

	for _, party := range []string{"source", "target", "controller"} {
		t.Log("the", party, "is killed at each step")
		victim := map[string]*local.Process{"source": from.Process, "target": to.Process, "controller": c.Controllers[0].Process}[party]
		kill := func() {
			victim.Kill()
			must(t, victim.Start())
		}
		drain(func() {
			must(t, to.Freeze()) // so that it is not prepared yet
			c.run("", "host drain --cold --no-wait "+from.Name)
			kill()
			must(t, to.Signal(syscall.SIGCONT))
			for _, step := range []client.MoveStep{client.MoveStopping, client.MoveCopying} {
				c.awaitStep(step)
				kill()
			}
			eventually(t, func() (bool, any) { return guests[0].show().HostName == to.Name, "the switch" })
			kill()
		})
	}

	t.Log("both hosts are down for longer than a lease in the middle of a copy, and the target loses some of what it wrote")
	drain(func() {
		c.run("", "host drain --cold --no-wait "+from.Name)
		c.awaitStep(client.MoveCopying)
		from.Kill()
		to.Kill()
		diskfiletest.Shell(t, disktest.Writable(t, filepath.Join(to.Dir, "qemu")), "for f in */*/"+store.IncomingFile+"; do fallocate --punch-hole --offset 300K --length 1M $f; done")
		if _, err := c.try("", "host drain --cold --timeout 6s "+from.Name); err == nil {
			t.Fatal("the drain passed with both hosts down")
		}
		must(t, from.Start())
		must(t, to.Start())
	})
}

func TestAnExportRestoresAVMAndBootsInAnotherTenants(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create red")
	c.run("", "tenant create blue")
	db, clone := c.createKeeper("red", "db"), c.createKeeper("blue", "clone")
	db.hasItsData()
	clone.hasItsData()
	backup := filepath.Join(t.TempDir(), "db.qcow2")
	refused := func(line, want string) {
		t.Helper()
		if _, err := c.try("", line); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("%s: got %v, want %q", line, err, want)
		}
	}
	refused("-t red disk export db "+backup, "must be stopped")
	db.do("stop")
	clone.do("stop")
	t.Log("an image that is cut short beneath a disk is fetched again")
	diskfiletest.Shell(t, disktest.Writable(t, filepath.Join(c.Hosts[0].Dir, "qemu")), "truncate -s 1M images/"+strings.Repeat("?", 64))
	refused("-t red disk export db "+backup, "cut short")
	for _, g := range []*dataGuest{db, clone} {
		g.do("start")
		g.await("boot 2 is up")
	}
	db.left, db.shutdowns = regexp.MustCompile("found " + db.left + ` left (\w+)`).FindStringSubmatch(db.await("after 1 shutdowns"))[1], 2
	db.do("stop")
	c.run("", "-t red disk export db "+backup)
	must(t, exec.Command(diskTool, "check", backup).Run())
	refused("-t blue disk import clone "+backup, "must be stopped")
	clone.do("stop")

	c.run("", "tenant quota blue --disk 1G")
	diskfiletest.Shell(t, filepath.Dir(backup), "head -c 3M db.qcow2 >cut; qemu-img create -q -f qcow2 -b db.qcow2 -F qcow2 linked; qemu-img create -q -f qcow2 huge 2G")
	for file, want := range map[string]string{"cut": "cut short", "linked": "names another", "huge": "quota"} {
		refused("-t blue disk import clone "+filepath.Join(filepath.Dir(backup), file), want)
	}

	saved, err := os.ReadFile(backup)
	must(t, err)
	clone.left, clone.shutdowns = db.left, db.shutdowns
	for _, g := range []*dataGuest{db, clone} {
		c.run(diskfiletest.Shell(t, "/", "gzip -1 <"+backup), fmt.Sprintf("-t %s disk import %s -", g.tenant, g.name))
		again := filepath.Join(t.TempDir(), "again")
		must(t, os.WriteFile(again, []byte(c.run("", fmt.Sprintf("-t %s disk export %s -", g.tenant, g.name))), 0o600))
		must(t, exec.Command(diskTool, "compare", backup, again).Run())
		g.do("start")
		g.hasItsData()
	}
	refused("-t red disk export db "+backup, "must be stopped")
	if now, _ := os.ReadFile(backup); !bytes.Equal(now, saved) {
		t.Error("a failed export has changed the earlier one")
	}
	c.holdsDisks(c.Hosts[0], 2)
}
