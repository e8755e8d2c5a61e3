package device

import (
	"errors"
	"fmt"
	"strings"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
)

// An earlier release's kernel state is replaced, and never taken over. Only its guests' ports are kept.

// Unidentified is the alias of a port that names only its VM. It passes nothing until the policy says whose that is.
const Unidentified = "unidentified"

// clearRelease023 moves the ports that release 0.2.3 left on the host to the switch, and removes the rest.
// The ports go first, so the old tables judge them for as long as they are there. The tunnel goes last, since it is the sign of that release.
func (s *Switch) clearRelease023() error {
	const portRoutes, tunnelRoutes = 7701, 7702
	tunnel, _ := s.Host.LinkByName(GateName)
	if _, isOld := tunnel.(*netlink.Vxlan); !isOld {
		return nil
	}
	err := eachPort(s.Host, func(port netlink.Link) error {
		return errors.Join(s.Host.LinkSetAlias(port, Unidentified), s.Host.LinkSetNsFd(port, int(s.Net.FD())))
	})
	if err == nil {
		// A guest's DHCP cannot be served on a device that is down.
		err = errors.Join(eachPort(s.Inside, s.Inside.LinkSetUp),
			deleteTables(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade"}, &nftables.Table{Family: nftables.TableFamilyNetdev, Name: "palisade"}))
	}
	rules, listErr := s.Host.RuleList(netlink.FAMILY_V4)
	for _, r := range rules {
		if r.Table == portRoutes || r.Table == tunnelRoutes {
			err = errors.Join(err, s.Host.RuleDel(&r))
		}
	}
	if err = errors.Join(err, listErr); err != nil {
		return fmt.Errorf("replacing the filter of release 0.2.3: %w", err)
	}
	return s.Host.LinkDel(tunnel)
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
