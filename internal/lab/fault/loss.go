package fault

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// loseArrivals gives a socket a filter that drops a share of its packets before TCP sees them,
// so that their sender must notice and send them again. It touches no other socket.
func loseArrivals(fd int, share float64) error {
	const random = 1<<32 - 0x1000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM, of linux/filter.h
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: random},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(share * math.MaxUint32), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}); err != nil {
		return fmt.Errorf("losing packets on a TCP socket, which recent kernels allow only to root: %w", err)
	}
	return nil
}

// PlainTCP belongs in the environment of a process that is given to LoseAtServer. Go listens by Multipath TCP
// unless told otherwise, and such a socket takes no filter. Hosts dial by plain TCP either way.
const PlainTCP = "GODEBUG=multipathtcp=0"

// LoseAtServer makes the TCP port of a child process lose a share of the packets that reach it. It waits until
// the child listens there. Connections that the child accepts later inherit the loss.
func LoseAtServer(ctx context.Context, pid int, port uint16, share float64) error {
	child, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("open process %d: %w", pid, err)
	}
	defer unix.Close(child)
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if listens, err := loseAtPort(child, pid, port, share); listens || err != nil {
			return err
		}
	}
	return ctx.Err()
}

func loseAtPort(child, pid int, port uint16, share float64) (listens bool, err error) {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return false, err
	}
	for _, entry := range entries {
		theirs, _ := strconv.Atoi(entry.Name())
		fd, err := unix.PidfdGetfd(child, theirs, 0)
		if errors.Is(err, unix.EBADF) {
			continue // It has been closed since.
		} else if err != nil {
			return false, fmt.Errorf("borrow a socket of process %d: %w", pid, err)
		}
		if tcpPort(fd) == int(port) {
			accepts, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
			listens, err = listens || accepts != 0, loseArrivals(fd, share)
		}
		if err = errors.Join(err, unix.Close(fd)); err != nil {
			return false, err
		}
	}
	return listens, nil
}

// tcpPort is the local port of a TCP socket, and zero for any other file.
func tcpPort(fd int) int {
	if kind, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); kind != unix.SOCK_STREAM {
		return 0
	}
	switch addr, _ := unix.Getsockname(fd); addr := addr.(type) {
	case *unix.SockaddrInet4:
		return addr.Port
	case *unix.SockaddrInet6:
		return addr.Port
	}
	return 0
}
