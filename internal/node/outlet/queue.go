package outlet

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

const (
	// queueBytes holds a large round for a whole rack. Past it, new datagrams are lost.
	queueBytes = 16 << 20
	// messageBytes is about what a waiting datagram costs beside its own length.
	messageBytes = 256
)

// Queue is an Outlet for callers that must never wait. It is safe for concurrent use.
type Queue struct {
	posting sync.WaitGroup

	mu sync.Mutex
	// outlet belongs to post while that runs, which is while held is not zero.
	outlet  *Outlet
	waiting []ipv4.Message
	held    int
	closed  bool

	// These are write's, which makes its own system call. journal/measurements/host-apply.md has the gain over package net.
	to       unix.RawSockaddrInet4
	datagram []byte
	errno    unix.Errno
	write    func(fd uintptr)
}

// NewQueue takes a socket that was made for "udp4".
func NewQueue(conn *net.UDPConn) *Queue {
	q := &Queue{outlet: New(conn)}
	q.write = func(fd uintptr) {
		_, _, q.errno = unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(q.datagram))), uintptr(len(q.datagram)),
			unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&q.to)), unix.SizeofSockaddrInet4)
	}
	return q
}

// Send does not keep the datagram. It ignores errors, as it must a loss on the way.
func (q *Queue) Send(to netip.AddrPort, datagram []byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	idle := q.held == 0
	if idle && !q.refuses(to, datagram) || q.closed || q.held > queueBytes {
		return
	}
	q.waiting = append(q.waiting, ipv4.Message{Buffers: [][]byte{bytes.Clone(datagram)}, Addr: net.UDPAddrFromAddrPort(to)})
	q.held += messageBytes + len(datagram)
	if idle {
		q.posting.Go(q.post)
	}
}

// refuses sends a datagram, or reports that the socket is full.
func (q *Queue) refuses(to netip.AddrPort, datagram []byte) bool {
	q.to, q.datagram, q.errno = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}, datagram, 0
	binary.BigEndian.PutUint16(port(&q.to), to.Port())
	_ = q.outlet.raw.Control(q.write)
	q.datagram = nil
	return q.errno == unix.EAGAIN
}

func (q *Queue) post() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) > 0 {
		batch, size := q.waiting, q.held
		q.waiting = nil
		q.mu.Unlock()
		q.outlet.Post(batch)
		q.mu.Lock()
		q.held -= size
	}
}

// Close sends what waits, and leaves open only the socket that NewQueue was given.
func (q *Queue) Close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.posting.Wait()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.outlet.Close()
}
