package kernel

import (
	"errors"
	"fmt"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

func TestAHostReportsTheAddressesThatOthersMayReach(t *testing.T) {
	s := newSite(t)
	s.h1.do(func() error {
		inner, outer := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "docker0"}}, &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "br0"}}
		err := errors.Join(netlink.LinkAdd(inner), netlink.LinkAdd(outer))
		lo, loErr := namespace.Up("lo")
		return errors.Join(err, loErr,
			netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "container", MasterIndex: inner.Index}, PeerName: "inside", PeerTxQLen: -1}),
			netlink.LinkAdd(&netlink.Vxlan{LinkAttrs: netlink.LinkAttrs{Name: "overlay", MasterIndex: outer.Index}, VxlanId: 1, Port: 8472}),
			netlink.AddrAdd(lo, &netlink.Addr{IPNet: netlink.NewIPNet([]byte{192, 0, 2, 53}), Scope: unix.RT_SCOPE_HOST}))
	})
	for _, a := range [][2]string{
		{"lo", "192.0.2.1/32"}, {namespace.Uplink, "169.254.9.9/16"}, {namespace.Uplink, "192.0.2.2/24"}, {namespace.Uplink, "192.0.2.3/24"},
		{"docker0", "172.17.0.1/16"}, {"br0", "203.0.113.1/24"},
	} {
		s.h1.do(func() error { return addPrefix(a[0], a[1]) })
		must(t, s.h1.wire(s.h1.look))
	}
	state, err := s.h1.State()
	if got := fmt.Sprint(state.Others); err != nil || got != "[192.0.2.1 192.0.2.2 192.0.2.3 203.0.113.1]" {
		t.Errorf("got %s, %v", got, err)
	}
}
