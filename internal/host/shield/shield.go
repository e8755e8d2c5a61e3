// Package shield keeps VMs from an address of this machine until every host bars them from it.
//
// A VM's host cannot do that alone, since it must pass packets to a stranger's address, and does not hear at once that one of
// the cluster's machines has gained it. Nor can the machine tell VMs' packets by their source, which routers may translate.
// So it drops the calls that come with a TTL of policy.MaxOutsideTTL or less, as all of theirs do.
package shield

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
)

// A Shield is the tables of the network namespace in which its methods are called. One of them outlasts it.
type Shield struct {
	// Files are the reachable.Lists of the machine's nodes. With none, there is no table.
	Files []string
	// Boot names this boot of the machine.
	Boot string
	// Management are the networks that may call any address.
	Management []netip.Prefix

	tables    tables
	refreshed bool
	written   *netipx.IPSet
}

// Refresh brings the table up to date, and repairs it. While a list cannot be read, it holds to what it last wrote of the addresses that the machine still has, or else does without that list.
func (s *Shield) Refresh() error {
	open, unread := s.open()
	if unread != nil && s.written != nil {
		open = stillOwn(s.written)
	}
	var err error
	switch {
	case open == nil && s.refreshed && s.written == nil:
	case open == nil:
		err = errors.Join(s.Close(), Lower())
	case s.written == nil || !s.written.Equal(open) || !s.tables.intact():
		var management netipx.IPSetBuilder
		for _, p := range s.Management {
			management.AddPrefix(p)
		}
		var sources *netipx.IPSet
		if sources, err = management.IPSet(); err == nil {
			err = s.tables.write(open, sources)
		}
	}
	if err == nil {
		s.refreshed, s.written = true, open
	}
	return errors.Join(unread, err)
}

// Close leaves only the table that a reload of the firewall removes, as the end of the process does.
func (s *Shield) Close() error { return s.tables.release() }

// open returns nil if no node has a list. With an error, it returns what it could read.
func (s *Shield) open() (*netipx.IPSet, error) {
	var lists []*reachable.List
	var listed bool
	var unread error
	for _, file := range s.Files {
		list, err := reachable.Read(file)
		listed, unread = listed || list != nil || err != nil, errors.Join(unread, err)
		if list != nil {
			lists = append(lists, list)
		}
	}
	if !listed {
		return nil, nil
	}
	_, forVMs, unlisted := Addresses()
	open, invalid := withNonUnicast(slices.Concat(reachable.Admitted(s.Boot, lists...), forVMs)).IPSet()
	return open, errors.Join(unread, unlisted, invalid)
}

func withNonUnicast(addrs []netip.Addr) *netipx.IPSetBuilder {
	set := new(netipx.IPSetBuilder)
	for _, a := range addrs {
		set.Add(a)
	}
	for _, block := range policy.NotUnicastBlocks {
		set.AddPrefix(netip.PrefixFrom(block.Addr.IP(), int(block.Bits)))
	}
	return set
}

// stillOwn leaves out the addresses that the machine has lost, since the cluster may open those.
func stillOwn(open *netipx.IPSet) *netipx.IPSet {
	own, forVMs, err := Addresses()
	if err != nil {
		return open
	}
	set := withNonUnicast(slices.Concat(own, forVMs))
	set.Intersect(open)
	kept, _ := set.IPSet() // Its addresses are the kernel's, and so valid.
	return kept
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
