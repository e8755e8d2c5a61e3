package controller

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/outlet"
)

const (
	// A read of fewer datagrams than trickle, within a nap of the last, is followed by one. More might fill a small socket meanwhile.
	trickle, nap = 32, timing.Step / 4
	// sourceLife is how soon a controller notices that its address has come to its machine, or left it.
	sourceLife = time.Second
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

// receiveLoop deals out what hosts send. While datagrams trickle in, it naps between reads, as a network card spaces its
// interrupts: to wake this goroutine and then a lane's costs several times as much as the datagram does.
func (c *controller) receiveLoop(ctx context.Context, conn *net.UDPConn) {
	var last time.Time
	outlet.Receive(ctx, conn, func(from netip.AddrPort, datagram []byte) {
		if c.hearsHosts() {
			c.replica.Receive(replica.Datagram{Addr: policy.EndpointFrom(from), Data: datagram})
		}
	}, func(datagrams int) {
		if 0 < datagrams && datagrams < trickle && time.Since(last) < nap {
			time.Sleep(nap)
		}
		last = time.Now()
	})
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
	out, poster := new(replica.Outbox), c.newPoster(socket)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		again := c.replica.Lanes()[lane].Turn(c.Now(), out)
		if c.replica.Diverged() != nil {
			break
		}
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
	source   source
	messages []ipv4.Message
}

func (c *controller) newPoster(socket *outlet.Outlet) poster {
	return poster{outlet: socket, source: source{find: c.findSource}}
}

// source keeps what findSource has lately found. A routing or failover daemon may add the address after the controller has started.
type source struct {
	find    func() []byte
	message []byte
	found   time.Time
}

func (s *source) get() []byte {
	if time.Since(s.found) >= sourceLife {
		s.message, s.found = s.find(), time.Now()
	}
	return s.message
}

// findSource returns the control message that has a wildcard socket send from the controller's own address, since hosts answer to a datagram's source.
// It is nil for any other socket, and for an address that a router translates.
func (c *controller) findSource() []byte {
	own, err := netip.ParseAddrPort(c.Node.Advertise.Hosts)
	if err != nil || !c.Node.Listen.IsWildcard() {
		return nil
	}
	// Unlike a bind, which a machine may be set to allow for any address, a connect asks what a send does. It sends nothing.
	trial, err := net.DialUDP("udp4", &net.UDPAddr{IP: own.Addr().AsSlice()}, net.UDPAddrFromAddrPort(own))
	if err != nil {
		return nil
	}
	trial.Close()
	return (&ipv4.ControlMessage{Src: own.Addr().AsSlice()}).Marshal()
}

func (p *poster) post(datagrams []replica.Datagram) {
	for len(p.messages) < len(datagrams) {
		p.messages = append(p.messages, ipv4.Message{Buffers: make([][]byte, 1), Addr: &net.UDPAddr{IP: make(net.IP, net.IPv4len)}})
	}
	source := p.source.get()
	for i, d := range datagrams {
		to, ip := p.messages[i].Addr.(*net.UDPAddr), d.Addr.Addr.IP().As4()
		copy(to.IP, ip[:])
		to.Port, p.messages[i].Buffers[0], p.messages[i].OOB = int(d.Addr.Port), d.Data, source
	}
	p.outlet.Post(p.messages[:len(datagrams)])
}
