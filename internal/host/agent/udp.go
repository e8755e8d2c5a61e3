package agent

import (
	"context"
	"net"
	"net/netip"

	"github.com/palisade-cloud/palisade/internal/node/outlet"
)

// UDP is a Socket for IPv4. Serve leaves it open.
type UDP struct {
	*outlet.Queue
	conn *net.UDPConn
}

// NewUDP wraps a socket that was made for "udp4".
func NewUDP(conn *net.UDPConn) *UDP {
	return &UDP{outlet.NewQueue(conn), conn}
}

// Addr implements Socket.
func (u *UDP) Addr() netip.AddrPort { return u.conn.LocalAddr().(*net.UDPAddr).AddrPort() }

// Serve implements Socket.
func (u *UDP) Serve(ctx context.Context, handle func(netip.AddrPort, []byte)) {
	defer u.Close()
	// A witness needs room for a request from each of thousands of hosts. The kernel may give less, and they then ask again.
	_ = u.conn.SetReadBuffer(4 << 20)
	outlet.Receive(ctx, u.conn, handle, func(int) {})
}
