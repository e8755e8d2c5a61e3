package controller

import (
	"context"
	"fmt"
	"net"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	// datagramsPerRead is how many one system call, and one hold of the replica's lock, take in.
	datagramsPerRead = 32
	// socketBuffer holds an acknowledgement from each of thousands of hosts. The kernel may give less, and chases make up for that.
	socketBuffer = 8 << 20
)

func listenForDatagrams(ctx context.Context, addr string) (*ipv4.PacketConn, error) {
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp4", addr)
	if err != nil {
		return nil, err
	}
	udp := conn.(*net.UDPConn)
	_, _ = udp.SetReadBuffer(socketBuffer), udp.SetWriteBuffer(socketBuffer)
	return ipv4.NewPacketConn(udp), nil
}

func (c *controller) receiveLoop(ctx context.Context, socket *ipv4.PacketConn) error {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	messages, datagrams := make([]ipv4.Message, datagramsPerRead), make([]replica.Datagram, datagramsPerRead)
	for i := range messages {
		messages[i].Buffers = [][]byte{make([]byte, wire.MaxDatagram)}
	}
	for {
		n, err := socket.ReadBatch(messages, 0)
		if err != nil {
			return fmt.Errorf("receiving from hosts: %w", err)
		}
		for i, m := range messages[:n] {
			datagrams[i] = replica.Datagram{Addr: policy.EndpointFrom(m.Addr.(*net.UDPAddr).AddrPort()), Data: m.Buffers[0][:m.N]}
		}
		c.replica.Receive(c.Now(), datagrams[:n])
	}
}

func (c *controller) sendLoop(ctx context.Context, socket *ipv4.PacketConn) {
	var out replica.Outbox
	var messages []ipv4.Message
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		again := c.replica.Send(c.Now(), &out)
		for len(messages) < len(out.Datagrams) {
			messages = append(messages, ipv4.Message{Buffers: make([][]byte, 1), Addr: &net.UDPAddr{IP: make(net.IP, net.IPv4len)}})
		}
		for i, d := range out.Datagrams {
			to, ip := messages[i].Addr.(*net.UDPAddr), d.Addr.Addr.IP().As4()
			copy(to.IP, ip[:])
			to.Port, messages[i].Buffers[0] = int(d.Addr.Port), d.Data
		}
		// The kernel stops at a datagram that it cannot send, such as to a host with no route. That one is lost.
		for rest := messages[:len(out.Datagrams)]; len(rest) > 0; {
			sent, _ := socket.WriteBatch(rest, 0)
			rest = rest[max(sent, 1):]
		}
		if again == 0 {
			continue
		} else if again > 0 {
			timer.Reset(again)
		}
		select {
		case <-c.sendWanted:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}
