package kernel

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

func TestAVMHasAShareOfItsHostsNeighbours(t *testing.T) {
	s := newSite(t)
	lan := policy.AddrFrom(netip.MustParseAddr("198.19.0.0"))
	add := func(device string, addrs ...policy.Addr) error {
		link, err := namespace.Up(device)
		for _, a := range addrs {
			err = errors.Join(err, netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: a.IP().AsSlice(), Mask: net.CIDRMask(20, 32)}}))
		}
		return err
	}
	s.h1.do(func() error {
		return errors.Join(namespace.Link(namespace.End{Name: "eth1"}, namespace.End{Name: "lan"}, s.hub.Net, 1500), add("eth1", lan+1))
	})
	must(t, errors.Join(s.hub.Do(func() error { return add("lan", lan+2, lan+3) }), s.h1.wire(s.h1.look)))
	s.h1.do(func() error { return namespace.AwaitCarrier("eth1") })
	s.reaches(s.near, s.far) // Until ARP is done, the VM holds few packets.
	sweep := func(step policy.Addr) (passed int) {
		const tries = program.NeighbourShare + 300 // Linux's own limit is for all that the machine runs.
		var packets [][]byte
		for i := range policy.Addr(tries) {
			packets = append(packets, datagramOf(s.near, 1, netip.AddrPortFrom((lan+16+i*step).IP(), 9)).Append(nil, nil))
		}
		s.inject(s.near, packets...)
		s.reaches(s.near, s.far) // Meanwhile the last of them arrive.
		drops, err := s.h1.Drops(1)
		must(t, err)
		return tries - int(drops.From[packet.FlowLimit])
	}
	sweep(0)
	if !s.reaches(s.near, machine{s.hub.Net, (lan + 2).IP()}) {
		t.Error("a stream to one dead address has used up the share")
	}
	began := time.Now()
	if passed := sweep(1); passed < program.NeighbourShare-2 || passed > program.NeighbourShare+2+int(time.Since(began)*program.NeighbourShare/program.NeighbourLife) {
		t.Errorf("the VM had the host ask for %d addresses in %v", passed, time.Since(began))
	}
	if !s.reaches(s.neighbour, machine{s.hub.Net, (lan + 3).IP()}) {
		t.Error("another VM does not reach a new server")
	}
}
