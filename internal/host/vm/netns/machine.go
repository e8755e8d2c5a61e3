package netns

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// PID returns the first process of a running VM, given its driver's folder. That process
// holds a lock, so the answer is never a process that merely has its number now.
func PID(dir string, v id.VM) (int, error) {
	f, err := os.Open(filepath.Join(dir, v.String(), lockFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, vm.ErrNotRunning
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock); err != nil {
		return 0, err
	}
	if lock.Type == unix.F_UNLCK || lock.Pid <= 0 {
		return 0, vm.ErrNotRunning
	}
	return int(lock.Pid), nil
}

// Enter returns the command line that runs a program in the VM whose first process is pid.
func Enter(pid int, program ...string) []string {
	line := []string{"nsenter", "--target", strconv.Itoa(pid), "--net", "--pid", "--uts"}
	own, _ := os.Readlink("/proc/self/ns/user")
	if theirs, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/user", pid)); theirs != own {
		line = append(line, "--user", "--preserve-credentials")
	}
	return append(append(line, "--"), program...)
}

// boot starts the first process, gives it its port, and waits until it is ready.
func (d *Driver) boot(ctx context.Context, spec vm.Spec) error {
	console, err := os.OpenFile(d.path(spec.ID, consoleFile), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer console.Close()
	// These are pipes because a socket made here would keep the host's namespace from ending.
	ready, theirs, err := os.Pipe()
	if err != nil {
		return err
	}
	defer ready.Close()
	defer theirs.Close()
	defer context.AfterFunc(ctx, func() { ready.Close() })()

	cmd := exec.Command(d.Command[0], d.Command[1:]...)
	cmd.Dir, cmd.Env = d.path(spec.ID, ""), []string{"GOMAXPROCS=1"}
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = console, console, []*os.File{theirs}
	orders, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	defer orders.Close()
	// With its own process ids, all that runs in the VM ends with the first process.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Cloneflags: unix.CLONE_NEWNET | unix.CLONE_NEWPID | unix.CLONE_NEWUTS, Unshareflags: unix.CLONE_NEWNS}
	err = cmd.Start()
	theirs.Close()
	if err != nil {
		return err
	}
	driver.Unshield(cmd.Process.Pid)
	err = d.plug(spec, cmd.Process.Pid, func() error {
		if err := json.NewEncoder(orders).Encode(bootOrder{Name: spec.Name, ID: spec.ID, Addr: spec.Addr}); err != nil {
			return err
		}
		_, err := io.ReadFull(ready, make([]byte, 1))
		return err
	})
	if err != nil {
		_ = cmd.Process.Kill() // fails only if it has ended
		_ = cmd.Wait()
		said, _ := os.ReadFile(console.Name())
		return fmt.Errorf("the VM did not come up: %w: %q", err, said)
	}
	go cmd.Wait() //nolint:errcheck // List reports the end. After the agent's own, init collects it.
	return nil
}

func (d *Driver) plug(spec vm.Spec, pid int, boot func() error) error {
	guest, err := namespace.Of(pid)
	if err != nil {
		return err
	}
	defer guest.Close()
	return driver.PlugVeth(d.Network, spec, guest, device, boot)
}

// end kills a VM, if it runs, and removes its port.
func (d *Driver) end(ctx context.Context, v id.VM) error {
	for {
		pid, err := PID(d.Dir, v)
		if errors.Is(err, vm.ErrNotRunning) {
			return d.Network.Unplug(v)
		} else if err != nil {
			return err
		}
		_ = unix.Kill(pid, unix.SIGKILL) // fails only if it has just ended
		if err := pause.For(ctx, 2*time.Millisecond); err != nil {
			return err
		}
	}
}

func callGuest(ctx context.Context, pid int, call vm.Call) (vm.Answer, error) {
	guest, err := namespace.Of(pid)
	if err != nil {
		return vm.Answer{}, err
	}
	defer guest.Close()
	var conn net.Conn
	if err := guest.Do(func() (err error) {
		conn, err = net.Dial("unix", controlSocket)
		return err
	}); err != nil {
		return vm.Answer{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var r reply
	if err = json.NewEncoder(conn).Encode(call); err == nil {
		err = json.NewDecoder(io.LimitReader(conn, 1<<16)).Decode(&r)
	}
	if err == nil && r.Error != "" {
		err = errors.New(r.Error)
	}
	return r.Answer, err
}
