package nftables

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// Gateway is every VM's next hop. It is no address of the host's, which answers ARP for it as a proxy.
var Gateway = netip.AddrFrom4([4]byte{169, 254, 1, 1})

// GatewayMAC is the address of the host's end of every port.
var GatewayMAC = net.HardwareAddr{0xfe, 0x70, 0x61, 0x6c, 0x69, 0x01}

const (
	tunnelName = "palisade0"
	portPrefix = "pvm"

	// The routing tables, and the priority of the first rule that leads to them.
	portRoutes   = 7701
	tunnelRoutes = 7702
	firstRule    = 77
)

// PortName is the name that the host's end of a VM's veth pair, or its tap device, must have.
func PortName(vm id.VM) string { return fmt.Sprintf("%s%010x", portPrefix, uint64(vm)) }

// Attach puts the device PortName(vm), in the calling thread's network namespace, behind the
// filter and brings it up. It must be down until then. Deleting the device undoes it all.
//
// The port has no address, and the only route to the VM is one for judged packets. So
// the reverse path check refuses all that the VM sends unless the filter has passed it.
func Attach(vm id.VM, addr policy.Addr) error {
	return attach(vm, addr, func() error { return nil })
}

// attach adds the route only after listen, so that no flow is tracked whose first packet the VM could not have had.
func attach(vm id.VM, addr policy.Addr, listen func() error) error {
	name, mac := PortName(vm), vm.MAC()
	link, err := netlink.LinkByName(name)
	if err != nil {
		return fmt.Errorf("finding the port %s: %w", name, err)
	}
	index := link.Attrs().Index
	const neverForOwnAddresses = 8
	err = errors.Join(
		isolate(name),
		writeSetting("ipv4/conf/"+name+"/arp_ignore", neverForOwnAddresses),
		writeSetting("ipv4/neigh/"+name+"/proxy_delay", 0),
		netlink.LinkSetMTU(link, packet.MTU),
		netlink.LinkSetHardwareAddr(link, GatewayMAC),
	)
	if err == nil {
		err = errors.Join(
			netlink.LinkSetUp(link),
			netlink.NeighSet(&netlink.Neigh{LinkIndex: index, IP: Gateway.AsSlice(), Flags: netlink.NTF_PROXY}),
			netlink.NeighSet(&netlink.Neigh{LinkIndex: index, IP: addr.IP().AsSlice(), HardwareAddr: mac[:], State: netlink.NUD_PERMANENT}),
		)
	}
	if err == nil {
		err = listen()
	}
	if err == nil {
		err = netlink.RouteReplace(&netlink.Route{LinkIndex: index, Dst: oneAddress(addr.IP()), Table: portRoutes, Scope: netlink.SCOPE_LINK})
	}
	if err != nil {
		return fmt.Errorf("attaching the port %s: %w", name, err)
	}
	return nil
}

// Plug gives a VM a veth pair whose far end is the device of that name in its own
// namespace. up must bring that end up. When Plug returns, packets can pass both ways.
func Plug(vm id.VM, addr policy.Addr, guest *namespace.Net, device string, up func() error) error {
	mac := vm.MAC()
	err := namespace.Link(namespace.End{Name: PortName(vm), MAC: GatewayMAC}, namespace.End{Name: device, MAC: mac[:]}, guest, packet.MTU)
	if err != nil {
		return err
	}
	return attach(vm, addr, func() error {
		if err := up(); err != nil {
			return err
		}
		return namespace.AwaitCarrier(PortName(vm))
	})
}

// Unplug deletes a VM's port, if it has one.
func Unplug(vm id.VM) error { return namespace.DeleteDevice(PortName(vm)) }

// Remove takes the filter and all its ports out of the calling thread's network
// namespace, as a reboot would. The routing rules stay, and lead nowhere.
func Remove() error {
	conn, err := nft.Dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	var b nft.Batch
	b.DeleteTable(table)
	b.DeleteTable(gate)
	return errors.Join(conn.Commit(&b), namespace.DeleteDevices(isOurs))
}

func isOurs(device string) bool { return device == tunnelName || strings.HasPrefix(device, portPrefix) }

func oneAddress(a netip.Addr) *net.IPNet { return netlink.NewIPNet(a.AsSlice()) }

// plumb makes the tunnel device and the routing rules, or finds them made.
func plumb(tunnel policy.Endpoint) error {
	own, err := netlink.AddrList(nil, netlink.FAMILY_V4)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	if !slices.ContainsFunc(own, func(a netlink.Addr) bool { return a.IP.Equal(tunnel.Addr.IP().AsSlice()) }) {
		return fmt.Errorf("the tunnel's address %s is not one of this host's", tunnel.Addr)
	}
	link, err := tunnelDevice(tunnel.Port)
	if err != nil {
		return err
	}
	if err := errors.Join(writeSetting("ipv4/ip_forward", 1), isolate(tunnelName)); err != nil {
		return err
	}
	if err := netlink.LinkSetUp(link); err != nil {
		return fmt.Errorf("listening for the tunnel on UDP port %d: %w", tunnel.Port, err)
	}
	index := link.Attrs().Index
	err = errors.Join(
		netlink.NeighSet(&netlink.Neigh{LinkIndex: index, IP: Gateway.AsSlice(), HardwareAddr: GatewayMAC, State: netlink.NUD_PERMANENT}),
		netlink.RouteReplace(&netlink.Route{
			LinkIndex: index, Table: tunnelRoutes, Gw: Gateway.AsSlice(), Flags: int(netlink.FLAG_ONLINK),
			Encap: blankTunnel(tunnel.Addr),
		}),
	)
	if err != nil {
		return lacking("LWTUNNEL and IP_MULTIPLE_TABLES", err)
	}
	return addRules()
}

func tunnelDevice(port uint16) (netlink.Link, error) {
	if link, err := netlink.LinkByName(tunnelName); err == nil {
		if v, ok := link.(*netlink.Vxlan); ok && v.FlowBased && v.Port == int(port) {
			return link, nil
		}
		if err := netlink.LinkDel(link); err != nil {
			return nil, fmt.Errorf("replacing the device %s: %w", tunnelName, err)
		}
	}
	link := &netlink.Vxlan{LinkAttrs: netlink.NewLinkAttrs(), FlowBased: true, Port: int(port)}
	// udev replaces an address that the kernel chose, which erases the device's neighbours, permanent ones too.
	link.Name, link.MTU, link.HardwareAddr = tunnelName, packet.MTU, randomMAC()
	return link, lacking("VXLAN", netlink.LinkAdd(link))
}

// randomMAC differs from host to host, as it must: a tunnel device drops frames that come from its own address.
func randomMAC() net.HardwareAddr {
	const localUnicast = 0x02
	mac := net.HardwareAddr{localUnicast, 0, 0, 0, 0, 0}
	_, _ = rand.Read(mac[1:]) // never fails
	return mac
}

// addRules leads judged packets to the tables. The kernel's reverse path check
// looks the same packet up with its addresses and its devices exchanged.
func addRules() error {
	marked := func(r *netlink.Rule, want, mask uint32) { r.Mark, r.Mask = want, &mask }
	const judged = markOurs | markJudged
	for i, set := range []func(*netlink.Rule){
		func(r *netlink.Rule) { marked(r, judged, markStage); r.IifName, r.Table = tunnelName, portRoutes },
		func(r *netlink.Rule) { marked(r, judged, markStage); r.Table = tunnelRoutes },
		func(r *netlink.Rule) { marked(r, judged|markDirect, markStage); r.Table = portRoutes },
		// The kernel answers ARP for the gateway only if it has a route there, and back.
		func(r *netlink.Rule) { r.Src, r.IifName, r.Table = oneAddress(Gateway), tunnelName, portRoutes },
		func(r *netlink.Rule) { r.Dst, r.Table = oneAddress(Gateway), tunnelRoutes },
	} {
		r := netlink.NewRule()
		// systemd-networkd deletes other programs' rules, but not the kernel's.
		r.Family, r.Priority, r.Protocol = netlink.FAMILY_V4, firstRule+i, unix.RTPROT_KERNEL
		set(r)
		if err := netlink.RuleAdd(r); err != nil && !errors.Is(err, unix.EEXIST) {
			return lacking("IP_MULTIPLE_TABLES", err)
		}
	}
	// Until the host reboots, it keeps the rule of releases before 0.2.1, which took the gateway's address from any device.
	rules, err := netlink.RuleList(netlink.FAMILY_V4)
	for _, r := range rules {
		if r.Table == portRoutes && r.Src != nil && r.IifName == "" {
			err = errors.Join(err, netlink.RuleDel(&r))
		}
	}
	return err
}

// blankTunnel has the tunnel device send a datagram from and to this address, for encapsulate to fill in.
// The netlink package has no type for IPv4 tunnels.
type blankTunnel policy.Addr

func (blankTunnel) Type() int                    { return nl.LWTUNNEL_ENCAP_IP }
func (blankTunnel) Decode([]byte) error          { return errors.ErrUnsupported }
func (t blankTunnel) String() string             { return policy.Addr(t).String() }
func (t blankTunnel) Equal(o netlink.Encap) bool { return o == t }

func (t blankTunnel) Encode() ([]byte, error) {
	const dst, src, ttl = 2, 3, 4 // LWTUNNEL_IP_*
	self := addrBytes(policy.Addr(t))
	return slices.Concat(nl.NewRtAttr(dst, self).Serialize(), nl.NewRtAttr(src, self).Serialize(), nl.NewRtAttr(ttl, []byte{64}).Serialize()), nil
}
