package kernel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// hostFlows is how much of the host's table of tracked flows is kept free of its VMs'.
const hostFlows = 1 << 16

// openOutside has the host forward between the outside and its VMs: a route for each, and room for all that they may masquerade.
// Losing any of this stops only the traffic with the outside.
func (f *Filter) openOutside() error {
	h := f.net.host
	gate, err := h.LinkByName(gateName)
	if err != nil {
		return err
	}
	missing, flows := map[policy.Addr]bool{}, hostFlows
	for _, r := range f.instance.rooms.byVM {
		missing[r.addr], flows = true, flows+int(r.records)
	}
	f.forwarding.Lock()
	for _, a := range f.forwarded {
		missing[a] = true
	}
	f.forwarding.Unlock()
	routes, err := h.RouteList(gate, netlink.FAMILY_V4)
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil
	}
	for _, route := range routes {
		if addr := addrOf(route.Dst.IP); missing[addr] {
			delete(missing, addr)
		} else if route.Protocol == routeProtocol {
			err = errors.Join(err, f.forgetFlows(addr), f.net.rules.forget(addr), f.closeRoute(&route))
		}
	}
	for addr := range missing {
		err = errors.Join(err, h.RouteReplace(routeTo(gate, addr)))
	}
	return errors.Join(err, f.net.hostNet.Do(func() error {
		// The table's size is the machine's, and cannot be set from a namespace that only stands for a host.
		sizeErr := raiseSetting("netfilter/nf_conntrack_max", flows)
		if errors.Is(sizeErr, fs.ErrPermission) {
			sizeErr = nil
		}
		return errors.Join(sizeErr, raiseSetting("ipv4/ip_forward", 1), raiseSetting("ipv4/conf/"+gateName+"/forwarding", 1))
	}))
}

// forward routes the floating addresses that have just come, so that answers find them by the time that the update is acknowledged.
// openOutside removes the routes of those that have left, and makes any that could not be made here.
func (f *Filter) forward(addrs []policy.Addr) {
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	for _, a := range addrs {
		if slices.Contains(f.forwarded, a) {
			continue
		}
		gate, err := f.net.host.LinkByName(gateName)
		if err == nil {
			err = f.net.host.RouteReplace(routeTo(gate, a))
		}
		if err != nil {
			f.cfg.Log.Warn("a floating address has no route until the next repair", "address", a, "err", err)
		}
	}
	f.forwarded = addrs
}

// closeRoute removes a route, unless its address has come back since the caller looked.
func (f *Filter) closeRoute(route *netlink.Route) error {
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	if slices.Contains(f.forwarded, addrOf(route.Dst.IP)) {
		return nil
	}
	return f.net.host.RouteDel(route)
}

func routeTo(gate netlink.Link, addr policy.Addr) *netlink.Route {
	return &netlink.Route{LinkIndex: gate.Attrs().Index, Dst: netlink.NewIPNet(addr.IP().AsSlice()), Scope: netlink.SCOPE_LINK, Protocol: routeProtocol}
}

const routeProtocol = unix.RTPROT_STATIC

func addrOf(ip []byte) policy.Addr {
	return policy.Addr(binary.BigEndian.Uint32(ip[len(ip)-4:]))
}

// forgetFlows frees what the host has masqueraded for a VM that is gone, which could otherwise last for days.
func (f *Filter) forgetFlows(addr policy.Addr) error {
	var from netlink.ConntrackFilter
	if err := from.AddIP(netlink.ConntrackOrigSrcIP, addr.IP().AsSlice()); err != nil {
		return err
	}
	_, err := f.net.host.ConntrackDeleteFilters(netlink.ConntrackTable, unix.AF_INET, &from)
	return err
}

func raiseSetting(name string, least int) error {
	text, err := os.ReadFile("/proc/sys/net/" + name)
	if now, _ := strconv.Atoi(string(bytes.TrimSpace(text))); err != nil || now >= least {
		return err
	}
	return os.WriteFile("/proc/sys/net/"+name, []byte(strconv.Itoa(least)), 0)
}
