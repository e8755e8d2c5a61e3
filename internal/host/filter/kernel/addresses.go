package kernel

import (
	"errors"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// noteOthers keeps, for State, the addresses at which other machines may reach the host.
func (f *Filter) noteOthers(addrs []netlink.Addr) error {
	links, err := f.net.host.LinkList()
	for errors.Is(err, netlink.ErrDumpInterrupted) {
		links, err = f.net.host.LinkList()
	}
	if err != nil {
		return err
	}
	var others []policy.Addr
	for _, a := range addrs {
		if a.Scope != unix.RT_SCOPE_HOST && a.IP.IsGlobalUnicast() && addrOf(a.IP) != f.net.tunnel.Addr && !isInnerBridge(links, a.LinkIndex) {
			others = append(others, addrOf(a.IP))
		}
	}
	f.others.Store(&others)
	return nil
}

// isInnerBridge reports whether a device joins only the host's own containers or guests, as docker0 does.
// Elsewhere its address may be any other machine's.
func isInnerBridge(links []netlink.Link, index int) bool {
	isIt := func(l netlink.Link) bool { return l.Attrs().Index == index && l.Type() == "bridge" }
	leadsOut := func(l netlink.Link) bool {
		return l.Attrs().MasterIndex == index && l.Type() != "veth" && l.Type() != "tuntap"
	}
	return slices.ContainsFunc(links, isIt) && !slices.ContainsFunc(links, leadsOut)
}
