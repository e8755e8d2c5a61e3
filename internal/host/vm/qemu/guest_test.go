package qemu

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/hosttest"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/host/vm/vmtest"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

// These tests boot guests. `make test-qemu` builds the image and the program, and runs them as root.

const patience = 3 * time.Minute

var imagePath, programPath = os.Getenv("PALISADE_TEST_GUEST"), os.Getenv("PALISADE_TEST_PROGRAM")

func TestMain(m *testing.M) {
	if imagePath != "" {
		namespacetest.Main(m)
	}
	os.Exit(m.Run())
}

func guestImage(t *testing.T) []byte {
	if imagePath == "" {
		t.Skip("it boots a guest: run make test-qemu")
	}
	t.Parallel()
	content, err := os.ReadFile(imagePath)
	must(t, err)
	return content
}

func needGuest(t *testing.T) vm.Image {
	return serve(t, guestImage(t))
}

// host is a driver that a test can replace, as a restart of the agent does.
type host struct {
	*Driver
	t *testing.T
}

func newHost(t *testing.T) *host { return hostIn(t, t.TempDir()) }

// smallVolume is a folder with a file system of its own, which holds 128 MiB in memory.
func smallVolume(t *testing.T) string {
	dir := t.TempDir()
	must(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=128m"))
	t.Cleanup(func() { must(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

// hostIn destroys the folder's guests when the test ends.
func hostIn(t *testing.T, dir string) *host {
	_, err := store.Create(dir)
	must(t, err)
	h := &host{t: t}
	h.open(Config{Dir: dir, Network: hosttest.New(t).Network, Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
	t.Cleanup(func() {
		for _, s := range h.List() {
			must(t, h.Destroy(context.Background(), s.ID))
		}
		h.Close()
		must(t, store.Unseal(dir))
	})
	return h
}

func (h *host) open(cfg Config) {
	d, err := Open(cfg)
	must(h.t, err)
	h.Driver = d
}

// restartAround calls during, unless it is nil, while there is no driver.
func (h *host) restartAround(during func()) {
	h.Close()
	if during != nil {
		during()
	}
	h.open(h.cfg)
}

func (h *host) pid(v id.VM) int { return h.find(v).record.Load().PID }

func eventually(t *testing.T, done func() (bool, any)) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if ok, seen := done(); ok {
			return
		} else if time.Since(start) > patience {
			t.Fatalf("gave up waiting, having seen: %v", seen)
		}
	}
}

func (h *host) awaitConsole(v id.VM, want string) string {
	h.t.Helper()
	var text string
	eventually(h.t, func() (bool, any) {
		answer, err := h.Call(h.t.Context(), vm.Call{VM: v, Console: true})
		must(h.t, err)
		text = string(answer.Console)
		return strings.Contains(text, want), text
	})
	return text
}

func (h *host) awaitStatus(want vm.Status) {
	h.t.Helper()
	eventually(h.t, func() (bool, any) {
		return slices.ContainsFunc(h.List(), func(s vm.Status) bool { s.Size, s.Instance = vm.Size{}, vm.Instance{}; return s == want }), h.List()
	})
}

func specOf(v id.VM, image vm.Image, userData string) vm.Spec {
	return vm.Spec{ID: v, Tenant: 1, Serial: uint64(v), Disk: id.Disk(v), Addr: 0x0a400400 + policy.Addr(v), Boot: 1, CPUs: 1, MemoryMB: 192, Image: &image, UserData: userData}
}

func TestConformance(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	vmtest.Run(t, vmtest.Harness{
		Driver: h, Template: specOf(0, image, ""),
		Crash:  func(v id.VM) { must(t, syscall.Kill(h.pid(v), syscall.SIGKILL)) },
		Reopen: func() driver.Driver { h.restartAround(nil); return h },
	})
}

func TestAGuestsLife(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x11, image, `echo "user data runs"`)
	spec.Name, spec.SSHKeys = "web-1", []string{`ssh-ed25519 AAAA "me": x`}
	started := time.Now()
	must(t, h.Start(t.Context(), spec))
	t.Logf("started in %v", time.Since(started))
	text := h.awaitConsole(spec.ID, "user data runs")
	t.Logf("booted in %v", time.Since(started))
	for _, want := range []string{
		"address " + spec.Addr.String() + "/32 mtu 1450 dns [169.254.1.1]", "boot 1 is up",
		`{"instance-id":"vm-0000000011","local-hostname":"web-1","public-keys":["ssh-ed25519 AAAA \"me\": x"]}`,
	} {
		if !strings.Contains(text, want) {
			t.Errorf("the console lacks %q:\n%s", want, text)
		}
	}

	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", h.pid(spec.ID)))
	must(t, err)
	for _, want := range []string{fmt.Sprintf(`Uid:(\s+%d){4}`, firstUID+0x11), `CapPrm:\s+0+\n`, `NoNewPrivs:\s+1`, `Seccomp:\s+2`} {
		if !regexp.MustCompile(want).Match(status) {
			t.Errorf("QEMU's status lacks %s:\n%s", want, status)
		}
	}

	// The disk survives a clean stop, and a new agent.
	must(t, h.Stop(t.Context(), spec.ID))
	h.awaitConsole(spec.ID, "guest: shutting down")
	h.restartAround(nil)
	spec.Boot++
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "boot 2 is up")

	// It does not survive a delete, and the image has not been written to.
	must(t, h.Destroy(t.Context(), spec.ID))
	if left, _ := os.ReadDir(store.GuestsDir(h.cfg.Dir)); len(left) != 0 {
		t.Errorf("left behind: %v", left)
	}
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "boot 1 is up")
}

func TestAGuestThatEndsShowsWhy(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	for i, c := range []struct {
		script, reason string
		signs          vm.Signs
	}{
		{"echo c >/proc/sysrq-trigger", "the guest's kernel panicked", 0},
		{"poweroff -f", "the guest powered itself off", vm.PoweredOff},
	} {
		spec := specOf(0x21+id.VM(i), image, "sleep 1; "+c.script)
		must(t, h.Start(t.Context(), spec))
		h.awaitConsole(spec.ID, "is up")
		// It ends while no agent is there to see it.
		g := h.find(spec.ID)
		h.restartAround(func() {
			eventually(t, func() (bool, any) {
				status, err := g.monitor(t.Context(), patience, "query-status")
				return status != "running", err
			})
		})
		h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Crashed, Reason: c.reason, Signs: c.signs})
	}
}

func TestAfterAHostRebootAGuestIsStoppedNotCrashed(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x41, image, "")
	must(t, h.Start(t.Context(), spec))
	g := h.find(spec.ID)
	h.restartAround(func() {
		must(t, g.cutPower(t.Context()))
		must(t, g.update(func(r *record) { r.HostBoot = "earlier" }))
	})
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Stopped})
}

func TestAStartThatFailsSaysWhy(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	dir := t.TempDir()
	secret, overlay := filepath.Join(dir, "secret"), filepath.Join(dir, "overlay")
	must(t, os.WriteFile(secret, make([]byte, 4096), 0o600))
	must(t, exec.Command(diskTool, "create", "-f", "qcow2", "-F", "raw", "-b", secret, overlay).Run())
	content, err := os.ReadFile(overlay)
	must(t, err)
	backed := serve(t, content)
	vast := specOf(0x52, image, "")
	vast.CPUs = 9999

	for want, spec := range map[string]vm.Spec{"names another as its backing file": specOf(0x51, backed, ""), "CPUs": vast} {
		if err := h.Start(t.Context(), spec); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	// What a failed start leaves is listed, so that the agent removes it with the VM.
	if list := h.List(); len(list) != 1 || list[0].Phase != vm.Failed {
		t.Errorf("the driver lists %+v", list)
	}
}

func TestAGuestThatHasLostItsFolderIsEnded(t *testing.T) {
	image, h, neighbour := needGuest(t), newHost(t), newHost(t)
	spec := specOf(0x71, image, "")
	must(t, neighbour.Start(t.Context(), spec)) // another host on this machine, whose tap has the same name
	must(t, h.Start(t.Context(), spec))
	pid := h.pid(spec.ID)
	h.restartAround(func() { must(t, os.RemoveAll(store.GuestsDir(h.store.Dir()))) })
	must(t, h.Stop(t.Context(), spec.ID))
	eventually(t, func() (bool, any) { return syscall.Kill(pid, 0) != nil, "its QEMU" })
	if ports, err := h.cfg.Network.Ports(); err != nil || len(ports) > 0 || !neighbour.find(spec.ID).alive() {
		t.Errorf("its host has the ports %v (%v), and the other lists %+v", ports, err, neighbour.List())
	}
}

func TestAGuestWhoseFolderIsHiddenRunsOn(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x73, image, "")
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "boot 1 is up")
	pid := h.pid(spec.ID)
	must(t, syscall.Mount("tmpfs", h.cfg.Dir, "tmpfs", 0, ""))
	for range 2 {
		g := h.find(spec.ID)
		must(t, g.step(t.Context(), func() error { return g.check(t.Context()) }))
		if !g.running() || h.pid(spec.ID) != pid {
			t.Errorf("it is %+v", h.List())
		}
		h.restartAround(nil)
	}
	must(t, h.Stop(t.Context(), spec.ID))
	must(t, syscall.Unmount(h.cfg.Dir, 0))
	h.awaitConsole(spec.ID, "guest: shutting down")
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "boot 2 is up")
}

func TestAGuestWhoseFolderWasCopiedOverWithNoAgentIsEnded(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec, saved := specOf(0x77, image, ""), t.TempDir()
	must(t, h.Start(t.Context(), spec))
	g := h.find(spec.ID)
	must(t, g.step(t.Context(), func() error { return g.end(t.Context(), vm.Stopped, "") }))
	dir := filepath.Join(store.GuestsDir(disktest.Writable(t, h.cfg.Dir)), spec.ID.String())
	must(t, exec.CommandContext(t.Context(), "cp", "-a", dir+"/.", saved).Run())
	spec.Boot++
	must(t, h.Start(t.Context(), spec))
	h.restartAround(func() { must(t, exec.CommandContext(t.Context(), "cp", "-a", saved+"/.", dir).Run()) })
	must(t, h.Stop(t.Context(), spec.ID))
	if h.find(spec.ID).alive() {
		t.Error("its QEMU runs on")
	}
}

func TestAGuestsTapIsDownedAndThenDeleted(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x74, image, "")
	must(t, h.Start(t.Context(), spec))
	atTap := func(do func(netlink.Link) error) {
		must(t, h.cfg.Network.AtPort(spec.ID, func(name string) error {
			return do(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: name}})
		}))
	}
	atTap(netlink.LinkSetDown)
	atTap(netlink.LinkSetUp) // as the filter's repair does
	h.awaitConsole(spec.ID, "address "+spec.Addr.String())
	h.awaitConsole(spec.ID, "is up")
	atTap(netlink.LinkDel)
	h.awaitConsole(spec.ID, "guest: shutting down")
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Crashed, Reason: vm.Unplugged.String()})
}

func TestAStalledGuestHoldsUpNoAgent(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x72, image, "")
	must(t, h.Start(t.Context(), spec))
	pid := h.pid(spec.ID)
	must(t, syscall.Kill(pid, syscall.SIGSTOP))
	start := time.Now()
	h.restartAround(nil)
	h.restartAround(nil)
	if took := time.Since(start); took >= monitorTimeout || h.List()[0].Phase != vm.Running {
		t.Errorf("two restarts took %v, and left %+v", took, h.List())
	}
	must(t, syscall.Kill(pid, syscall.SIGCONT))
}

func TestAFullDiskStopsNoAgent(t *testing.T) {
	image, dir := needGuest(t), smallVolume(t)
	h, spec := hostIn(t, dir), specOf(0x73, image, "")
	must(t, h.Start(t.Context(), spec))
	g := h.find(spec.ID)
	h.restartAround(func() {
		must(t, g.cutPower(t.Context()))
		if os.WriteFile(filepath.Join(h.store.Dir(), "filler"), make([]byte, 128<<20), 0o600) == nil {
			t.Fatal("the disk is not full")
		}
	})
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Crashed, Reason: reasonDied})
	must(t, h.Stop(t.Context(), spec.ID))
}

func TestAStartThatIsCutShortLeavesNoOldCrash(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x74, image, "")
	must(t, h.Start(t.Context(), spec))
	must(t, syscall.Kill(h.pid(spec.ID), syscall.SIGKILL))
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Crashed, Reason: reasonDied})
	// The agent ends once QEMU is launched, and does nothing more.
	ended, end := context.WithCancel(t.Context())
	end()
	spec.Boot++
	if h.find(spec.ID).boot(ended, spec) == nil {
		t.Fatal("the guest was started")
	}
	h.restartAround(nil)
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 2, Phase: vm.Failed, Reason: reasonInterrupted})
	must(t, h.Start(t.Context(), spec))
}

// brokenUnplug is a filter that awaits a repair.
type brokenUnplug struct {
	driver.Network
	broken atomic.Bool
}

func (n *brokenUnplug) Unplug(v id.VM) error {
	if n.broken.Load() {
		return errors.New("a device is gone")
	}
	return n.Network.Unplug(v)
}

func TestADeadGuestIsCrashedThoughItCannotBeUnplugged(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	network := &brokenUnplug{Network: h.cfg.Network}
	h.restartAround(func() { h.cfg.Network = network })
	spec := specOf(0x75, image, "")
	must(t, h.Start(t.Context(), spec))
	network.broken.Store(true)
	defer network.broken.Store(false)
	must(t, syscall.Kill(h.pid(spec.ID), syscall.SIGKILL))
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Crashed, Reason: reasonDied})
	network.broken.Store(false)
	spec.Boot++
	must(t, h.Start(t.Context(), spec))
}
