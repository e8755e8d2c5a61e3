package controller

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	datagramsPerRead = 32
	// bytesPerTurn is how much one hold of the replica's lock takes in: a few milliseconds' work. The lock goes
	// round by turns, so with less than all that has come, a controller that is busy applying would hardly hear.
	bytesPerTurn = 256 << 10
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
	messages := make([]ipv4.Message, datagramsPerRead)
	for i := range messages {
		messages[i].Buffers = [][]byte{make([]byte, wire.MaxDatagram)}
	}
	var datagrams []replica.Datagram
	var bytes []byte
	for {
		datagrams, bytes = datagrams[:0], bytes[:0]
		for n, flags := len(messages), 0; n == len(messages) && len(bytes) < bytesPerTurn; flags = syscall.MSG_DONTWAIT {
			var err error
			if n, err = socket.ReadBatch(messages, flags); errors.Is(err, syscall.EAGAIN) {
				break
			} else if err != nil {
				return fmt.Errorf("receiving from hosts: %w", err)
			}
			for _, m := range messages[:n] {
				bytes = append(bytes, m.Buffers[0][:m.N]...)
				from := policy.EndpointFrom(m.Addr.(*net.UDPAddr).AddrPort())
				datagrams = append(datagrams, replica.Datagram{Addr: from, Data: slices.Clip(bytes[len(bytes)-m.N:])})
			}
		}
		c.replica.Receive(c.Now(), datagrams)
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
