package qemu

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

func (c *cluster) awaitOutput(line, want string) {
	c.t.Helper()
	eventually(c.t, func() (bool, any) {
		out, _ := c.try("", line)
		return strings.Contains(out, want), out
	})
}

func (c *cluster) refuses(line, want string) {
	c.t.Helper()
	if _, err := c.try("", line); err == nil || !strings.Contains(err.Error(), want) {
		c.t.Fatalf("%s gave %v, want %q", line, err, want)
	}
}

func (g clusterGuest) awaitState(want client.VMState) {
	g.t.Helper()
	eventually(g.t, func() (bool, any) { v := g.show(); return v.State == want, v })
}

// The operator moves a host's store to a file system of its own, which then fills, goes missing, and is at last lost.
func TestAStoreThatMovesFillsAndGoesMissing(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create red")
	host, volume := c.Hosts[0], t.TempDir()
	place := filepath.Join(host.Dir, "qemu")
	mount := func() { must(t, syscall.Mount(volume, place, "", syscall.MS_BIND, "")) }
	unseal := func() { c.run("", "agent unseal-store --dir "+host.Dir) }
	unmount := func() { unseal(); must(t, syscall.Unmount(place, 0)) }
	restartAgent := func(during func()) {
		must(t, host.Stop())
		during()
		must(t, host.Start())
	}
	// Each boot has a file of its own. The guest can power off in the middle of a write, and FAT turns read-only at the next append to that file.
	db := c.create("red", "db", "host-1", "log=/disk/log$(wc -l </disk/boots); while :; do head -c 70000 /dev/urandom >>$log; echo wrote $((n += 1)).; sleep 0.2; done")
	db.await("boot 1 is up")
	db.do("stop")
	must(t, syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=128m"))
	t.Cleanup(func() { must(t, syscall.Unmount(volume, syscall.MNT_DETACH)) })
	c.refuses("agent unseal-store --dir "+host.Dir, "stays sealed")
	writable := disktest.Writable(t, volume)
	restartAgent(func() {
		unseal()
		must(t, exec.CommandContext(t.Context(), "cp", "-aT", place, volume).Run())
		mount()
	})
	db.do("start")
	db.await("boot 2 is up")

	t.Log("a full store pauses the guest, stops no agent, and gets no new guest")
	filler := filepath.Join(writable, "filler")
	if os.WriteFile(filler, make([]byte, 128<<20), 0o600) == nil {
		t.Fatal("the store is not full")
	}
	db.awaitState(client.VMPaused)
	restartAgent(func() {})
	c.awaitOutput("status", "host-1: its store is full")
	c.refuses("-t red vm create other --image tiny --memory 192 --host host-1", "its store is full")
	must(t, os.Remove(filler))
	db.awaitState(client.VMRunning)
	db.awaitMore(`wrote (\d+)\.`, 2)
	c.run("", "status --wait 1m")

	t.Log("the old copy beneath the mount neither boots nor gets a guest")
	db.do("stop")
	restartAgent(unmount)
	c.awaitOutput("status", "host-1: its store is an old copy")
	c.refuses("-t red vm start db", "old copy")
	c.refuses("-t red disk reset db", "lacks its store")
	mount()
	db.await("boot 3 is up")

	t.Log("a store that is lost gives way only at the operator's word")
	db.awaitState(client.VMRunning)
	db.do("stop")
	restartAgent(unmount)
	c.awaitOutput("status", "host-1: its store is an old copy")
	eventually(t, func() (bool, any) { err := os.RemoveAll(place); return err == nil, err }) // A store that is refused is not sealed.
	c.awaitOutput("status", "host-1: its store is not in qemu/")
	c.run("", "host update host-1 --accept-store")
	c.awaitOutput("-t red disk list", "missing")
	c.refuses("-t red vm start db", "disk reset")
	c.run("", "-t red disk reset db")
	if console := db.await("boot 1 is up"); strings.Contains(console, "boot 2") {
		t.Errorf("the console is the old disk's:\n%s", console)
	}
	eventually(t, func() (bool, any) {
		var disks []client.Disk
		must(t, json.Unmarshal([]byte(c.run("", "disk list -o json")), &disks))
		return len(disks) == 1 && disks[0].State == client.DiskReady && disks[0].Problem == "", disks
	})
}

func TestAnAgentWhoseWholeFolderIsFullStartsAndHoldsItsLease(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create red")
	host, volume := c.Hosts[0], t.TempDir()
	must(t, syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=160m,mode=700"))
	t.Cleanup(func() { must(t, syscall.Unmount(volume, syscall.MNT_DETACH)) })
	must(t, host.Stop())
	c.run("", "agent unseal-store --dir "+host.Dir)
	must(t, exec.CommandContext(t.Context(), "cp", "-aT", host.Dir, volume).Run())
	must(t, syscall.Mount(volume, host.Dir, "", syscall.MS_BIND, ""))
	t.Cleanup(func() { must(t, syscall.Unmount(host.Dir, syscall.MNT_DETACH)) })
	must(t, host.Start())
	c.run("", "status --wait 1m")
	idle := c.create("red", "idle", "host-1", "")
	spare := c.create("red", "spare", "host-1", "")
	idle.await("boot 1 is up")
	spare.await("boot 1 is up")

	must(t, host.Stop())
	if os.WriteFile(filepath.Join(volume, "filler"), make([]byte, 160<<20), 0o600) == nil {
		t.Fatal("the folder is not full")
	}
	must(t, host.Start())
	c.awaitOutput("status", "host-1: its store is full")
	// No VM is running on a host without a lease. The one from before the restart would end within this time.
	idle.awaitState(client.VMRunning)
	for end := time.Now().Add(timing.Lease + time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if v := idle.show(); v.State != client.VMRunning {
			t.Fatalf("the guest is %+v", v)
		}
	}
	c.run("", "-t red vm delete spare")
	eventually(t, func() (bool, any) {
		left, err := os.ReadDir(filepath.Join(volume, "qemu", "guests"))
		return err == nil && len(left) == 1, left
	})
	must(t, os.Remove(filepath.Join(volume, "filler")))
	c.run("", "status --wait 1m")
	idle.do("reboot")
	idle.await("boot 2 is up")
	idle.do("stop")
}
