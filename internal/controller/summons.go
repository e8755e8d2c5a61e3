package controller

import (
	"context"
	"net"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// datagramTimeout bounds how long one round's datagrams can hold up the step loop.
const datagramTimeout = 10 * time.Millisecond

// summon ignores what is lost: the leader lists a host for as long as it misses it.
func (c *controller) summon(ctx context.Context) {
	s := c.replica.Summon(c.Now(), c.Node.Advertise.Hosts)
	for _, host := range s.Through {
		if conn := c.hosts.newest(host); conn != nil {
			_ = conn.Send(s.Message)
		}
	}
	if len(s.Direct) == 0 {
		return
	}
	if err := sendDatagrams(ctx, c.Node.Listen.Hosts, s.Direct); err != nil {
		c.cannotSummon.Do(func() { c.Log.Warn("cannot summon hosts directly", "err", err) })
	}
}

// sendDatagrams opens a socket each time. Datagrams for dead neighbours wait seconds for ARP, and would fill the buffer of a lasting one.
func sendDatagrams(ctx context.Context, from string, datagrams []wire.Datagram) error {
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp", from)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.SetWriteDeadline(time.Now().Add(datagramTimeout)); err != nil {
		return err
	}
	for _, d := range datagrams {
		_, _ = conn.WriteTo(d.Data, net.UDPAddrFromAddrPort(d.To.IP())) // one host may have no route, and the next have one
	}
	return nil
}
