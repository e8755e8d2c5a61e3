// Package announce lists a host's floating addresses in a routing table, for a routing
// daemon to pass on. No rule refers to the table, so it steers nothing on the host.
//
// The routes must go with the lease even if the agent is dead, and stay while it restarts. IPv4 routes
// cannot expire, but addresses can, and a device's routes go with its last address. So the routes
// lead to a device whose only address lives as long as the lease.
package announce

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// What the package takes for its own on a host.
const (
	Table  = 7703
	Device = "palisade-lease"
	peer   = "palisade-idle"
)

var leaseAddr = netlink.NewIPNet(net.IPv4(169, 254, 77, 3).To4())

// Routes is the table of the namespace in which Open was called. It is not safe for concurrent use.
type Routes struct {
	netlink *netlink.Handle
	listed  []policy.Addr // all that the table may hold
}

// Open takes over what an earlier agent published, and changes none of it.
func Open() (*Routes, error) {
	h, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	r := &Routes{netlink: h}
	old, err := h.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Table: Table}, netlink.RT_FILTER_TABLE)
	if err != nil {
		h.Close()
		return nil, fmt.Errorf("reading routing table %d: %w", Table, err)
	}
	for _, route := range old {
		r.listed = append(r.listed, policy.AddrFrom(netip.AddrFrom4([4]byte(route.Dst.IP.To4()))))
	}
	return r, nil
}

// Close leaves the routes to run out.
func (r *Routes) Close() { r.netlink.Close() }

// Publish makes the table hold these addresses for what is left of the lease, and up to two seconds more.
// It also repairs whatever has been removed, and costs nothing on a host that has no address.
func (r *Routes) Publish(addrs []policy.Addr, left time.Duration) error {
	if left <= 0 {
		addrs = nil
	}
	for _, a := range r.listed {
		if slices.Contains(addrs, a) {
			continue
		}
		if err := r.netlink.RouteDel(&netlink.Route{Table: Table, Dst: dst(a), Scope: netlink.SCOPE_NOWHERE}); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("withdrawing the route to %s: %w", a, err)
		}
	}
	r.listed = slices.Clone(addrs)
	if len(addrs) == 0 {
		return nil
	}
	link, err := r.device()
	if err != nil {
		return fmt.Errorf("making the device %s: %w", Device, err)
	}
	life := int(math.Ceil(left.Seconds()))
	if err := r.netlink.AddrReplace(link, &netlink.Addr{IPNet: leaseAddr, Scope: unix.RT_SCOPE_HOST, ValidLft: life, PreferedLft: life}); err != nil {
		return fmt.Errorf("renewing the address of %s: %w", Device, err)
	}
	for _, a := range addrs {
		// Naming the source makes the kernel refuse the route if the address ran out during a pause just here.
		route := &netlink.Route{Table: Table, Dst: dst(a), LinkIndex: link.Attrs().Index, Scope: netlink.SCOPE_LINK, Src: leaseAddr.IP, Protocol: unix.RTPROT_STATIC}
		if err := r.netlink.RouteReplace(route); err != nil {
			return fmt.Errorf("publishing the route to %s: %w", a, err)
		}
	}
	return nil
}

// device is one end of a veth pair that carries nothing. The filter needs that driver anyway, and some kernels lack the dummy one.
func (r *Routes) device() (netlink.Link, error) {
	link, err := r.netlink.LinkByName(Device)
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		pair := netlink.NewVeth(netlink.LinkAttrs{Name: Device, TxQLen: -1})
		pair.PeerName = peer
		link, err = pair, r.netlink.LinkAdd(pair)
	}
	if err == nil && link.Attrs().Flags&net.FlagRunning == 0 {
		err = errors.Join(r.netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: peer}}), r.netlink.LinkSetUp(link))
	}
	return link, err
}

func dst(a policy.Addr) *net.IPNet { return netlink.NewIPNet(a.IP().AsSlice()) }
