package qemu

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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

func TestNoCopyTakesTheDiskOfARealGuestAndAnOldOneBootsOnlyIfItIsAccepted(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create red")
	host := c.Hosts[0]
	place, copied := filepath.Join(host.Dir, "qemu"), t.TempDir()
	db, web := c.create("red", "db", "host-1", ""), c.create("red", "web", "host-1", "")
	db.await("boot 1 is up")
	web.await("boot 1 is up")
	copyFiles(t, place, copied)
	if exec.CommandContext(t.Context(), "cp", "-aT", copied, place).Run() == nil {
		t.Fatal("a copy was written over the store")
	}

	t.Log("a copy that is mounted over the store is ignored while guests run, even if it is accepted")
	must(t, syscall.Mount(copied, place, "", syscall.MS_BIND, ""))
	c.awaitOutput("status", "host-1: qemu/ shows another folder")
	c.run("", "host update host-1 --accept-store")
	must(t, host.Stop())
	c.refuses("agent unseal-store --dir "+host.Dir, "runs in it")
	must(t, host.Start())
	db.do("reboot")
	db.await("boot 2 is up")

	t.Log("once they are off it can be accepted, and then each old disk by itself")
	db.do("stop")
	web.do("stop")
	c.run("", "host update host-1 --accept-store")
	c.awaitOutput("-t red vm show db", "old copy")
	c.awaitOutput("-t red vm show web", "old copy")
	c.refuses("-t red vm start db", "disk accept")
	c.refuses("-t red vm move db host-2", "old copy")
	c.run("", "-t red disk accept web")
	web.do("start")
	web.await("is up")
	c.refuses("-t red vm start db", "disk accept")

	t.Log("going back for one VM does not roll the other back")
	web.do("stop")
	must(t, host.Stop())
	c.run("", "agent unseal-store --dir "+host.Dir)
	must(t, syscall.Unmount(place, 0))
	must(t, host.Start())
	c.awaitOutput("status", "host-1: its store is an old copy")
	c.run("", "host update host-1 --accept-store")
	db.await("boot 3 is up")
	c.refuses("-t red vm start web", "disk accept")

	t.Log("the log hears of a guest's end from an agent that has no poll left")
	db.awaitState(client.VMRunning)
	c.run("", "agent stop-guests --dir "+host.Dir)
	must(t, host.Stop())
	ended, err := store.Open(place).Attached(db.guestOn(host).id)
	must(t, err)
	var logged []client.Disk
	must(t, json.Unmarshal([]byte(c.run("", "disk list -o json")), &logged))
	if !slices.ContainsFunc(logged, func(d client.Disk) bool { return d.VMName == "db" && d.Generation == uint64(ended.Generation) }) || ended.InRun {
		t.Errorf("the log has %+v, and the store %+v", logged, ended.Folder)
	}
}

func TestAHostKeepsItsStoreWhileADiskIsBeingMade(t *testing.T) {
	content, h, copied := guestImage(t), newHost(t), t.TempDir()
	asked, goOn := make(chan struct{}), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		close(asked)
		<-goOn
		_, _ = w.Write(content)
	}))
	defer server.Close()
	spec := specOf(0x6b, vm.Image{URL: server.URL, SHA256: serve(t, content).SHA256}, "")
	accepted := &vm.Assignment{Store: vm.StoreSpec{Adopt: vm.AdoptAnything}, Specs: []vm.Spec{spec}}
	must(t, h.Reserve(t.Context(), diskOf(spec), *spec.Image))
	made := make(chan error)
	go func() { made <- h.Make(t.Context(), diskOf(spec), *spec.Image) }()
	<-asked
	copyFiles(t, h.cfg.Dir, copied)
	must(t, syscall.Mount(copied, h.cfg.Dir, "", syscall.MS_BIND, ""))
	defer func() { must(t, syscall.Unmount(h.cfg.Dir, syscall.MNT_DETACH)) }()
	if problem := h.Survey(accepted).Problem; !strings.Contains(problem, "another folder") {
		t.Errorf("its problem is %q", problem)
	}
	close(goOn)
	must(t, <-made)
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
		return errors.Join(g.storeDeparture(vm.Departure{Offer: 9}), g.check(t.Context()))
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
