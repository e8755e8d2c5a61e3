package netns

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/hosttest"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/host/vm/vmtest"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

const guestArg = "be-a-vm"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == guestArg {
		ctx, stop := signal.NotifyContext(context.Background(), unix.SIGTERM)
		err := Main(ctx)
		stop()
		if err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
		return
	}
	namespacetest.Main(m)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string) *Driver { return openBehind(t, dir, hosttest.New(t).Network) }

func openBehind(t *testing.T, dir string, n driver.Network) *Driver {
	self, err := os.Executable()
	must(t, err)
	d, err := Open(Config{Dir: dir, Command: []string{self, guestArg}, Network: n})
	must(t, err)
	return d
}

func TestConformance(t *testing.T) {
	d := open(t, t.TempDir())
	vmtest.Run(t, vmtest.Harness{
		Driver: d,
		Crash: func(v id.VM) {
			pid, err := PID(d.Dir, v)
			must(t, err)
			must(t, unix.Kill(pid, unix.SIGKILL))
		},
		Reopen: func() driver.Driver {
			must(t, d.Close())
			d = openBehind(t, d.Dir, d.Network)
			return d
		},
	})
}

func TestStartSaysWhyItFailed(t *testing.T) {
	d := open(t, t.TempDir())
	d.Command = []string{"/bin/sh", "-c", "read order; echo out of order; exit 3"}
	if err := d.Start(t.Context(), vm.Spec{ID: 1, Addr: 0x0a000001}); err == nil || !strings.Contains(err.Error(), "out of order") {
		t.Errorf("got %v", err)
	}
	if list := d.List(); len(list) != 0 {
		t.Errorf("the driver lists %v", list)
	}
}

func TestProgramsEndWithTheirVM(t *testing.T) {
	namespacetest.Needs(t, "nsenter")
	d := open(t, t.TempDir())
	must(t, d.Start(t.Context(), vm.Spec{ID: 2, Addr: 0x0a000002, Name: "web"}))
	pid, err := PID(d.Dir, 2)
	must(t, err)
	line := Enter(pid, "sh", "-c", "uname -n; exec sleep 600")
	program := exec.Command(line[0], line[1:]...)
	out, err := program.StdoutPipe()
	must(t, err)
	must(t, program.Start())
	var name string
	if _, err := fmt.Fscanln(out, &name); err != nil || name != "web" {
		t.Errorf("the VM is called %q: %v", name, err)
	}
	must(t, d.Destroy(t.Context(), 2))
	if program.Wait() == nil {
		t.Error("the program ended by itself")
	}
}

func TestVMsDoNotHoldUpAShutdown(t *testing.T) {
	d := open(t, t.TempDir())
	must(t, d.Start(t.Context(), vm.Spec{ID: 4, Addr: 0x0a000004}))
	pid, err := PID(d.Dir, 4)
	must(t, err)
	must(t, unix.Kill(pid, unix.SIGTERM))
	for start := time.Now(); err == nil; time.Sleep(50 * time.Millisecond) {
		_, err = PID(d.Dir, 4)
		if time.Since(start) > 30*time.Second {
			t.Fatal("the VM runs on")
		}
	}
	must(t, d.Destroy(t.Context(), 4))
}

func TestVMsDoNotInheritTheAgentsOOMScore(t *testing.T) {
	// Lowering it, as the agent's unit does, takes a privilege. Raising it shows the same.
	const own = "/proc/self/oom_score_adj"
	before, err := os.ReadFile(own)
	must(t, err)
	if os.WriteFile(own, []byte("0"), 0) != nil {
		t.Skip("this process may not have a score of 0")
	}
	must(t, os.WriteFile(own, []byte("1"), 0))
	defer func() { must(t, os.WriteFile(own, before, 0)) }()
	d := open(t, t.TempDir())
	must(t, d.Start(t.Context(), vm.Spec{ID: 5, Addr: 0x0a000005}))
	pid, err := PID(d.Dir, 5)
	must(t, err)
	if score, err := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid)); string(score) != "0\n" {
		t.Errorf("the VM's score is %q: %v", score, err)
	}
	must(t, d.Destroy(t.Context(), 5))
}

func TestVMsEndWithTheirHost(t *testing.T) {
	var d *Driver
	dir, host := t.TempDir(), hosttest.New(t)
	must(t, host.Do(func() error { d = openBehind(t, dir, host.Network); return nil }))
	must(t, d.Start(t.Context(), vm.Spec{ID: 3, Addr: 0x0a000003}))
	must(t, host.CutPower())
	var err error
	for start := time.Now(); err == nil; time.Sleep(50 * time.Millisecond) {
		_, err = PID(dir, 3)
		if time.Since(start) > time.Minute {
			t.Fatal("the VM runs on")
		}
	}
	// After a reboot it is to be started again, so it must not be listed as crashed.
	if list := open(t, dir).List(); len(list) != 0 {
		t.Errorf("the next life lists %v", list)
	}
}

func TestAVMIsStoppedOnlyOnceItHasEnded(t *testing.T) {
	for name, fault := range map[string]func(d *Driver){
		"its agent ended while stopping it": func(d *Driver) {
			s, _ := d.find(6)
			s.Stopped = true
			must(t, settings.Write(d.path(6, savedFile), s))
		},
		"its folder is lost": func(d *Driver) { must(t, os.RemoveAll(d.Dir)) },
	} {
		d := open(t, t.TempDir())
		must(t, d.Start(t.Context(), vm.Spec{ID: 6, Addr: 0x0a000006}))
		pid, err := PID(d.Dir, 6)
		must(t, err)
		fault(d)
		d = openBehind(t, d.Dir, d.Network)
		if list := d.List(); len(list) != 1 || list[0].Phase != vm.Failed {
			t.Errorf("%s, and the driver lists %+v", name, list)
		}
		must(t, d.Stop(t.Context(), 6))
		if ports, err := d.Network.Ports(); err != nil || len(ports) > 0 || d.List()[0].Phase != vm.Stopped {
			t.Errorf("%s, and a stop leaves %+v and the ports %v (%v)", name, d.List(), ports, err)
		}
		for start := time.Now(); unix.Kill(pid, 0) == nil; time.Sleep(50 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatalf("%s, and the VM runs on", name)
			}
		}
	}
}
