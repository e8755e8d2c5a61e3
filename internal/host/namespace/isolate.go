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

// Isolate runs this program again, with the same arguments, in a network namespace of its own whose loopback
// device is down, and with Pins of its own. It returns the program's exit status, and the caller must then end.
// The program inherits files, from descriptor 3 on. An error means that it never started.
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
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGHUP)
	defer signal.Stop(signals)

	// Pdeathsig follows the thread that starts the child, and so do the mounts.
	runtime.LockOSThread()
	if err = ownPins(); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return 0, fmt.Errorf("this machine does not allow new namespaces (try as root): %w", err)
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
