package hostcheck

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

const pingInterval = 20 * time.Millisecond

// A pinger calls one address from a machine outside the cluster.
type pinger struct {
	*icmp.PacketConn
	to   net.Addr
	sent uint16
}

func newPinger(from *namespace.Net, to string) (*pinger, error) {
	p := &pinger{to: &net.IPAddr{IP: net.ParseIP(to)}}
	return p, from.Do(func() (err error) {
		p.PacketConn, err = icmp.ListenPacket("ip4:icmp", "0.0.0.0")
		return err
	})
}

// ping sends echoes until one of them is answered, and reports whether that happened before ctx ended.
func (p *pinger) ping(ctx context.Context) (bool, error) {
	first, packet := p.sent, make([]byte, 1500)
	for ctx.Err() == nil {
		request, err := (&icmp.Message{Type: ipv4.ICMPTypeEcho, Body: &icmp.Echo{Seq: int(p.sent)}}).Marshal(nil)
		if err == nil {
			_, err = p.WriteTo(request, p.to)
		}
		p.sent++
		err = errors.Join(err, p.SetReadDeadline(time.Now().Add(pingInterval)))
		for err == nil {
			var n int
			if n, _, err = p.ReadFrom(packet); err == nil && p.answers(packet[:n], first) {
				return true, nil
			}
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return false, err
		}
	}
	return false, nil
}

// answers says whether a packet answers an echo from first on. An earlier one may have passed under earlier rules.
func (p *pinger) answers(packet []byte, first uint16) bool {
	m, err := icmp.ParseMessage(ipv4.ICMPTypeEcho.Protocol(), packet)
	if err != nil || m.Type != ipv4.ICMPTypeEchoReply {
		return false
	}
	echo, ok := m.Body.(*icmp.Echo)
	return ok && uint16(echo.Seq)-first < p.sent-first
}
