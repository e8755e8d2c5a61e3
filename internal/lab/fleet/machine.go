package fleet

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Lateness adds up how long a machine has kept a process waiting, for a core or for its disk.
// It measures the machine with work of its own, so it owes nothing to how the product fares.
type Lateness struct {
	total, longest atomic.Int64
}

// WatchLateness times a short sleep over and over, until ctx ends.
func WatchLateness(ctx context.Context) *Lateness {
	const nap, usual = 10 * time.Millisecond, 13 * time.Millisecond
	l := &Lateness{}
	go func() {
		for ctx.Err() == nil {
			l.time(usual, func() { time.Sleep(nap) })
		}
	}()
	return l
}

// watchDisk also times a small write to a folder's disk.
func (l *Lateness) watchDisk(ctx context.Context, dir string) {
	const gap, usual = 50 * time.Millisecond, 10 * time.Millisecond
	file, err := os.CreateTemp(dir, "lateness-")
	if err != nil {
		return // Nor will the controller start.
	}
	defer file.Close()
	_ = os.Remove(file.Name()) // Only its time matters, so no error does.
	for ; ctx.Err() == nil; time.Sleep(gap) {
		l.time(usual, func() {
			_, _ = file.WriteAt([]byte{0}, 0)
			_ = file.Sync()
		})
	}
}

func (l *Lateness) time(usual time.Duration, work func()) {
	began := time.Now()
	work()
	late := int64(max(0, time.Since(began)-usual))
	l.total.Add(late)
	for was := l.longest.Load(); late > was && !l.longest.CompareAndSwap(was, late); {
		was = l.longest.Load()
	}
}

// Total is the lateness so far.
func (l *Lateness) Total() time.Duration { return time.Duration(l.total.Load()) }

// Longest is the longest single wait so far.
func (l *Lateness) Longest() time.Duration { return time.Duration(l.longest.Load()) }

// overflows counts the datagrams that the kernel has dropped at a socket, or is zero if it will not say.
func overflows(conn *net.UDPConn) int {
	var info [unix.SK_MEMINFO_VARS]uint32
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			size := uint32(unsafe.Sizeof(info))
			_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		})
	}
	return int(info[unix.SK_MEMINFO_DROPS])
}

// inMemory reports whether a folder is on a file system that has no disk.
func inMemory(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && (fs.Type == unix.TMPFS_MAGIC || fs.Type == unix.RAMFS_MAGIC)
}
