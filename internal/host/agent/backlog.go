package agent

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// backlog tells whether one connection waits for its controller, or for this agent to get the CPU.
type backlog struct {
	// idle says that the connection's goroutine has done all that it can without the controller.
	idle   atomic.Bool
	socket atomic.Pointer[syscall.RawConn]
}

// watch takes the connection that a dial has made.
func (b *backlog) watch(conn net.Conn) (net.Conn, error) {
	socket, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	b.socket.Store(&socket)
	return watchedConn{conn, b}, nil
}

func (b *backlog) waits() bool {
	unread := 0
	if socket := b.socket.Load(); socket != nil {
		// These fail once the socket is closed, and it then holds nothing.
		_ = (*socket).Control(func(fd uintptr) { unread, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	}
	return unread > 0 || !b.idle.Load()
}

type watchedConn struct {
	net.Conn
	backlog *backlog
}

func (c watchedConn) Read(b []byte) (int, error) {
	c.backlog.idle.Store(true)
	defer c.backlog.idle.Store(false)
	return c.Conn.Read(b)
}
