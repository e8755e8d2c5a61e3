package kernel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"strconv"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// An uplinkAddr is an address that the host may masquerade as.
type uplinkAddr struct {
	device  int
	addr    policy.Addr
	network policy.Prefix
}

// openOutside has the host forward between the outside and the gate, and masquerade. Losing any of this stops only the traffic with the outside.
func (f *Filter) openOutside() error {
	addrs, err := f.net.host.AddrList(nil, netlink.FAMILY_V4)
	for errors.Is(err, netlink.ErrDumpInterrupted) {
		addrs, err = f.net.host.AddrList(nil, netlink.FAMILY_V4)
	}
	if err != nil {
		return err
	}
	var uplinks []uplinkAddr
	devices := map[string]bool{gateName: true}
	for _, a := range addrs {
		if a.Scope != unix.RT_SCOPE_UNIVERSE || a.Flags&unix.IFA_F_SECONDARY != 0 {
			continue
		}
		network := cmp.Or(a.Peer, a.IPNet)
		bits, _ := network.Mask.Size()
		uplinks = append(uplinks, uplinkAddr{a.LinkIndex, addrOf(a.IP), policy.Prefix{Addr: addrOf(network.IP.Mask(network.Mask)), Bits: uint8(bits)}})
		if link, gone := f.net.host.LinkByIndex(a.LinkIndex); gone == nil {
			devices[link.Attrs().Name] = true
		}
	}
	slices.SortStableFunc(uplinks, func(a, b uplinkAddr) int { return cmp.Compare(a.device, b.device) })
	var settings natSettings
	for i, a := range uplinks[:min(len(uplinks), len(settings.uplinks))] {
		settings.uplinks[i] = gateUplink{a.addr, a.network.Addr, ^uint32(0) << (32 - a.network.Bits), uint32(a.device)}
	}
	return errors.Join(f.noteOthers(addrs), f.instance.nat.Settings.Put(uint32(0), unsafe.Pointer(&settings)), f.net.rules.repair(uplinks), f.net.hostNet.Do(func() error {
		err := errors.Join(reservePorts(), raiseSetting("ipv4/ip_forward", 1))
		// A device may have gone, and a namespace that only stands for a host lacks the machine's limit on neighbours.
		least := map[string]int{"ipv4/neigh/default/gc_thresh3": hostsNeighbours + neighboursOfAVM*len(f.instance.rooms.byVM)}
		for name := range devices {
			least["ipv4/conf/"+name+"/forwarding"] = 1
		}
		for name, n := range least {
			if failed := raiseSetting(name, n); !errors.Is(failed, fs.ErrNotExist) && !errors.Is(failed, fs.ErrPermission) {
				err = errors.Join(err, failed)
			}
		}
		return err
	}))
}

// reservePorts keeps the host's sockets from being given the VMs' ports, however wide its own range is.
func reservePorts() error {
	const path = "/proc/sys/net/ipv4/ip_local_reserved_ports"
	reserved, err := os.ReadFile(path)
	wanted := bytes.TrimSpace(reserved)
	for _, r := range natPorts {
		if ours := fmt.Appendf(nil, "%d-%d", r.first, r.last); !bytes.Contains(reserved, ours) {
			wanted = slices.Concat(ours, []byte(","), wanted)
		}
	}
	if err != nil || bytes.Equal(wanted, bytes.TrimSpace(reserved)) {
		return err
	}
	return os.WriteFile(path, bytes.TrimSuffix(wanted, []byte(",")), 0)
}

// routeVMs leads each address that is or stands for a VM of this host to the gate, and no other.
func (f *Filter) routeVMs() error {
	h := f.net.host
	gate, err := h.LinkByName(gateName)
	if err != nil {
		return err
	}
	missing := map[policy.Addr]bool{natAlias: true}
	for _, r := range f.instance.rooms.byVM {
		missing[r.addr] = true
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
			err = errors.Join(err, f.closeRoute(&route))
		}
	}
	for addr := range missing {
		err = errors.Join(err, h.RouteReplace(routeTo(gate, addr)))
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
	block := netlink.NewIPNet(addr.IP().AsSlice())
	if addr == natAlias {
		block.Mask = net.CIDRMask(aliasBits, 32)
	}
	return &netlink.Route{LinkIndex: gate.Attrs().Index, Dst: block, Scope: netlink.SCOPE_LINK, Protocol: routeProtocol}
}

const routeProtocol = unix.RTPROT_STATIC

func addrOf(ip []byte) policy.Addr {
	return policy.Addr(binary.BigEndian.Uint32(ip[len(ip)-4:]))
}

func raiseSetting(name string, least int) error {
	text, err := os.ReadFile("/proc/sys/net/" + name)
	if now, _ := strconv.Atoi(string(bytes.TrimSpace(text))); err != nil || now >= least {
		return err
	}
	return os.WriteFile("/proc/sys/net/"+name, []byte(strconv.Itoa(least)), 0)
}
