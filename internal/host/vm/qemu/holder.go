package qemu

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// holder is a QEMU that was found by a file that it inherited. No saved process id is trusted, since the record may be a copy from another boot.
type holder struct{ pid, pidfd int }

// findHolder returns another process that has the descriptor and passes the test, or nil. The caller closes it.
func findHolder(fd int, test func(*holder) bool) *holder {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/[0-9]*/fd/%d", fd))
	for _, path := range paths {
		pid, _ := strconv.Atoi(strings.Split(path, "/")[2])
		if h := holderAt(pid, test); h != nil {
			return h
		}
	}
	return nil
}

// holderAt takes the pidfd before the test, so that it names the process that passed.
func holderAt(pid int, test func(*holder) bool) *holder {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil { // it has ended
		return nil
	}
	h := &holder{pid, pidfd}
	if pid != os.Getpid() && test(h) {
		return h
	}
	h.close()
	return nil
}

func (h *holder) close() { _ = unix.Close(h.pidfd) }

// signal fails only if the process has ended.
func (h *holder) signal(s unix.Signal) { _ = unix.PidfdSendSignal(h.pidfd, s, nil, 0) }

func (h *holder) ended() bool { return h.endsWithin(0) }

func (h *holder) endsWithin(limit time.Duration) bool {
	for {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(h.pidfd), Events: unix.POLLIN}}, int(limit.Milliseconds()))
		if !errors.Is(err, unix.EINTR) {
			return n > 0
		}
	}
}

func (h *holder) fdDir() string { return fmt.Sprintf("/proc/%d/fd", h.pid) }

func (h *holder) fdPath(fd int) string { return filepath.Join(h.fdDir(), strconv.Itoa(fd)) }

// edition is empty if the process has none.
func (h *holder) edition() string {
	variables, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", h.pid)) // It has ended.
	for variable := range strings.SplitSeq(string(variables), "\x00") {
		if value, ok := strings.CutPrefix(variable, editionVariable); ok {
			return value
		}
	}
	return ""
}

// borrow returns a descriptor that shares its open file with one of the process's.
func (h *holder) borrow(fd int) (*os.File, error) {
	borrowed, err := unix.PidfdGetfd(h.pidfd, fd, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(borrowed), h.fdPath(fd)), nil
}

// monitorSocket is the kernel's name for the socket, which no other has while the host is up.
func (h *holder) monitorSocket() string {
	name, _ := os.Readlink(h.fdPath(monitorFD)) // It has ended.
	return name
}

func findMonitor(socket string) *holder {
	return findHolder(monitorFD, func(h *holder) bool { return socket != "" && h.monitorSocket() == socket })
}
