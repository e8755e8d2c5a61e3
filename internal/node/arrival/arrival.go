// Package arrival tells for how long a TCP connection's input lay in its socket, from the kernel's own stamps.
package arrival

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Listen returns a listener that accepts a *Conn.
func Listen(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: conn, began: time.Now()}
	if tcp, ok := conn.(*net.TCPConn); ok {
		// These fail only if the connection has ended, which its first read will say.
		c.raw, _ = tcp.SyscallConn()
		_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
		c.receive = c.recvmsg
	}
	return c, nil
}

// Conn has one reader at a time. If it is not TCP, its input arrives as it is read.
type Conn struct {
	net.Conn
	raw   syscall.RawConn
	began time.Time
	// arrived, and emptied when the socket was last found so, are times since began.
	arrived atomic.Int64
	emptied time.Duration

	// These serve one call of recvmsg, so that a read allocates nothing.
	receive func(fd uintptr) bool
	buffer  []byte
	n       int
	err     syscall.Errno
	control struct {
		header unix.Cmsghdr
		stamp  unix.Timespec
	}
}

// Age is how long before now the last input that was read arrived. The kernel joins packets
// that wait, and keeps the later stamp, so in a backlog it can be too low by the span of a few packets.
func (c *Conn) Age(now time.Time) time.Duration {
	return max(now.Sub(c.began)-time.Duration(c.arrived.Load()), 0)
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.raw == nil || len(p) == 0 {
		n, err := c.Conn.Read(p)
		c.arrived.Store(int64(time.Since(c.began)))
		return n, err
	}
	c.buffer = p
	err := c.raw.Read(c.receive)
	c.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.err != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("recvmsg", c.err)}
	case c.n == 0:
		return 0, io.EOF
	}
	return c.n, nil
}

func (c *Conn) recvmsg(fd uintptr) (done bool) {
	data := unix.Iovec{Base: &c.buffer[0]}
	data.SetLen(len(c.buffer))
	message := unix.Msghdr{Iov: &data, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&c.control))}
	message.SetControllen(int(unsafe.Sizeof(c.control)))
	// The socket never blocks. unix.Recvmsg would allocate an address, and tell the scheduler, which may then wake another thread.
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), 0)
	c.n, c.err = int(n), errno
	now := time.Now()
	at := now.Sub(c.began)
	if errno == unix.EAGAIN {
		c.emptied = at
		return false
	}
	arrived := at
	if errno == 0 && uintptr(message.Controllen) == unsafe.Sizeof(c.control) {
		// The stamp is the time of day, which can step.
		arrived = min(max(at-time.Duration(now.UnixNano()-c.control.stamp.Nano()), c.emptied), at)
	}
	c.arrived.Store(int64(arrived))
	if c.n < len(c.buffer) {
		c.emptied = at
	}
	return true
}
