package fault

import (
	"bytes"
	"net"
	"net/netip"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Socket is the UDP socket of a host's tunnel, under the board's conditions. A datagram is
// delayed or lost by its sender, on behalf of both ends.
type Socket struct {
	*net.UDPConn
	Board *Board
	Host  record.Host
}

// WriteToUDPAddrPort reports success for a datagram that is lost or held.
func (s Socket) WriteToUDPAddrPort(p []byte, to netip.AddrPort) (int, error) {
	c := s.Board.Now()
	switch blocked, delay := c.oneWay(c.host(s.Host), c.socket(to)); {
	case blocked:
	case delay > 0:
		held := bytes.Clone(p)
		time.AfterFunc(delay, func() { _, _ = s.UDPConn.WriteToUDPAddrPort(held, to) }) // or it is lost on the way
	default:
		return s.UDPConn.WriteToUDPAddrPort(p, to)
	}
	return len(p), nil
}

// WriteTo is WriteToUDPAddrPort.
func (s Socket) WriteTo(p []byte, to net.Addr) (int, error) {
	addr := to.(*net.UDPAddr).AddrPort()
	return s.WriteToUDPAddrPort(p, netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port()))
}
