package controller

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/outlet"
)

const (
	datagramsPerRead = 32
	// bytesPerTurn is how much one hold of the replica's lock takes in: a few milliseconds' work. The lock goes
	// round by turns, so with less than all that has come, a controller that is busy applying would hardly hear.
	bytesPerTurn = 256 << 10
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

// sendLoop posts one outbox at a time, in order. In a wide round it fills the next meanwhile, which takes about as long.
func (c *controller) sendLoop(ctx context.Context, conn *net.UDPConn) {
	out, spare, poster := new(replica.Outbox), new(replica.Outbox), poster{outlet: outlet.New(conn)}
	defer poster.outlet.Close()
	var posting sync.WaitGroup
	defer posting.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		again := c.replica.Send(c.Now(), out)
		if posting.Wait(); again == 0 {
			full := out
			out, spare = spare, out
			posting.Go(func() { poster.post(full.Seal()) })
			continue
		}
		if poster.post(out.Seal()); again > 0 {
			timer.Reset(again)
		}
		select {
		case <-c.sendWanted:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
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
