package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/node"
)

// stopGrace is how long Stop lets a process shut down before killing it.
const stopGrace = 10 * time.Second

// A Process is a controller or an agent, which can be started any number of times on one folder.
// It never outlives the program that started it.
type Process struct {
	Name string
	Dir  string
	// Binary, Args and Env (added to this program's own) are read at each Start.
	Binary string
	Args   []string
	Env    []string
	// Net, if set, is the network namespace to run in.
	Net *namespace.Net

	mu  sync.Mutex
	run *run // the latest, or nil
}

type run struct {
	process *os.Process
	exited  chan struct{}
	err     error       // set before exited is closed
	killed  atomic.Bool // on purpose, so that its end is no failure
}

// NewController describes the controller of an existing folder.
func NewController(binary, dir string) *Process { return newProcess(binary, dir, "controller") }

// NewAgent describes the agent of an enrolled host's folder, with the filter and VMs that need no root.
func NewAgent(binary, dir string) *Process {
	return newProcess(binary, dir, "agent", "--filter", "userspace")
}

func newProcess(binary, dir string, args ...string) *Process {
	return &Process{Name: filepath.Base(dir), Dir: dir, Binary: binary, Args: append(args, "--dir", dir)}
}

// DataDir is the subfolder that may be wiped or rolled back while the process is down.
func (p *Process) DataDir() string { return node.DataDir(p.Dir) }

// LogPath is the file that gathers the output of all its runs.
func (p *Process) LogPath() string { return filepath.Join(p.Dir, "log") }

// Start starts the process, and does not wait for it to serve.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run.alive() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	log, err := os.OpenFile(p.LogPath(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Binary, p.Args...)
	cmd.Env = append(os.Environ(), p.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	// Its own group keeps a Ctrl-C from it, so that its owner can stop things in order.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

	r, started := &run{exited: make(chan struct{})}, make(chan error)
	go func() {
		// Pdeathsig follows the parent thread, not the process, so the thread is kept for the child's life.
		runtime.LockOSThread()
		start := cmd.Start
		if p.Net != nil {
			start = func() error { return p.Net.Do(cmd.Start) }
		}
		err := start()
		started <- err
		if err == nil {
			r.err = cmd.Wait()
			close(r.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	r.process, p.run = cmd.Process, r
	return nil
}

func (r *run) alive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

func (p *Process) latest() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run
}

// PID is zero while the process is not running.
func (p *Process) PID() int {
	if r := p.latest(); r.alive() {
		return r.process.Pid
	}
	return 0
}

// Signal sends a signal, such as SIGSTOP or SIGCONT, to the process alone.
func (p *Process) Signal(sig os.Signal) error {
	r := p.latest()
	if r == nil {
		return os.ErrProcessDone
	}
	return r.process.Signal(sig)
}

// Freeze stops the process until SIGCONT, and waits for that: on a busy machine its threads run on for milliseconds.
func (p *Process) Freeze() error {
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return unix.Waitid(unix.P_PID, p.PID(), new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}

// Kill ends the process at once, if it is running, and waits for that.
func (p *Process) Kill() {
	if r := p.latest(); r.alive() {
		r.killed.Store(true)
		_ = r.process.Kill() // fails only if it has just ended
		<-r.exited
	}
}

// Stop asks the process to shut down, and reports whether it did so cleanly. Either way it has ended
// when Stop returns.
func (p *Process) Stop() error {
	r := p.latest()
	if !r.alive() {
		return nil
	}
	// These fail only if it has just ended. A frozen process must be woken to hear the request.
	_ = r.process.Signal(syscall.SIGTERM)
	_ = r.process.Signal(syscall.SIGCONT)
	select {
	case <-r.exited:
		if status, ok := errors.AsType[*exec.ExitError](r.err); ok && status.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM {
			r.killed.Store(true) // so early in its life that it had no handler yet
		}
		return p.Err()
	case <-time.After(stopGrace):
		p.Kill()
		return fmt.Errorf("%s did not stop within %v, and was killed", p.Name, stopGrace)
	}
}

// Err says why the latest run ended badly, with the last line that it logged. It is nil while the
// process runs, after a clean exit, and after Kill.
func (p *Process) Err() error {
	r := p.latest()
	if r == nil || r.alive() || r.err == nil || r.killed.Load() {
		return nil
	}
	log, _ := os.ReadFile(p.LogPath()) // without it the message is only shorter
	text := strings.TrimSpace(string(log))
	return fmt.Errorf("%s ended (%w): %s; see %s", p.Name, r.err, text[strings.LastIndexByte(text, '\n')+1:], p.LogPath())
}
