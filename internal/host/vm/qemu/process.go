package qemu

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/host/vm/serial"
)

const killTimeout = 10 * time.Second

// launch starts QEMU as the guest's own user, with no network but its tap, in a session that outlives the agent.
// provide gives its tapFD, monitorFD and aliveFD.
func (g *guest) launch(spec vm.Spec, disk *store.Disk, m model, provide func(fd int) (*os.File, error)) (pid int, err error) {
	base, err := formatOfBase(disk)
	if err != nil {
		return 0, err
	}
	var opened []*os.File
	keep := func(f *os.File, openErr error) *os.File {
		opened, err = append(opened, f), errors.Join(err, openErr)
		return f
	}
	defer func() {
		for _, f := range opened {
			f.Close()
		}
	}()
	const logFlags = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	direct := map[int]bool{}
	keepLayer := func(fd int, path string) *os.File {
		file, isDirect, err := store.OpenLayer(path)
		direct[fd] = isDirect
		return keep(file, err)
	}
	cmd := exec.Command(cmp.Or(g.driver.cfg.emulator, emulator))
	cmd.Dir, cmd.Env = "/", []string{editionVariable + edition}
	console := keep(os.OpenFile(g.path(consoleFile), logFlags, 0o600))
	errorLog := keep(os.OpenFile(g.path(errorsFile), logFlags|os.O_TRUNC, 0o600))
	cmd.Stdin, cmd.Stdout, cmd.Stderr = keep(serial.MakeInput(g.dir)), console, errorLog
	cmd.ExtraFiles = []*os.File{
		diskFD - 3:    keepLayer(diskFD, disk.Path(m.layer)),
		seedFD - 3:    keep(os.Open(g.path(seedFile))),
		tapFD - 3:     keep(provide(tapFD)),
		monitorFD - 3: keep(provide(monitorFD)),
		aliveFD - 3:   keep(provide(aliveFD)),
		memoryFD - 3:  nil,
	}
	if m.memoryInFile {
		cmd.Env, cmd.ExtraFiles[memoryFD-3] = []string{editionVariable + interimEdition}, keep(g.createMemoryFile(m.memoryKiB(spec)<<10))
	}
	if spec.Rescue != nil {
		cmd.ExtraFiles = append(cmd.ExtraFiles, keep(os.Open(disk.RescuePath(store.BaseFile))), keepLayer(rescueFD, disk.RescuePath(store.LayerFile)))
	}
	if base != noBase {
		cmd.ExtraFiles[baseFD-3] = keep(os.Open(disk.Path(store.BaseFile)))
	}
	if err != nil {
		return 0, err
	}
	cmd.Args = append(cmd.Args, arguments(spec, base, m, direct)...)
	uid := g.record.Load().UID
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Setsid:     true,
		Cloneflags: unix.CLONE_NEWNET | unix.CLONE_NEWIPC,
		Credential: &syscall.Credential{Uid: uid, Gid: uid, Groups: m.accel.groups},
	}
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	go func() { _ = cmd.Wait() }() // only reaps: check finds out what happened
	driver.Unshield(cmd.Process.Pid)
	return cmd.Process.Pid, nil
}

func openFolder(path string) (*os.File, error) {
	return os.OpenFile(path, unix.O_PATH|unix.O_DIRECTORY, 0)
}

// afresh provides for a guest that has no QEMU.
func (g *guest) afresh(spec vm.Spec) func(fd int) (*os.File, error) {
	return func(fd int) (*os.File, error) {
		switch fd {
		case tapFD:
			return createTap(g.driver.cfg.Network, spec)
		case monitorFD:
			return g.listen(monitorFile)
		}
		return lockFile(g.path(aliveFile), os.O_CREATE, errors.New("another QEMU has the guest's disk"))
	}
}

// lockFile fails with taken if another has the lock.
func lockFile(path string, flags int, taken error) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		f.Close()
		return nil, fmt.Errorf("%w: %w", taken, err)
	}
	return f, nil
}

// unlock is explicit, or a child forked meanwhile would share the lock until it execs.
func unlock(f *os.File) {
	_ = unix.Flock(int(f.Fd()), unix.LOCK_UN) // Closing it does the same a moment later.
	f.Close()
}

// alive reports whether QEMU holds its lock. A process id alone may have been reused.
func (g *guest) alive() bool {
	f, err := os.Open(g.path(aliveFile))
	if err != nil {
		return !errors.Is(err, os.ErrNotExist)
	}
	defer f.Close()
	// The unlock is explicit, or a child forked meanwhile would share the lock until it execs.
	return unix.Flock(int(f.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil || unix.Flock(int(f.Fd()), unix.LOCK_UN) != nil
}

// kill returns once the guest has no QEMU. It first asks QEMU to quit, which flushes the disk.
func (g *guest) kill(ctx context.Context) error {
	for start, asked, deaf := time.Now(), false, false; g.alive(); time.Sleep(10 * time.Millisecond) {
		switch waited := time.Since(start); {
		case ctx.Err() != nil:
			return ctx.Err()
		case !asked:
			_, err := g.monitor(ctx, monitorTimeout, "quit")
			asked, deaf = true, errors.Is(err, syscall.ECONNREFUSED)
		case waited > 2*killTimeout:
			return errors.New("QEMU does not end")
		case deaf || waited > killTimeout:
			if qemu := g.lockHolder(); qemu != nil {
				qemu.signal(unix.SIGKILL)
				qemu.close()
			}
		}
	}
	return nil
}

// lockHolder tries the saved process id first, only to spare a search.
func (g *guest) lockHolder() *holder {
	if qemu := holderAt(g.record.Load().PID, g.holdsLock); qemu != nil {
		return qemu
	}
	return findHolder(aliveFD, g.holdsLock)
}

func (g *guest) holdsLock(h *holder) bool { return sameFile(h.fdPath(aliveFD), g.path(aliveFile)) }

// lastError is the last line of QEMU's own output, or else err.
func (g *guest) lastError(err error) string {
	text, _ := readTail(g.path(errorsFile), 1024)
	text = bytes.TrimSpace(text)
	if len(text) == 0 {
		return err.Error()
	}
	return string(text[bytes.LastIndexByte(text, '\n')+1:])
}

func sameFile(a, b string) bool {
	x, errX := os.Stat(a)
	y, errY := os.Stat(b)
	return errX == nil && errY == nil && os.SameFile(x, y)
}
