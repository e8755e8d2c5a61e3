package kernel

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

// uplinks keeps the host ready to masquerade. An uplink is a device by which masqueraded packets may leave, and answers come.
type uplinks struct {
	// shared says that the NAT address is one of the host's own, so that the uplinks need their programs.
	// It stays set while the address is away, as in a restart of the host's networking.
	shared bool
	// known has the devices that have been uplinks since the agent started, so a route that flaps costs no packet. It is nil before the first look.
	known map[int]bool
	// shadowed is what shadowedPorts said at shadowedAt.
	shadowed   string
	shadowedAt time.Time
}

// uplinkHandle tells the uplinks' programs from the operator's own filters, beside which they run.
const uplinkHandle = 0x5041

type uplinkPrograms struct{ in, out *loaded }

func (p uplinkPrograms) hooks(link netlink.Link) []hook {
	hooks := []hook{{netlink.HANDLE_MIN_INGRESS, uplinkHandle, p.in}, {netlink.HANDLE_MIN_EGRESS, uplinkHandle, p.out}}
	if link.Attrs().Index == program.LoopbackDevice {
		return hooks[:1]
	}
	return hooks
}

// linkLen is how many bytes a device's packets have before their IP header.
func linkLen(link netlink.Link) int {
	if kind := link.Attrs().EncapType; kind == "ether" || kind == "loopback" {
		return program.EthLen
	}
	return 0
}

// listAgain repeats a dump that a change in the kernel has interrupted.
func listAgain[T any](list func() ([]T, error)) ([]T, error) {
	for {
		if items, err := list(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			return items, err
		}
	}
}

// hostNetwork is what the host has, as of one look.
type hostNetwork struct {
	links  []netlink.Link
	addrs  []netlink.Addr
	routes []netlink.Route // of all tables
}

func readHostNetwork(h *netlink.Handle) (n hostNetwork, _ error) {
	var linksErr, addrsErr, routesErr error
	n.links, linksErr = listAgain(h.LinkList)
	n.addrs, addrsErr = listAgain(func() ([]netlink.Addr, error) { return h.AddrList(nil, netlink.FAMILY_V4) })
	n.routes, routesErr = listAgain(func() ([]netlink.Route, error) {
		return h.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Table: unix.RT_TABLE_UNSPEC}, netlink.RT_FILTER_TABLE)
	})
	return n, errors.Join(linksErr, addrsErr, routesErr)
}

func (n hostNetwork) has(addr policy.Addr) bool {
	return slices.ContainsFunc(n.addrs, func(a netlink.Addr) bool { return addrOf(a.IP) == addr })
}

// uplinks are the devices that have an address, or lead to a router. That leaves out the ports of bridges, bonds and most containers.
func (n hostNetwork) uplinks() map[int]bool {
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

// repairUplinks lets masqueraded packets leave by the host's uplinks. If one of those cannot have its programs, it lets none leave:
// the host could send from a VM's port there, and the VM would get the answer.
func (f *Filter) repairUplinks(n hostNetwork, gate netlink.Link) error {
	u, h, in := &f.net.uplinks, f.net.host, f.instance
	first, wanted := u.known == nil, n.uplinks()
	maps.Copy(wanted, u.known)
	u.shared = u.shared || !f.cfg.NATIsRouted || n.has(in.nat.Config.Addr)
	u.known = map[int]bool{}
	var faults []string
	in.nat.Shared.Gate = uint32(gate.Attrs().Index)
	var err error
	for _, link := range n.links {
		isUplink := wanted[link.Attrs().Index] && link.Attrs().Name != gateName
		var failed error
		if isUplink && u.shared {
			failed = attachBeside(h, link, in.uplinkPrograms[linkLen(link)].hooks(link)...)
		} else if first {
			err = errors.Join(err, detachFromUplink(h, link))
		}
		if failed != nil && !errors.Is(failed, unix.ENODEV) {
			faults = append(faults, "its VMs are not masqueraded: "+failed.Error())
		}
		if isUplink {
			u.known[link.Attrs().Index] = true
		}
	}
	if !f.cfg.NATIsRouted && !n.has(in.nat.Config.Addr) {
		faults = append(faults, fmt.Sprintf("it no longer has its NAT address %s: restart its agent with another --nat-address", in.nat.Config.Addr))
	}
	open := u.known
	if len(faults) > 0 {
		open = nil
	}
	err = errors.Join(err, in.openUplinks(open), f.net.hostNet.Do(func() error {
		if !u.shared {
			return nil
		}
		u.findShadowed(in.nat.Config)
		return errors.Join(admitOwnAddress(h, n, gate), reservePorts())
	}))
	if u.shadowed != "" {
		faults = append(faults, u.shadowed)
	}
	f.faults.Store(&faults)
	return err
}

// findShadowed does not look each time, since Linux walks all of the machine's connections to answer.
func (u *uplinks) findShadowed(config nat.Config) {
	const every = 2 * time.Second
	if time.Since(u.shadowedAt) < every {
		return
	}
	var err error
	u.shadowedAt = time.Now()
	if u.shadowed, err = shadowedPorts(config); err != nil {
		u.shadowed = "its agent failed in " + err.Error()
	}
}

// attachBeside puts programs on one of the operator's devices, ahead of its other filters, and removes nothing.
func attachBeside(h *netlink.Handle, link netlink.Link, hooks ...hook) error {
	// A plain ingress qdisc would take the program for leaving packets too, and run it on arriving ones.
	if hasPlainIngress(h, link) {
		return plainIngressError(link)
	}
	if err := putHooks(h, link, hooks); err != nil {
		return fmt.Errorf("the device %s cannot have a bpf filter at priority 1: %w", link.Attrs().Name, err)
	}
	return nil
}

func hasPlainIngress(h *netlink.Handle, link netlink.Link) bool {
	qdiscs, _ := listAgain(func() ([]netlink.Qdisc, error) { return h.QdiscList(link) }) // If that fails, so does the next request.
	return slices.ContainsFunc(qdiscs, func(q netlink.Qdisc) bool { return q.Type() == "ingress" })
}

func plainIngressError(link netlink.Link) error {
	return fmt.Errorf("the device %s has a plain ingress qdisc: replace that with clsact, or give the host a second address with --nat-address", link.Attrs().Name)
}

// detachFromUplink removes the programs that an earlier agent left on a device.
func detachFromUplink(h *netlink.Handle, link netlink.Link) (err error) {
	for _, parent := range []uint32{netlink.HANDLE_MIN_INGRESS, netlink.HANDLE_MIN_EGRESS} {
		filters, _ := h.FilterList(link, parent) // The device may have gone.
		for _, f := range filters {
			if b, ok := f.(*netlink.BpfFilter); ok && b.Handle == uplinkHandle {
				err = errors.Join(err, h.FilterDel(b))
			}
		}
	}
	return err
}

// gateAddr is no use to anyone. Linux checks a packet's source strictly on a device that has no address, whatever its settings.
const gateAddr policy.Addr = 169<<24 | 254<<16 | 2<<8 | 1

// admitOwnAddress has the host forward what comes from the gate with one of its own addresses as the source.
func admitOwnAddress(h *netlink.Handle, n hostNetwork, gate netlink.Link) error {
	const loose = 2 // Linux goes by the higher of the device's rp_filter and the host's.
	err := errors.Join(raiseSetting("ipv4/conf/"+gateName+"/accept_local", 1), raiseSetting("ipv4/conf/"+gateName+"/rp_filter", loose))
	if !n.has(gateAddr) {
		err = errors.Join(err, h.AddrReplace(gate, &netlink.Addr{IPNet: netlink.NewIPNet(gateAddr.IP().AsSlice()), Scope: unix.RT_SCOPE_HOST}))
	}
	return err
}

// reservePorts keeps the host's sockets from being given the VMs' ports, however wide its own range is.
func reservePorts() error {
	const path = "/proc/sys/net/ipv4/ip_local_reserved_ports"
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	reserved := strings.FieldsFunc(string(text), func(r rune) bool { return r == ',' || r == '\n' })
	missing := slices.DeleteFunc([]nat.Ports{nat.Shared, nat.Private}, func(ours nat.Ports) bool {
		return slices.ContainsFunc(reserved, func(text string) bool {
			r, _ := nat.ParsePorts(text) // Linux wrote it.
			return r.Has(ours.First) && r.Has(ours.Last)
		})
	})
	if len(missing) == 0 {
		return nil
	}
	for _, r := range missing {
		reserved = append(reserved, r.String())
	}
	return os.WriteFile(path, []byte(strings.Join(reserved, ",")), 0)
}
