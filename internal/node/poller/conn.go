package poller

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrDrained is what a Read returns in place of waiting. TLS takes it for a timeout, after which it can read on.
var ErrDrained = os.ErrDeadlineExceeded

// Conn is an ordinary TCP connection, fit for a handshake, until a Poller adds it. From then on it
// never blocks and has no deadlines. It keeps whatever it cannot write yet, so its user must bound that.
type Conn struct {
	*net.TCPConn

	mu       sync.Mutex
	poller   *Poller
	readable func()
	fd       int
	// mayRead is set by an event, and cleared by a read that did not fill its buffer.
	mayRead bool
	unsent  []byte
	closed  bool
}

// Add takes the connection over, and closes it if it cannot. Wait calls readable, which
// should read until ErrDrained. Nothing else may use the connection during the call.
func (p *Poller) Add(c *Conn, readable func()) error {
	// The runtime's poller lets go of a socket only when its descriptor is closed.
	defer c.TCPConn.Close()
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	var fd int
	if failed := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); failed != nil || err != nil {
		return cmp.Or(failed, os.NewSyscallError("fcntl", err))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err = net.ErrClosed; p.conns != nil {
		err = p.watch(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN)
	}
	if err != nil {
		return errors.Join(err, unix.Close(fd))
	}
	c.poller, c.readable, c.fd, p.conns[int32(fd)] = p, readable, fd, c
	return nil
}

func (c *Conn) handle(events uint32) {
	c.mu.Lock()
	if events&unix.EPOLLOUT != 0 && !c.closed {
		// After an error the next read reports that the connection is broken.
		if n, err := c.write(c.unsent); err == nil && n < len(c.unsent) {
			c.unsent = c.unsent[n:]
		} else {
			c.unsent, _ = nil, c.poller.watch(unix.EPOLL_CTL_MOD, c.fd, unix.EPOLLIN)
		}
	}
	c.mayRead = events&^unix.EPOLLOUT != 0
	c.mu.Unlock()
	if events&^unix.EPOLLOUT != 0 {
		c.readable()
	}
}

// transfer reads or writes once. It cannot block, so the scheduler need not be told.
func (c *Conn) transfer(call uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, uintptr(c.fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (c *Conn) write(b []byte) (int, error) {
	n, err := c.transfer(unix.SYS_WRITE, b)
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return n, os.NewSyscallError("write", err)
}

func (c *Conn) Read(b []byte) (int, error) {
	if c.poller == nil {
		return c.TCPConn.Read(b)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case !c.mayRead:
		return 0, ErrDrained
	}
	n, err := c.transfer(unix.SYS_READ, b)
	c.mayRead = n == len(b)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return 0, ErrDrained
	case err == nil && n == 0:
		return 0, io.EOF
	}
	return n, os.NewSyscallError("read", err)
}

func (c *Conn) Write(b []byte) (int, error) {
	if c.poller == nil {
		return c.TCPConn.Write(b)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	rest := b
	if c.unsent == nil {
		n, err := c.write(b)
		if err != nil || n == len(b) {
			return n, err
		}
		if err := c.poller.watch(unix.EPOLL_CTL_MOD, c.fd, unix.EPOLLIN|unix.EPOLLOUT); err != nil {
			return n, err
		}
		rest = b[n:]
	}
	c.unsent = append(c.unsent, rest...)
	return len(b), nil
}

// Close drops what is still unsent.
func (c *Conn) Close() error {
	if c.poller == nil {
		return c.TCPConn.Close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed, c.unsent = true, nil
	c.poller.mu.Lock()
	defer c.poller.mu.Unlock()
	delete(c.poller.conns, int32(c.fd))
	// A child that is being started holds a copy of the descriptor, which would keep it watched.
	return errors.Join(c.poller.watch(unix.EPOLL_CTL_DEL, c.fd, 0), unix.Close(c.fd))
}
