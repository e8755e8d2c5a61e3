// Package shield keeps a machine from taking calls at an address until every host bars VMs from it.
//
// A VM's host cannot do that alone, since it must pass packets to a stranger's address, and does not hear at once that one of
// the cluster's machines has gained it. Nor can the machine tell VMs' packets from others, since routers may translate them.
package shield

import (
	"errors"
	"net/netip"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/node/reachable"
)

// A Shield is the table of the network namespace in which its methods are called. The table outlasts it.
type Shield struct {
	// Files are the reachable.Lists of the machine's nodes. With none, there is no table.
	Files []string
	// Management are the networks that may call any address.
	Management []netip.Prefix

	refreshed bool
	written   *netipx.IPSet
}

// Refresh brings the table up to date, and repairs it. After an error the table is as it was.
func (s *Shield) Refresh() error {
	open, err := s.open()
	switch {
	case err != nil:
	case open == nil && s.refreshed && s.written == nil:
	case open == nil:
		err = Lower()
	case s.written == nil || !s.written.Equal(open) || !intact():
		var management netipx.IPSetBuilder
		for _, p := range s.Management {
			management.AddPrefix(p)
		}
		var sources *netipx.IPSet
		if sources, err = management.IPSet(); err == nil {
			err = write(open, sources)
		}
	}
	if err == nil {
		s.refreshed, s.written = true, open
	}
	return err
}

// open returns nil if no node has a list.
func (s *Shield) open() (*netipx.IPSet, error) {
	var set netipx.IPSetBuilder
	var listed bool
	for _, file := range s.Files {
		list, err := reachable.Read(file)
		if err != nil {
			return nil, err
		}
		if list == nil {
			continue
		}
		listed = true
		for _, p := range list.Networks {
			set.AddPrefix(p)
		}
		for _, a := range list.Addresses {
			set.Add(a)
		}
	}
	if !listed {
		return nil, nil
	}
	_, forVMs, err := Addresses()
	if err != nil {
		return nil, err
	}
	for _, a := range forVMs {
		set.Add(a)
	}
	return set.IPSet()
}

// Addresses lists the machine's IPv4 addresses. The operator marks one that is meant for VMs by giving it "scope host".
func Addresses() (own, forVMs []netip.Addr, _ error) {
	all, err := netlink.AddrList(nil, netlink.FAMILY_V4)
	for errors.Is(err, netlink.ErrDumpInterrupted) {
		all, err = netlink.AddrList(nil, netlink.FAMILY_V4)
	}
	for _, a := range all {
		if addr := netip.AddrFrom4([4]byte(a.IP.To4())); a.Scope == unix.RT_SCOPE_HOST {
			forVMs = append(forVMs, addr)
		} else {
			own = append(own, addr)
		}
	}
	return own, forVMs, err
}
