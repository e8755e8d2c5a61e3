// Package outlet reads a UDP socket, and sends its datagrams so that those to dead machines hold up no others.
//
// The kernel keeps a datagram for three seconds while it asks for a neighbour's address, and charges it to the socket
// that sent it. One dead neighbour can fill a socket, and only root can make one larger. So a socket that is full and
// does not drain is left to itself, and another with the same address takes over. The first still receives everything.
package outlet

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Outlet is the sending side of a socket. It is not safe for concurrent use.
type Outlet struct {
	bound *net.UDPConn
	// conn is the one that sends: bound, or the latest to take over from it.
	conn    *net.UDPConn
	raw     syscall.RawConn
	batches *ipv4.PacketConn
}

// New takes a socket that was made for "udp4".
func New(conn *net.UDPConn) *Outlet {
	o := &Outlet{bound: conn}
	o.use(conn)
	return o
}

// Beside is New, but sends from a socket of its own with the same address. So several can send at once.
func Beside(conn *net.UDPConn) (*Outlet, error) {
	o := New(conn)
	return o, o.takeOver()
}

func (o *Outlet) use(conn *net.UDPConn) {
	if o.conn != nil && o.conn != o.bound {
		o.conn.Close()
	}
	o.conn, o.batches = conn, ipv4.NewPacketConn(conn)
	o.raw, _ = conn.SyscallConn() // only nil fails
}

// Close leaves open only the socket that New was given.
func (o *Outlet) Close() { o.use(o.bound) }

// Post sends datagrams in order. It waits only while earlier ones are leaving the machine.
func (o *Outlet) Post(messages []ipv4.Message) {
	for len(messages) > 0 {
		sent, err := o.batches.WriteBatch(messages, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) && (o.drains() || o.takeOver() == nil) {
			continue
		}
		// The kernel stops at a datagram that it cannot send, such as to a host with no route. That one is lost.
		messages = messages[max(sent, 1):]
	}
}

// drains waits a moment, and reports whether the socket has room or is gaining some.
func (o *Outlet) drains() (drains bool) {
	_ = o.raw.Control(func(fd uintptr) {
		before, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, int(timing.Step.Milliseconds()))
		after, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		drains = ready != 0 || after < before
	})
	return drains
}

// takeOver shares the port only once it is bound, so that a second daemon on it is still refused.
func (o *Outlet) takeOver() error {
	var size, ttl int
	err := control(o.bound, func(fd int) (err error) {
		if size, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF); err == nil {
			ttl, err = unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL)
		}
		return errors.Join(err, sharePort(fd))
	})
	if err != nil {
		return err
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return controlRaw(raw, sharePort) }}
	opened, err := config.ListenPacket(context.Background(), "udp4", o.bound.LocalAddr().String())
	if err != nil {
		return err
	}
	conn := opened.(*net.UDPConn)
	keepTTL := func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, ttl) }
	if err := errors.Join(control(conn, receiveOnFirst), control(conn, keepTTL), conn.SetWriteBuffer(size/2)); err != nil { // the kernel doubles a size
		conn.Close()
		return err
	}
	o.use(conn)
	return nil
}

func sharePort(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }

// receiveOnFirst gives all that comes to a shared port to the socket that was bound first.
func receiveOnFirst(fd int) error {
	first := &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: 1, Filter: first})
}

func control(conn *net.UDPConn, f func(fd int) error) error {
	raw, _ := conn.SyscallConn() // only nil fails
	return controlRaw(raw, f)
}

func controlRaw(raw syscall.RawConn, f func(fd int) error) error {
	var inner error
	err := raw.Control(func(fd uintptr) { inner = f(int(fd)) })
	return errors.Join(err, inner)
}
