package kernel

import (
	"errors"
	"fmt"
	"strings"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// replaceRelease023 moves the ports that release 0.2.3 left on the host to the switch, where they pass nothing until Adopt.
// The ports go first, so the old tables judge them for as long as they are there. The tunnel goes last, since it is the sign of that release.
func (p *plumbing) replaceRelease023() error {
	const portRoutes, tunnelRoutes = 7701, 7702
	tunnel, _ := p.host.LinkByName(gateName)
	if _, isOld := tunnel.(*netlink.Vxlan); !isOld {
		return nil
	}
	err := eachPort(p.host, func(port netlink.Link) error { return p.host.LinkSetNsFd(port, int(p.switchNet.FD())) })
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

// Adopt implements filter.Adopter. A port of release 0.2.3 tells neither its VM's tenant nor its size.
func (f *Filter) Adopt(specs []vm.Spec) (err error) {
	for _, spec := range specs {
		if link, missing := f.net.inside.LinkByName(portName(spec.ID)); missing == nil && link.Attrs().Alias == "" {
			err = errors.Join(err, f.Plug(spec, func(string) error { return nil }))
		}
	}
	return err
}
