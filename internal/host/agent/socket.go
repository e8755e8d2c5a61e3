package agent

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Socket carries an agent's datagrams, to and from replicas and other hosts.
type Socket interface {
	Addr() netip.AddrPort
	// Send may lose the datagram, and does not keep it.
	Send(to netip.AddrPort, datagram []byte)
	// Serve hands over each datagram until ctx ends. handle may be called from any goroutine.
	Serve(ctx context.Context, handle func(from netip.AddrPort, datagram []byte))
}

// resolve keeps the core's list of controllers. A name that cannot be looked up keeps its last addresses.
func (d *daemon) resolve() {
	var named known
	addresses := map[string][]policy.Endpoint{}
	for again := timing.Retain; ; {
		select {
		case named = <-d.named:
		case <-time.After(again):
		case <-d.alive.ctx.Done():
			return
		}
		again = timing.Retain
		var all []policy.Endpoint
		add := func(addrs []string) {
			for _, addr := range addrs {
				if found := d.lookUp(addr); found != nil {
					addresses[addr] = found
				} else {
					again = timing.Renew
				}
				for _, e := range addresses[addr] {
					if !slices.Contains(all, e) {
						all = append(all, e)
					}
				}
			}
		}
		add(named.Present)
		present := len(all)
		add(d.Controllers)
		if present == 0 {
			present = len(all)
		}
		add(named.Former)
		d.do(func(time.Time) { d.core.SetControllers(all[:present], all[present:]...) })
	}
}

func (d *daemon) lookUp(addr string) (found []policy.Endpoint) {
	ctx, cancel := context.WithTimeout(d.alive.ctx, timing.Renew)
	defer cancel()
	host, portText, _ := net.SplitHostPort(addr)
	port, _ := strconv.ParseUint(portText, 10, 16)
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
	for _, ip := range ips {
		found = append(found, policy.Endpoint{Addr: policy.AddrFrom(ip), Port: uint16(port)})
	}
	return found
}
