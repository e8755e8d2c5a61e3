package kernel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

// openOutside has the host forward between the outside and the gate, and masquerade. Losing any of this stops only the traffic with the outside.
func (f *Filter) openOutside(gate netlink.Link) error {
	n, err := readHostNetwork(f.net.host)
	if err != nil {
		return err
	}
	err = errors.Join(f.net.rules.repair(), f.repairUplinks(n, gate))
	return errors.Join(err, f.net.hostNet.Do(func() error {
		// A namespace that only stands for a host lacks the machine's limit on neighbours.
		err := raiseSetting("ipv4/neigh/default/gc_thresh3", program.HostsNeighbours+program.NeighboursOfAVM*len(f.instance.rooms.byVM))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			err = nil
		}
		return errors.Join(err, f.net.forwardForGate(n.links))
	}))
}

// routeTables are those that have the routes to the gate.
var routeTables = [...]int{unix.RT_TABLE_MAIN, gateTable}

// routeVMs leads each address that is or stands for a VM of this host to the gate, and no other.
func (f *Filter) routeVMs() error {
	gate, err := f.net.host.LinkByName(gateName)
	if err != nil {
		return err
	}
	wanted := map[policy.Addr]bool{}
	if !f.net.uplinks.shared {
		wanted[f.cfg.NAT.Addr] = true
	}
	for _, r := range f.instance.rooms.byVM {
		wanted[r.Addr] = true
	}
	f.forwarding.Lock()
	for _, a := range f.forwarded {
		wanted[a] = true
	}
	f.forwarding.Unlock()
	for _, table := range routeTables {
		err = errors.Join(err, f.routeIn(table, gate, maps.Clone(wanted)))
	}
	return err
}

func (f *Filter) routeIn(table int, gate netlink.Link, missing map[policy.Addr]bool) error {
	h := f.net.host
	routes, err := h.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{LinkIndex: gate.Attrs().Index, Table: table}, netlink.RT_FILTER_OIF|netlink.RT_FILTER_TABLE)
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil
	}
	for _, route := range routes {
		if addr := addrOf(route.Dst.IP); missing[addr] {
			if route.MTU == f.routeTo(table, gate, addr).MTU {
				delete(missing, addr)
			}
		} else if route.Protocol == routeProtocol {
			err = errors.Join(err, f.closeRoute(&route))
		}
	}
	for addr := range missing {
		err = errors.Join(err, h.RouteReplace(f.routeTo(table, gate, addr)))
	}
	return err
}

// forward routes the floating addresses that have just come, so that answers find them by the time that the update is acknowledged.
// routeVMs removes the routes of those that have left, and makes any that could not be made here.
func (f *Filter) forward(addrs []policy.Addr) {
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	for _, a := range addrs {
		if slices.Contains(f.forwarded, a) {
			continue
		}
		gate, err := f.net.host.LinkByName(gateName)
		for _, table := range routeTables {
			if err == nil {
				err = f.net.host.RouteReplace(f.routeTo(table, gate, a))
			}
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

// routeTo has the host cut packets to the VMs' MTU, but for those to the NAT address.
func (f *Filter) routeTo(table int, gate netlink.Link, addr policy.Addr) *netlink.Route {
	route := &netlink.Route{Table: table, LinkIndex: gate.Attrs().Index, Dst: netlink.NewIPNet(addr.IP().AsSlice()), Scope: netlink.SCOPE_LINK, Protocol: routeProtocol}
	if addr != f.cfg.NAT.Addr {
		route.MTU, route.MTULock = f.instance.mtu(), true
	}
	return route
}

const routeProtocol = unix.RTPROT_STATIC

func addrOf(ip []byte) policy.Addr {
	return policy.Addr(binary.BigEndian.Uint32(ip[len(ip)-4:]))
}

const settingsDir = "/proc/sys/net/"

func readSetting(name string) (int, error) {
	text, err := os.ReadFile(settingsDir + name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(bytes.TrimSpace(text)))
}

func raiseSetting(name string, least int) error {
	if now, err := readSetting(name); err != nil || now >= least {
		return err
	}
	return os.WriteFile(settingsDir+name, []byte(strconv.Itoa(least)), 0)
}
