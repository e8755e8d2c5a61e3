package outlet

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Receive hands over each datagram of a socket that was made for "udp4", until ctx ends or the socket is closed.
// Whenever it has emptied the socket, it tells drained how many datagrams that took.
//
// It makes its own system calls. None of them blocks, so the scheduler need not hear of them, and a batch that comes
// back short saves the read that would find nothing. journal/measurements/host-apply.md has the gain over package net.
func Receive(ctx context.Context, conn *net.UDPConn, handle func(netip.AddrPort, []byte), drained func(datagrams int)) {
	raw, _ := conn.SyscallConn() // only nil fails
	_ = conn.SetReadDeadline(time.Time{})
	defer context.AfterFunc(ctx, func() { _ = conn.SetReadDeadline(time.Unix(1, 0)) })()
	datagrams := 0
	// Read waits for another datagram each time that this returns false. Only the deadline or Close makes it fail.
	read := func(fd uintptr) bool {
		b := takeBatch()
		n, more := b.receive(fd, handle)
		b.release()
		datagrams += int(n)
		if !more {
			drained(datagrams)
			datagrams = 0
		}
		return more
	}
	for ctx.Err() == nil && raw.Read(read) == nil {
	}
}

// port is the address's, in the network's byte order.
func port(a *unix.RawSockaddrInet4) []byte { return (*[2]byte)(unsafe.Pointer(&a.Port))[:] }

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

// receive hands over a batch of datagrams, and reports how many, and whether more may be waiting.
func (b *batch) receive(fd uintptr, handle func(netip.AddrPort, []byte)) (n uintptr, more bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&b.headers)), batchSize, 0, 0, 0)
	if errno != 0 {
		return 0, errno != unix.EAGAIN
	}
	for i := range n {
		from, length := &b.senders[i], b.headers[i].length
		handle(netip.AddrPortFrom(netip.AddrFrom4(from.Addr), binary.BigEndian.Uint16(port(from))), b.buffers[i][:length:length])
	}
	return n, n == batchSize
}
