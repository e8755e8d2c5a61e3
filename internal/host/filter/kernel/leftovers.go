package kernel

import (
	"errors"
	"fmt"
	"strings"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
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
	port.tenant, port.addr = f.instance.tables.findLocal(port.vm)
	if port.tenant == 0 {
		return nil
	}
	port.records = flow.MinRoom
	link.Attrs().Alias = port.alias()
	return errors.Join(f.net.inside.LinkSetMTU(link, packet.MTU), f.net.inside.LinkSetAlias(link, port.alias()))
}
