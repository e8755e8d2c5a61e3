package namespace

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
)

// isolatedBy holds, in a program that Isolate started, the id of the process that started it.
const isolatedBy = "PALISADE_ISOLATED_BY"

// Isolated reports whether this process is the one that Isolate started.
func Isolated() bool { return os.Getenv(isolatedBy) == strconv.Itoa(os.Getppid()) }

// Isolate runs this program again, with the same arguments, in a network namespace of its own whose
// loopback device is down, and returns its exit status. Without root it also gets a user namespace,
// in which it is root. It inherits files, from descriptor 3 on. An error means that it never started.
func Isolate(files ...*os.File) (status int, err error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	cmd := exec.Command(self, os.Args[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stdin, os.Stdout, os.Stderr, files
	cmd.Env = append(os.Environ(), isolatedBy+"="+strconv.Itoa(os.Getpid()))
	// In a group of its own it hears a Ctrl-C once, from here.
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL, Setsid: true}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGHUP)
	defer signal.Stop(signals)

	// Pdeathsig follows the thread that started the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return 0, fmt.Errorf("this machine does not allow a new network namespace (try as root): %w", err)
	}
	ended := make(chan struct{})
	go func() {
		for {
			select {
			case s := <-signals:
				_ = cmd.Process.Signal(s) // fails only once it has ended
			case <-ended:
				return
			}
		}
	}()
	_ = cmd.Wait() // The status tells it all.
	close(ended)
	if ws, ok := cmd.ProcessState.Sys().(syscall.WaitStatus); ok && ws.Signaled() {
		return 128 + int(ws.Signal()), nil
	}
	return cmd.ProcessState.ExitCode(), nil
}
