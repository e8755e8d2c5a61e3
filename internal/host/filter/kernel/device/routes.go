package device

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// routeTables are those that have the routes to the gate.
var routeTables = [...]int{unix.RT_TABLE_MAIN, gateTable}

// Routes leads addresses to the gate.
type Routes struct {
	Host *netlink.Handle
	// NATAddr is the one address whose packets the host does not cut to the VMs' MTU.
	NATAddr policy.Addr
	// mu guards floating. Updates wait for it, so no slow work is done under it.
	mu       sync.Mutex
	floating []policy.Addr
	// made and mtu are of the last repair, unless an address has been routed since.
	made map[policy.Addr]bool
	mtu  int
}

// wanted needs mu.
func (r *Routes) wanted(addrs []policy.Addr) map[policy.Addr]bool {
	wanted := map[policy.Addr]bool{}
	for _, a := range slices.Concat(addrs, r.floating) {
		wanted[a] = true
	}
	return wanted
}

// Outdated reports whether Repair would ask for other routes than it last did. It does not ask the kernel.
func (r *Routes) Outdated(addrs []policy.Addr, mtu int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.made == nil || mtu != r.mtu || !maps.Equal(r.made, r.wanted(addrs))
}

// Repair leads these addresses and the floating ones to the gate, and no other.
func (r *Routes) Repair(addrs []policy.Addr, mtu int) error {
	gate, err := r.Host.LinkByName(GateName)
	if err != nil {
		return err
	}
	r.mu.Lock()
	wanted := r.wanted(addrs)
	r.made, r.mtu = wanted, mtu
	r.mu.Unlock()
	for _, table := range routeTables {
		err = errors.Join(err, r.routeIn(table, gate, maps.Clone(wanted), mtu))
	}
	return err
}

func (r *Routes) routeIn(table int, gate netlink.Link, missing map[policy.Addr]bool, mtu int) error {
	h := r.Host
	routes, err := h.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{LinkIndex: gate.Attrs().Index, Table: table}, netlink.RT_FILTER_OIF|netlink.RT_FILTER_TABLE)
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil
	}
	for _, route := range routes {
		if addr := AddrOf(route.Dst.IP); missing[addr] {
			if route.MTU == r.routeTo(table, gate, addr, mtu).MTU {
				delete(missing, addr)
			}
		} else if route.Protocol == routeProtocol {
			err = errors.Join(err, r.closeRoute(&route))
		}
	}
	for addr := range missing {
		err = errors.Join(err, h.RouteReplace(r.routeTo(table, gate, addr, mtu)))
	}
	return err
}

// SetFloating routes the floating addresses that have just come, and ends the routes of those that have left,
// which would keep this host's VMs from their next holders. Repair does whatever could not be done here.
func (r *Routes) SetFloating(addrs []policy.Addr, mtu int) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	forEach := func(these, except []policy.Addr, change func(*netlink.Route) error) {
		for _, a := range these {
			if slices.Contains(except, a) {
				continue
			}
			r.made = nil
			gate, failed := r.Host.LinkByName(GateName)
			for _, table := range routeTables {
				if failed == nil {
					failed = change(r.routeTo(table, gate, a, mtu))
				}
			}
			err = cmp.Or(err, failed)
		}
	}
	forEach(addrs, r.floating, r.Host.RouteReplace)
	forEach(r.floating, addrs, r.remove)
	r.floating = addrs
	return err
}

// closeRoute removes a route, unless its address has come back since the caller looked.
func (r *Routes) closeRoute(route *netlink.Route) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.floating, AddrOf(route.Dst.IP)) {
		return nil
	}
	return r.remove(route)
}

// remove takes a route that has gone for removed, since an update and a repair may each try.
func (r *Routes) remove(route *netlink.Route) error {
	if err := r.Host.RouteDel(route); !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}

func (r *Routes) routeTo(table int, gate netlink.Link, addr policy.Addr, mtu int) *netlink.Route {
	route := &netlink.Route{Table: table, LinkIndex: gate.Attrs().Index, Dst: netlink.NewIPNet(addr.IP().AsSlice()), Scope: netlink.SCOPE_LINK, Protocol: routeProtocol}
	if addr != r.NATAddr {
		route.MTU, route.MTULock = mtu, true
	}
	return route
}

const routeProtocol = unix.RTPROT_STATIC
