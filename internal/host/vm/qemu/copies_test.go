package qemu

import (
	"encoding/json"
	"errors"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
)

func copyFiles(t *testing.T, from, to string) {
	t.Helper()
	must(t, exec.CommandContext(t.Context(), "cp", "-aT", from, to).Run())
}

func TestACopyThatIsMountedOverAStoreIsNeitherMovedNorBooted(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create red")
	place, copied := filepath.Join(c.Hosts[0].Dir, "qemu"), t.TempDir()
	db := c.create("red", "db", "host-1", "")
	db.await("boot 1 is up")
	copyFiles(t, place, copied)
	must(t, syscall.Mount(copied, place, "", syscall.MS_BIND, ""))
	unmount := sync.OnceFunc(func() { must(t, syscall.Unmount(place, syscall.MNT_DETACH)) })
	t.Cleanup(unmount)
	c.awaitOutput("status", "host-1: its store is an old copy")
	db.do("stop")
	c.refuses("-t red vm start db", "old copy")
	c.refuses("-t red vm move db host-2", "its store")
	unmount()
	db.await("boot 2 is up")

	t.Log("the log hears of a guest's end from an agent that has no poll left")
	host := c.Hosts[0]
	db.awaitState(client.VMRunning)
	c.run("", "agent stop-guests --dir "+host.Dir)
	must(t, host.Stop())
	ended, err := store.Open(place).Attached(db.guestOn(host).id)
	must(t, err)
	var logged []client.Disk
	must(t, json.Unmarshal([]byte(c.run("", "disk list -o json")), &logged))
	const secondBoot = 4 // A disk is made with generation 1.
	if logged[0].Generation <= secondBoot {
		t.Errorf("the log has generation %d, and the disk %d", logged[0].Generation, ended.Generation)
	}
}

func TestAGuestWhoseStoreIsHiddenFindsItsOwnVerdict(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec, copied := specOf(0x69, image, ""), t.TempDir()
	must(t, h.Start(t.Context(), spec))
	copyFiles(t, h.cfg.Dir, copied)
	must(t, syscall.Mount(copied, h.cfg.Dir, "", syscall.MS_BIND, ""))
	defer func() { must(t, syscall.Unmount(h.cfg.Dir, syscall.MNT_DETACH)) }()
	g := h.find(spec.ID)
	must(t, g.step(t.Context(), func() error {
		g.unsettled = true
		return errors.Join(g.storeDeparture(9), g.check(t.Context()))
	}))
	if g.running() {
		t.Error("the guest that has left runs on")
	}
}

func TestAStoreOf031WithNoFreeBlockIsAdopted(t *testing.T) {
	guestImage(t)
	dir := smallVolume(t)
	fill := exec.CommandContext(t.Context(), "sh", "-ec", `mkdir -p images/spares guests/vm-0000000001; cp $0 images/a; cp $0 images/spares/a
		ln images/a guests/vm-0000000001/base; qemu-img create -q -f qcow2 guests/vm-0000000001/disk.qcow2 40M; ! cat /dev/zero >filler`, imagePath)
	fill.Dir = dir
	must(t, fill.Run())
	must(t, store.Open(dir).Adopt(&vm.Assignment{Store: vm.StoreSpec{Adopt: vm.AdoptEarlier}}))
}
