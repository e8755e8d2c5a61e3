package kernel

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// backOffice gives the first host a second network, to which the world has a route through that host.
func (s *site) backOffice() machine {
	office, gateway := machine{newNet(s), netip.MustParseAddr("192.168.9.2")}, netip.MustParseAddr("192.168.9.1")
	configure := func(device string, addr netip.Addr) error {
		link, err := namespace.Up(device)
		must(s, err)
		return netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: addr.AsSlice(), Mask: net.CIDRMask(24, 32)}})
	}
	s.h1.do(func() error {
		must(s, namespace.Link(namespace.End{Name: "office"}, namespace.End{Name: "eth0"}, office.Net, 1500))
		return configure("office", gateway)
	})
	must(s, office.Do(func() error {
		return errors.Join(configure("eth0", office.addr), namespace.AwaitCarrier("eth0"), netlink.RouteAdd(&netlink.Route{Gw: gateway.AsSlice()}))
	}))
	must(s, s.hub.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(office.addr.AsSlice()), Gw: s.h1.config.Tunnel.Addr().AsSlice()})
	}))
	return office
}

// set changes one of the first host's settings, and has the agent look.
func (s *site) set(name, value string) {
	s.h1.do(func() error { return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0) })
	must(s, s.h1.wire(s.h1.look))
}

func (s *site) removeGuardRules() {
	s.h1.do(func() error {
		rules, err := netlink.RuleList(netlink.FAMILY_V4)
		for _, r := range slices.Backward(rules) {
			if r.IifName != "" {
				err = errors.Join(err, netlink.RuleDel(&r))
			}
		}
		return err
	})
}

func TestAHostForwardsOnlyForItsVMs(t *testing.T) {
	s := newSite(t)
	office := s.backOffice()
	s.set("ipv4/conf/all/rp_filter", "1")
	s.set("ipv4/ip_forward", "1")
	s.set("ipv4/ip_forward", "0")
	inward, outward := s.lane(s.world, office), s.lane(office, s.world)
	for name, upset := range map[string]func(){
		"nothing":                    func() {},
		"a restart":                  s.h1.restart,
		"a flush":                    func() { s.h1.do(flushRuleset) },
		"the routing rules' removal": s.removeGuardRules,
		"their removal while the agent is away": func() {
			must(t, s.h1.Close())
			s.removeGuardRules()
			inward.sendForbidden("while the agent is away")
			s.h1.do(flushRuleset)
			s.h1.open()
		},
	} {
		must(t, s.h1.wire(s.h1.look))
		upset()
		inward.sendForbidden("after " + name)
		outward.sendForbidden("after " + name)
		s.connect(s.world, s.near)
		s.connect(s.near, s.world)
		s.connect(s.world, s.host())
	}
	// A rule with no priority goes before all others, as wg-quick's do.
	earlier := netlink.NewRule()
	earlier.Table = unix.RT_TABLE_MAIN
	must(t, s.h1.wire(s.h1.look))
	s.h1.do(func() error { return netlink.RuleAdd(earlier) })
	inward.sendForbidden("after an earlier rule")
	s.connect(s.world, s.near)
	must(t, s.h1.wire(s.h1.look))
	must(t, s.h1.Close())
	s.h1.do(flushRuleset)
	inward.sendForbidden("after an earlier rule and a flush, while the agent is away")
	s.connect(s.world, s.host())
	s.h1.open()
	s.connect(s.world, s.near)

	// Docker does this, and then needs the host to route.
	s.set("ipv4/ip_forward", "1")
	inward.proveDropped()
	outward.proveDropped()
}

func TestADeviceThatTheOperatorKeptFromForwardingRoutesNothingElse(t *testing.T) {
	s := newSite(t)
	const officeForwarding = "ipv4/conf/office/forwarding"
	office := s.backOffice()
	s.set("ipv4/ip_forward", "1")
	s.set(officeForwarding, "0")
	s.h1.restart()
	outward := s.lane(office, s.world)
	outward.sendForbidden("from that device")
	must(t, s.h1.Close())
	s.h1.do(func() error { return errors.Join(device.Remove(), device.RaiseSetting(officeForwarding, 1)) })
	outward.proveDropped()
	s.h1.open()
}

func TestAFirewallThatPassesNothingOfVMsIsReported(t *testing.T) {
	s := newSite(t)
	faults := func() string {
		must(t, s.h1.wire(s.h1.look))
		return strings.Join(*s.h1.faults.Load(), "; ")
	}
	table := &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "filter"}
	forward := &nftables.Chain{
		Table: table, Name: "FORWARD", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookForward,
		Priority: nftables.ChainPriorityFilter, Policy: new(nftables.ChainPolicyDrop),
	}
	setRules := func(rules ...*nftables.Rule) {
		s.h1.do(func() error {
			var conn nftables.Conn
			conn.AddTable(table)
			conn.FlushChain(conn.AddChain(forward))
			for _, r := range rules {
				conn.AddRule(r)
			}
			return conn.Flush()
		})
	}
	s.connect(s.near, s.world)
	setRules()
	for range 2 { // The first look also counts what passed before the firewall came.
		s.reaches(s.near, s.world)
		faults()
	}
	if got := faults(); !strings.Contains(got, "FORWARD of table filter") {
		t.Errorf("the faults are %q", got)
	}
	setRules(&nftables.Rule{Table: table, Chain: forward, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1}, &expr.Cmp{Register: 1, Data: []byte{unix.IPPROTO_TCP}}, &expr.Verdict{Kind: expr.VerdictAccept},
	}})
	s.connect(s.near, s.world)
	for range 3 {
		if got := faults(); got != "" {
			t.Errorf("with a firewall that passes TCP, the faults are %q", got)
		}
		s.reaches(s.near, s.world)
	}
}
