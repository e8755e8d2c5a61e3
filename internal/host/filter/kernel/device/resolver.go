package device

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// The host's resolver listens in a namespace of its own, whose one device leads to the switch. So a VM's query meets none of the host's sockets, routes or rules.

// ResolverName is that of both ends of that veth pair.
const ResolverName = "resolver"

// OpenResolver takes over that namespace, or makes one.
func (s *Switch) OpenResolver(program *bpf.Loaded) error {
	if s.Resolver == nil {
		n, err := namespace.Pinned(filepath.Join(s.Dir, resolverFile))
		if err != nil {
			if n, err = namespace.New(); err != nil {
				return err
			}
		}
		s.Resolver = n
	}
	return s.connectResolver(program)
}

func (s *Switch) connectResolver(program *bpf.Loaded) error {
	if s.Resolver == nil {
		return nil
	}
	// The route is the last thing that linkResolver makes, and goes with either device.
	var routes []netlink.Route
	err := s.Resolver.Do(func() (err error) {
		routes, err = netlink.RouteList(nil, netlink.FAMILY_V4)
		return err
	})
	if err == nil && len(routes) == 0 {
		err = s.linkResolver()
	}
	link, missing := s.Inside.LinkByIndex(layout.NamesDevice)
	if err = errors.Join(err, missing); err != nil {
		return fmt.Errorf("making the device %s: %w", ResolverName, err)
	}
	return errors.Join(Attach(s.Inside, link, Arriving(program)), s.Resolver.Pin(filepath.Join(s.Dir, resolverFile)))
}

func (s *Switch) linkResolver() error {
	veth := netlink.NewVeth(netlink.LinkAttrs{Name: ResolverName, Index: layout.NamesDevice, MTU: packet.MTU, TxQLen: -1, NumTxQueues: 1, NumRxQueues: 1})
	veth.PeerName, veth.PeerHardwareAddr, veth.PeerNamespace = ResolverName, driver.GatewayMAC, s.Resolver.FD()
	_ = s.Inside.LinkDel(veth) // There may be none.
	if err := s.Inside.LinkAdd(veth); err != nil {
		return err
	}
	if err := s.Inside.LinkSetUp(veth); err != nil {
		return err
	}
	// The program heeds no answer's next hop, so any will do.
	err := s.Resolver.Do(func() error {
		return namespace.Configure(ResolverName, driver.Gateway, driver.Gateway.Next(), driver.GatewayMAC)
	})
	if err != nil {
		return err
	}
	return s.Net.Do(func() error { return namespace.AwaitCarrier(ResolverName) })
}
