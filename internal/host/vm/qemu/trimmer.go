package qemu

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Guests outlive the agent, and so must whatever bounds their files. Each QEMU therefore has a trimmer: this program again, which
// trims that QEMU's logs and any scratch file, and ends with it. It reads none of a guest's data, and no output passes through it.

const (
	trimmerName = "palisade-trim"
	// trimEvery is several times shorter than a guest needs to print vm.MaxConsole bytes, so a log stays under four times that.
	trimEvery = 50 * time.Millisecond
)

// Any program that has this package can be the trimmer. The logs are its standard output and error, as they are QEMU's.
// Its standard input is QEMU's pidfd, and its next descriptor is the guest's folder.
func init() {
	if os.Args[0] != trimmerName {
		return
	}
	_ = os.WriteFile("/proc/self/comm", []byte(trimmerName), 0) // It would be listed as "exe".
	for ended := 0; ended <= 0; {
		ended, _ = unix.Poll([]unix.PollFd{{Fd: int32(unix.Stdin), Events: unix.POLLIN}}, int(trimEvery.Milliseconds()))
		_, _ = trim(os.Stdout), trim(os.Stderr) // The agent's trial reports a store that takes no writes.
		trimScratch("/proc/self/fd/3/" + scratchFile)
	}
	syscall.Exit(0)
}

// keepTrimmer starts a trimmer for a QEMU that has none. A trimmer shows that it lives by a lock on its standard error.
func (g *guest) keepTrimmer() error {
	errorLog, err := os.OpenFile(g.path(errorsFile), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer errorLog.Close()
	if err := unix.Flock(int(errorLog.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil
	} else if err != nil {
		return err
	}
	holder := g.lockHolder()
	if holder == nil {
		return nil
	}
	qemu := os.NewFile(uintptr(holder.pidfd), emulator)
	defer qemu.Close()
	console, err := os.OpenFile(g.path(consoleFile), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer console.Close()
	folder, err := openFolder(g.dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	return startTrimmer(qemu, console, errorLog, folder)
}

// endTrimmer returns once the guest has none.
func (g *guest) endTrimmer() error {
	trimmer := findHolder(unix.Stderr, func(h *holder) bool { return sameFile(h.fdPath(unix.Stderr), g.path(errorsFile)) && !g.holdsLock(h) })
	if trimmer == nil {
		return nil
	}
	defer trimmer.close()
	if trimmer.signal(unix.SIGKILL); !trimmer.endsWithin(killTimeout) {
		return errors.New("its trimmer does not end")
	}
	return nil
}

func startTrimmer(qemu, console, errorLog, folder *os.File) error {
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{trimmerName}, Dir: "/", Env: []string{"GOMAXPROCS=1"},
		Stdin: qemu, Stdout: console, Stderr: errorLog, ExtraFiles: []*os.File{folder},
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Cloneflags: unix.CLONE_NEWNET},
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() { _ = cmd.Wait() }() // This only reaps it.
	return nil
}
