package kernel

import (
	"errors"
	"fmt"
	"strings"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/flow"
)

// replaceRelease023 takes over the ports that release 0.2.3 left on the host, and removes its tables, routing rules and tunnel.
// The ports go first, so the old tables judge them for as long as they are there. The tunnel goes last, since it is the sign of that release.
func (p *plumbing) replaceRelease023() error {
	const portRoutes, tunnelRoutes = 7701, 7702
	tunnel, _ := p.host.LinkByName(gateName)
	if _, isOld := tunnel.(*netlink.Vxlan); !isOld {
		return nil
	}
	links, err := p.host.LinkList()
	for _, link := range links {
		if strings.HasPrefix(link.Attrs().Name, portPrefix) {
			err = errors.Join(err, p.takePort(link))
		}
	}
	if err == nil {
		err = deleteTables(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade"}, &nftables.Table{Family: nftables.TableFamilyNetdev, Name: "palisade"})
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

// takePort moves a port to the switch. Its one permanent neighbour is its VM, whose size it does not tell.
func (p *plumbing) takePort(link netlink.Link) error {
	neighbours, err := p.host.NeighList(link.Attrs().Index, netlink.FAMILY_V4)
	for _, n := range neighbours {
		if n.State == netlink.NUD_PERMANENT {
			err = errors.Join(err, p.host.LinkSetAlias(link, identity{addr: addrOf(n.IP), records: flow.MinRoom}.alias()))
		}
	}
	if err != nil {
		return err
	}
	return p.host.LinkSetNsFd(link, int(p.switchNet.FD()))
}
