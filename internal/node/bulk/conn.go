package bulk

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// TCP fills whatever queue lies on its path, and the datagrams that renew leases and carry revocations would wait in that
// queue, or overflow it. So a connection keeps only so much in flight as the path delivers in its bare round trip and
// maxQueue. On an idle path that lets the rate grow, and on a full one it bounds the queue, however many connections share it.
const (
	maxQueue    = 5 * time.Millisecond
	adjustEvery = 20 * time.Millisecond
	minWindow   = 16 << 10
	maxWindow   = 64 << 20

	// lowEffort is the class of service for traffic that yields to all other (RFC 8622), as a value of IP_TOS.
	lowEffort = 1 << 2
)

// conn is a TCP connection that yields to other traffic. Only one goroutine writes to it at a time.
type conn struct {
	*net.TCPConn
	adjusted time.Time
	acked    uint64 // by then
	window   int
}

func newConn(tcp *net.TCPConn) *conn {
	c := &conn{TCPConn: tcp, adjusted: time.Now(), window: minWindow}
	c.control(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, lowEffort) // it is only a hint to switches
		c.setWindow(fd)
	})
	return c
}

func (c *conn) control(do func(fd int)) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { do(int(fd)) }) // a closed connection fails the write that follows
	}
}

// setWindow bounds the send buffer, which holds all that is in flight. The kernel doubles the number that it is given.
// Only root may pass net.core.wmem_max, and any other user is held to that.
func (c *conn) setWindow(fd int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, c.window/2)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, c.window/2)
}

func (c *conn) Write(p []byte) (int, error) {
	if elapsed := time.Since(c.adjusted); elapsed >= adjustEvery {
		c.control(func(fd int) { c.adjust(fd, elapsed) })
	}
	return c.TCPConn.Write(p)
}

func (c *conn) adjust(fd int, elapsed time.Duration) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	trip := time.Duration(info.Min_rtt) * time.Microsecond
	if elapsed < 2*trip {
		return // Too few acknowledgements have come to tell a rate.
	}
	rate := float64(info.Bytes_acked-c.acked) / elapsed.Seconds()
	// A writer blocks until a third of the buffer is free, so only two thirds are sure to be in flight.
	wanted := int(rate * (trip*3/2 + maxQueue).Seconds())
	// One slow moment of a disk should not cost a whole new start.
	c.window = min(max(wanted, c.window/2, minWindow), maxWindow)
	c.adjusted, c.acked = c.adjusted.Add(elapsed), info.Bytes_acked
	c.setWindow(fd)
}

// listener makes each connection that it accepts yield to other traffic.
type listener struct{ *net.TCPListener }

func (l listener) Accept() (net.Conn, error) {
	tcp, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return newConn(tcp), nil
}
