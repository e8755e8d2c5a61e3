// Package poller lets one goroutine serve thousands of connections.
//
// A goroutine for each costs a wake-up and a read that finds nothing for every message, and
// during a garbage collection each of them is made to help before it can go on.
package poller

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// eventsPerWait bounds how long one Wait keeps its caller from other work.
const eventsPerWait = 512

// Poller reports which of its connections have something to read.
// Add and Wake may be called from any goroutine, and Wait from one.
type Poller struct {
	epoll, wake int
	events      [eventsPerWait]unix.EpollEvent

	mu    sync.Mutex
	conns map[int32]*Conn // by descriptor; nil once closed
}

// New returns a poller with no connections.
func New() (*Poller, error) {
	p := &Poller{conns: map[int32]*Conn{}}
	var epollErr, wakeErr error
	p.epoll, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.wake, wakeErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err := errors.Join(epollErr, wakeErr, p.watch(unix.EPOLL_CTL_ADD, p.wake, unix.EPOLLIN)); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *Poller) watch(op, fd int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epoll, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)}))
}

// Close releases the poller. Its connections must be closed first.
func (p *Poller) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns = nil
	_, _ = unix.Close(p.epoll), unix.Close(p.wake)
}

// Wake ends the present Wait, or else the next.
func (p *Poller) Wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns != nil {
		_, _ = unix.Write(p.wake, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // it fails only if a wake is pending
	}
}

// Wait waits up to about the timeout for news. It writes what connections could not before,
// and calls the function of each that can be read.
func (p *Poller) Wait(timeout time.Duration) error {
	n, err := unix.EpollWait(p.epoll, p.events[:], int((max(timeout, 0)+time.Millisecond-1)/time.Millisecond))
	if errors.Is(err, unix.EINTR) {
		return nil
	}
	if err != nil {
		return os.NewSyscallError("epoll_wait", err)
	}
	for _, e := range p.events[:n] {
		p.mu.Lock()
		c := p.conns[e.Fd]
		p.mu.Unlock()
		switch {
		case c != nil:
			c.handle(e.Events)
		case int(e.Fd) == p.wake:
			_, _ = unix.Read(p.wake, make([]byte, 8)) // it fails only if no wake is pending
		}
	}
	return nil
}
