package qemu

import (
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Guests outlive the agent, and so must whatever bounds their files. Each QEMU therefore has a trimmer: this program again, which
// only trims that QEMU's logs and any scratch file, and ends with it. It reads nothing that a guest has written, and no output passes through it.

const (
	trimmerName = "palisade-trim"
	// trimEvery is several times shorter than a guest needs to print vm.MaxConsole bytes, so a log stays under four times that.
	trimEvery = 50 * time.Millisecond
)

// Any program that has this package can be the trimmer. The logs are its standard output and error, as they are QEMU's.
// Its standard input is a pipe whose other end only QEMU holds, and its next descriptor is the guest's folder.
func init() {
	if os.Args[0] != trimmerName {
		return
	}
	_ = os.WriteFile("/proc/self/comm", []byte(trimmerName), 0) // It would be listed as "exe".
	for hungUp := 0; hungUp <= 0; {
		hungUp, _ = unix.Poll([]unix.PollFd{{Fd: int32(unix.Stdin)}}, int(trimEvery.Milliseconds()))
		_, _ = trim(os.Stdout), trim(os.Stderr) // The agent trims too, and reports a failure.
		trimScratch("/proc/self/fd/3/" + scratchFile)
	}
	syscall.Exit(0)
}

// startTrimmer returns the file that QEMU must inherit. The trimmer ends once no process has that open.
func startTrimmer(console, errorLog, folder *os.File) (*os.File, error) {
	watched, held, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer watched.Close()
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{trimmerName}, Dir: "/", Env: []string{"GOMAXPROCS=1"},
		Stdin: watched, Stdout: console, Stderr: errorLog, ExtraFiles: []*os.File{folder},
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Cloneflags: unix.CLONE_NEWNET},
	}
	if err := cmd.Start(); err != nil {
		held.Close()
		return nil, err
	}
	go func() { _ = cmd.Wait() }() // This only reaps it.
	return held, nil
}
