package kernel

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// An earlier release's kernel state is replaced, and never taken over. Only its guests' ports are kept.

// unidentified is the alias of a port that names only its VM. It passes nothing until the policy says whose that is.
const unidentified = "unidentified"

// clearRelease023 moves the ports that release 0.2.3 left on the host to the switch, and removes the rest.
// The ports go first, so the old tables judge them for as long as they are there. The tunnel goes last, since it is the sign of that release.
func (p *plumbing) clearRelease023() error {
	const portRoutes, tunnelRoutes = 7701, 7702
	tunnel, _ := p.host.LinkByName(gateName)
	if _, isOld := tunnel.(*netlink.Vxlan); !isOld {
		return nil
	}
	err := eachPort(p.host, func(port netlink.Link) error {
		return errors.Join(p.host.LinkSetAlias(port, unidentified), p.host.LinkSetNsFd(port, int(p.switchNet.FD())))
	})
	if err == nil {
		// A guest's DHCP cannot be served on a device that is down.
		err = errors.Join(eachPort(p.inside, p.inside.LinkSetUp),
			deleteTables(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade"}, &nftables.Table{Family: nftables.TableFamilyNetdev, Name: "palisade"}))
	}
	rules, listErr := p.host.RuleList(netlink.FAMILY_V4)
	for _, r := range rules {
		if r.Table == portRoutes || r.Table == tunnelRoutes {
			err = errors.Join(err, p.host.RuleDel(&r))
		}
	}
	if err = errors.Join(err, listErr); err != nil {
		return fmt.Errorf("replacing the filter of release 0.2.3: %w", err)
	}
	return p.host.LinkDel(tunnel)
}

func eachPort(h *netlink.Handle, do func(netlink.Link) error) error {
	links, err := h.LinkList()
	for _, link := range links {
		if strings.HasPrefix(link.Attrs().Name, portPrefix) {
			err = errors.Join(err, do(link))
		}
	}
	return err
}

// identifyByPolicy gives a port its alias, once the policy has its VM on this host. The VM has the smallest room until it next starts.
func (f *Filter) identifyByPolicy(link netlink.Link) error {
	port, _ := identify(link)
	port.Tenant, port.Addr = f.instance.tables.FindLocal(port.VM)
	if port.Tenant == 0 {
		return nil
	}
	port.Records = flow.MinRoom
	link.Attrs().Alias = aliasOf(port)
	return errors.Join(f.net.inside.LinkSetMTU(link, packet.MTU), f.net.inside.LinkSetAlias(link, aliasOf(port)))
}

// replaceGate puts the instance's programs on the gate. Whatever was masqueraded by other means ends, and its ports rest.
// The old programs go last, since they lead to those ports: if the agent is killed, the next does the work again.
func (f *Filter) replaceGate(gate netlink.Link) error {
	p, in := f.net, f.instance
	if there, _ := arriving(in.gateOut).isOn(p.host, gate); !there { // If that fails, so does attach.
		if err := errors.Join(in.inheritFromGate(p.host, gate), f.endTrackedFlows(gate)); err != nil {
			return fmt.Errorf("putting the ports of replaced flows to rest: %w", err)
		}
	}
	if err := attach(p.host, gate, leaving(in.gateIn), arriving(in.gateOut)); err != nil || p.rules.written {
		return err
	}
	return p.hostNet.Do(func() error { return deleteTables(oldRulesTable) })
}

// oldRulesTable is that of releases 0.3.0 and 0.3.1.
var oldRulesTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade_nat"}

// inheritFromGate finds another instance's maps by its program, which keeps them though their pins are gone.
func (in *instance) inheritFromGate(h *netlink.Handle, gate netlink.Link) error {
	filters, err := h.FilterList(gate, netlink.HANDLE_MIN_INGRESS)
	for _, f := range filters {
		b, ok := f.(*netlink.BpfFilter)
		if !ok {
			continue
		}
		ids, failed := mapsOf(ebpf.ProgramID(b.Id))
		own, ownErr := mapsOf(in.gateOut.id)
		err = errors.Join(err, failed, ownErr)
		for _, id := range ids {
			if !slices.Contains(own, id) {
				err = errors.Join(err, in.inherit(id))
			}
		}
	}
	return err
}

func mapsOf(id ebpf.ProgramID) ([]ebpf.MapID, error) {
	program, err := ebpf.NewProgramFromID(id)
	if err != nil {
		return nil, err
	}
	defer program.Close()
	info, err := program.Info()
	if err != nil {
		return nil, err
	}
	ids, _ := info.MapIDs()
	return ids, nil
}

// inherit has the ports that one of a replaced instance's maps names rest in this one. It reads no mapping's value, whose layout may differ.
func (in *instance) inherit(id ebpf.MapID) error {
	old, err := ebpf.NewMapFromID(id)
	if err != nil {
		return err
	}
	defer old.Close()
	info, err := old.Info()
	if err != nil {
		return err
	}
	switch info.Name {
	case "nat_private":
		rests := unsafe.Pointer(new(layout.PortRests))
		return errors.Join(old.Lookup(uint32(0), rests), in.nat.Private.Put(uint32(0), rests))
	case "nat_mappings", "nat_resting":
		var k layout.MappingKey
		for err = old.NextKey(nil, unsafe.Pointer(&k)); err == nil; err = old.NextKey(unsafe.Pointer(&k), unsafe.Pointer(&k)) {
			if err := in.restUnowned(k); err != nil {
				return err
			}
		}
		if !errors.Is(err, ebpf.ErrKeyNotExist) {
			return err
		}
	}
	return nil
}

// restUnowned has a port rest in no tenant's name, so that none is given it.
func (in *instance) restUnowned(k layout.MappingKey) error {
	return in.nat.Resting.Put(unsafe.Pointer(&k), unsafe.Pointer(&layout.Mapping{Seen: in.ticks()}))
}

// endTrackedFlows deletes the flows that release 0.3.0 had Linux masquerade, whose answers would reach an address's next owner.
func (f *Filter) endTrackedFlows(gate netlink.Link) error {
	if _, err := f.net.rules.conn.ListChain(oldRulesTable, "masquerade"); err != nil {
		return nil //nolint:nilerr // Only that release had the chain.
	}
	routes, err := listAgain(func() ([]netlink.Route, error) { return f.net.host.RouteList(gate, netlink.FAMILY_V4) })
	_, deleteErr := f.net.host.ConntrackDeleteFilters(netlink.ConntrackTable, unix.AF_INET, flowFilter(func(t *netlink.ConntrackFlow) bool {
		answer := t.Reverse
		if t.Forward.SrcIP.Equal(answer.DstIP) || !slices.ContainsFunc(routes, func(r netlink.Route) bool { return r.Dst.IP.Equal(t.Forward.SrcIP) }) {
			return false
		}
		if f.cfg.NAT.Masquerades(answer.DstPort) {
			err = errors.Join(err, f.instance.restUnowned(layout.MappingKey{
				Bits: layout.MappingKeyBits, Peer: bpf.NewBE32(uint32(addrOf(answer.SrcIP))), Proto: bpf.NewBE16(uint16(answer.Protocol)), Service: bpf.NewBE16(answer.SrcPort), Port: bpf.NewBE16(answer.DstPort),
			}))
		}
		return true
	}))
	return errors.Join(err, deleteErr)
}

type flowFilter func(*netlink.ConntrackFlow) bool

func (f flowFilter) MatchConntrackFlow(t *netlink.ConntrackFlow) bool { return f(t) }
