package device

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// ListAgain repeats a dump that a change in the kernel has interrupted.
func ListAgain[T any](list func() ([]T, error)) ([]T, error) {
	for {
		if items, err := list(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			return items, err
		}
	}
}

// HostNetwork is what the host has, as of one look.
type HostNetwork struct {
	Links  []netlink.Link
	addrs  []netlink.Addr
	routes []netlink.Route // of all tables
}

// ReadHostNetwork takes that look.
func ReadHostNetwork(h *netlink.Handle) (n HostNetwork, _ error) {
	var linksErr, addrsErr, routesErr error
	n.Links, linksErr = ListAgain(h.LinkList)
	n.addrs, addrsErr = ListAgain(func() ([]netlink.Addr, error) { return h.AddrList(nil, netlink.FAMILY_V4) })
	n.routes, routesErr = ListAgain(func() ([]netlink.Route, error) {
		return h.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Table: unix.RT_TABLE_UNSPEC}, netlink.RT_FILTER_TABLE)
	})
	return n, errors.Join(linksErr, addrsErr, routesErr)
}

// Has reports whether an address is one of the host's own.
func (n HostNetwork) Has(addr policy.Addr) bool {
	return slices.ContainsFunc(n.addrs, func(a netlink.Addr) bool { return AddrOf(a.IP) == addr })
}

// TunnelPorts are the UDP ports that the host's VXLAN and Geneve devices send to.
func (n HostNetwork) TunnelPorts() (ports []uint16) {
	for _, link := range n.Links {
		switch tunnel := link.(type) {
		case *netlink.Vxlan:
			ports = append(ports, uint16(tunnel.Port))
		case *netlink.Geneve:
			ports = append(ports, tunnel.Dport)
		}
	}
	slices.Sort(ports)
	return slices.Compact(ports)
}

// Uplinks are the devices that have an address, or lead to a router. That leaves out the ports of bridges, bonds and most containers.
func (n HostNetwork) Uplinks() map[int]bool {
	found := map[int]bool{}
	for _, a := range n.addrs {
		found[a.LinkIndex] = true
	}
	for _, r := range n.routes {
		if r.Gw != nil || r.Via != nil || r.Dst == nil || r.Dst.IP.IsUnspecified() {
			found[r.LinkIndex] = true
		}
		for _, hop := range r.MultiPath {
			found[hop.LinkIndex] = true
		}
	}
	return found
}

// DefaultSource is the address that the host of the calling thread would call the Internet from. It is not valid if the host has no route there.
func DefaultSource() netip.Addr {
	// Nothing is sent to this address. It is reserved and out of use, so only a default route leads there.
	routes, err := netlink.RouteGet(net.IPv4(192, 88, 99, 1))
	if err != nil || len(routes) == 0 || !routes[0].Src.IsGlobalUnicast() {
		return netip.Addr{}
	}
	return AddrOf(routes[0].Src).IP()
}

// AddrOf reads an IPv4 address in either of its lengths.
func AddrOf(ip []byte) policy.Addr {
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

// RaiseSetting sets one of the calling thread's network settings, unless it is already as high.
func RaiseSetting(name string, least int) error {
	if now, err := readSetting(name); err != nil || now >= least {
		return err
	}
	return os.WriteFile(settingsDir+name, []byte(strconv.Itoa(least)), 0)
}
