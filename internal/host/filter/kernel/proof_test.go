package kernel

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Silence proves nothing on a busy machine, where a leaked packet may only be late.
// So a test proves a drop by the counter that it raises, or by a later packet that takes the same way.

// lane is a pair of UDP sockets.
type lane struct {
	*site
	from, to *net.UDPConn
}

func (s *site) lane(from, to machine) lane { return lane{s, s.udp(from), s.udp(to)} }

// sendForbidden sends a datagram that must never arrive.
func (p lane) sendForbidden(what string) {
	_, err := p.from.WriteTo([]byte(what), p.to.LocalAddr())
	must(p, err)
}

// proveDropped is called once the lane is open. The first datagram to arrive must be one that it sends.
func (p lane) proveDropped() {
	p.Helper()
	const marker = "the marker"
	p.sendForbidden(marker)
	got := make([]byte, 100)
	deadline := p.to.SetReadDeadline(time.Now().Add(patience))
	n, err := p.to.Read(got)
	must(p, errors.Join(deadline, err))
	if string(got[:n]) != marker {
		p.Errorf("a forbidden datagram arrived: %s", got[:n])
	}
}

// delivers reports whether what send sends arrives at a socket. The courier sends it, and then markers that queue behind it at every hop.
func (s *site) delivers(send func(), to *net.UDPConn) bool {
	s.jobs <- send
	// One settling covers a packet's own hops. The rest are for the neighbours that may have to be asked for on its way.
	for range 3 {
		s.Settle()
	}
	return s.hasDatagram(to)
}

func (s *site) hasDatagram(c *net.UDPConn) (has bool) {
	raw, err := c.SyscallConn()
	must(s, err)
	must(s, raw.Control(func(fd uintptr) {
		_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_DONTWAIT)
		has = err == nil
	}))
	return has
}

// passes reports whether a datagram that is sent to an address arrives at a socket.
func (s *site) passes(from, to *net.UDPConn, at net.Addr) bool {
	return s.delivers(func() { _, _ = from.WriteTo([]byte{7}, at) }, to) // A send that fails is a drop.
}

func (s *site) reaches(from, to machine) bool {
	c := s.udp(to)
	return s.passes(s.udp(from), c, c.LocalAddr())
}

// If this failed, the tests of drops could miss a leak.
func TestTheMarkersOvertakeNoPacket(t *testing.T) {
	s := newSite(t)
	for _, p := range [][2]machine{{s.near, s.neighbour}, {s.far, s.near}, {s.far, s.world}, {s.world, s.near}} {
		for range 20 {
			if !s.reaches(p[0], p[1]) {
				t.Fatalf("a datagram from %s to %s was not there in time", p[0].addr, p[1].addr)
			}
		}
	}
}
