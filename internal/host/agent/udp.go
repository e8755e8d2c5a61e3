package agent

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/outlet"
)

// UDP is a Socket for IPv4. Serve leaves it open.
//
// It makes its own system calls. None of them blocks, so the scheduler need not hear of them, and a batch that comes
// back short saves the read that would find nothing. journal/host-apply.md has the gain over package net.
type UDP struct {
	*outlet.Queue
	conn *net.UDPConn
	raw  syscall.RawConn
}

// NewUDP wraps a socket that was made for "udp4".
func NewUDP(conn *net.UDPConn) *UDP {
	raw, _ := conn.SyscallConn() // only nil fails
	return &UDP{outlet.NewQueue(conn), conn, raw}
}

// Addr implements Socket.
func (u *UDP) Addr() netip.AddrPort { return u.conn.LocalAddr().(*net.UDPAddr).AddrPort() }

// port is the address's, in the network's byte order.
func port(a *unix.RawSockaddrInet4) []byte { return (*[2]byte)(unsafe.Pointer(&a.Port))[:] }

// Serve implements Socket.
func (u *UDP) Serve(ctx context.Context, handle func(netip.AddrPort, []byte)) {
	defer u.Close()
	// A witness needs room for a request from each of thousands of hosts. The kernel may give less, and they then ask again.
	_ = u.conn.SetReadBuffer(4 << 20)
	_ = u.conn.SetReadDeadline(time.Time{})
	defer context.AfterFunc(ctx, func() { _ = u.conn.SetReadDeadline(time.Unix(1, 0)) })()
	// Read waits for another datagram each time that this returns false. Only the deadline or Close makes it fail.
	read := func(fd uintptr) bool {
		b := takeBatch()
		defer b.release()
		return b.receive(fd, handle)
	}
	for ctx.Err() == nil && u.raw.Read(read) == nil {
	}
}

const batchSize = 8

// batch is the memory of one recvmmsg. A socket holds none while it waits.
type batch struct {
	headers [batchSize]struct {
		unix.Msghdr
		length uint32
	}
	vectors [batchSize]unix.Iovec
	senders [batchSize]unix.RawSockaddrInet4
	// The extra line keeps the starts of the buffers from competing for one set of the cache.
	buffers [batchSize][wire.MaxDatagram + 64]byte
}

// spareBatches is not a sync.Pool, which would come to keep one for each core.
var spareBatches = make(chan *batch, 4)

func takeBatch() *batch {
	select {
	case b := <-spareBatches:
		return b
	default:
	}
	b := new(batch)
	for i := range b.headers {
		b.vectors[i] = unix.Iovec{Base: &b.buffers[i][0], Len: wire.MaxDatagram}
		b.headers[i].Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&b.senders[i])), Namelen: unix.SizeofSockaddrInet4, Iov: &b.vectors[i], Iovlen: 1}
	}
	return b
}

func (b *batch) release() {
	select {
	case spareBatches <- b:
	default:
	}
}

// receive hands over a batch of datagrams, and reports whether more may be waiting.
func (b *batch) receive(fd uintptr, handle func(netip.AddrPort, []byte)) (more bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&b.headers)), batchSize, 0, 0, 0)
	if errno != 0 {
		return errno != unix.EAGAIN
	}
	for i := range n {
		from, length := &b.senders[i], b.headers[i].length
		handle(netip.AddrPortFrom(netip.AddrFrom4(from.Addr), binary.BigEndian.Uint16(port(from))), b.buffers[i][:length:length])
	}
	return n == batchSize
}
