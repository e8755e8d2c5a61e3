package controller

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/outlet"
)

const (
	datagramsPerRead = 32
	// socketBuffer holds an acknowledgement from each of thousands of hosts. The kernel may give less, and chases make up for that.
	socketBuffer = 8 << 20
)

func listenForDatagrams(ctx context.Context, addr string) (*net.UDPConn, error) {
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp4", addr)
	if err != nil {
		return nil, err
	}
	udp := conn.(*net.UDPConn)
	_, _ = udp.SetReadBuffer(socketBuffer), udp.SetWriteBuffer(socketBuffer)
	return udp, nil
}

func (c *controller) receiveLoop(ctx context.Context, conn *net.UDPConn) error {
	socket := ipv4.NewPacketConn(conn)
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	messages := make([]ipv4.Message, datagramsPerRead)
	for i := range messages {
		messages[i].Buffers = [][]byte{make([]byte, wire.MaxDatagram)}
	}
	datagrams := make([]replica.Datagram, datagramsPerRead)
	for {
		n, err := socket.ReadBatch(messages, 0)
		if err != nil {
			return fmt.Errorf("receiving from hosts: %w", err)
		}
		for i, m := range messages[:n] {
			datagrams[i] = replica.Datagram{Addr: policy.EndpointFrom(m.Addr.(*net.UDPAddr).AddrPort()), Data: m.Buffers[0][:m.N]}
		}
		c.replica.Receive(datagrams[:n])
	}
}

// laneCount leaves half the processors to the log and the API. A lane that is dealt no rack costs next to nothing.
func laneCount() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), 16) }

// laneLoop gives a lane its turns, and sends what each leaves.
func (c *controller) laneLoop(ctx context.Context, conn *net.UDPConn, lane int) error {
	socket, err := outlet.Beside(conn)
	if err != nil {
		return fmt.Errorf("opening a socket to hosts: %w", err)
	}
	defer socket.Close()
	out, poster := new(replica.Outbox), poster{outlet: socket}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		again := c.replica.Lanes()[lane].Turn(c.Now(), out)
		poster.post(out.Seal())
		if again == 0 {
			continue
		}
		if again > 0 {
			timer.Reset(again)
		}
		select {
		case <-c.turnWanted[lane]:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return nil
}

type poster struct {
	outlet   *outlet.Outlet
	messages []ipv4.Message
}

func (p *poster) post(datagrams []replica.Datagram) {
	for len(p.messages) < len(datagrams) {
		p.messages = append(p.messages, ipv4.Message{Buffers: make([][]byte, 1), Addr: &net.UDPAddr{IP: make(net.IP, net.IPv4len)}})
	}
	for i, d := range datagrams {
		to, ip := p.messages[i].Addr.(*net.UDPAddr), d.Addr.Addr.IP().As4()
		copy(to.IP, ip[:])
		to.Port, p.messages[i].Buffers[0] = int(d.Addr.Port), d.Data
	}
	p.outlet.Post(p.messages[:len(datagrams)])
}
