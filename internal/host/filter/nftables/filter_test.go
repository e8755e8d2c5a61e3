package nftables

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

func (h *testHost) state() filter.State {
	h.t.Helper()
	s, err := h.State()
	must(h.t, err)
	return s
}

// lone is an ICMP message that conntrack does not follow, so that each one gets a whole verdict.
func lone(code uint8) packet.Header { return packet.Header{Proto: packet.ICMP, Type: 42, Code: code} }

// Each swap moves the client to the other group, and the server's rules with it. A verdict that mixed
// the lookups of two versions would drop the open flows, or admit the closed ones.
func TestTenThousandSwaps(t *testing.T) {
	const swaps = 10000
	p := newPair(t)
	groups := [2]id.Group{blues, greens}
	rules := func(edit func(id.Group, policy.Rule) policy.Op, turn int) []policy.Op {
		in, out := groups[turn%2], groups[(turn+1)%2]
		return []policy.Op{
			edit(servers, ingress(in, policy.UDP, 50, uint16(53+turn%3))), edit(servers, ingress(in, policy.ICMP, 42<<8, 42<<8)),
			edit(servers, ingress(out, policy.UDP, 99, 99)), edit(servers, ingress(out, policy.ICMP, 42<<8|1, 42<<8|1)),
		}
	}
	p.enforce(rules(add, 0)...)
	request := aim(p.client, p.server, udp(4000, 53), 1)
	p.passes(request, "the first request")
	defer p.stream(
		[]shot{request, aim(p.server, p.client, udp(53, 4000), 2), aim(p.client, p.server, lone(0), 3)},
		[]shot{aim(p.client, p.server, udp(4000, 99), 4), aim(p.client, p.server, lone(1), 5)},
	)()
	for turn := 1; turn <= swaps; turn++ {
		u := p.commit(slices.Concat(rules(remove, turn-1), rules(add, turn), []policy.Op{p.client.in(groups[turn%2])})...)
		// In one swap of three the floor lags, so the window holds both forms.
		if turn%3 == 0 {
			u.Edits[0].Floor--
		}
		must(t, errors.Join(p.hosts[1].Apply(u), p.hosts[0].Apply(u)))
	}
}

func TestRestartDropsNothing(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.enforce(add(servers, ingress(blues, policy.UDP, 53, 53)), add(servers, ingress(blues, policy.UDP, 54, 54)))
	request, old := aim(p.client, p.server, udp(4000, 53), 1), p.snapshot()
	p.passes(request, "the first request")
	p.enforce(add(greens, ingress(blues, policy.UDP, 1, 1)))
	stop := p.stream([]shot{aim(p.server, p.client, udp(53, 4000), 2)}, []shot{aim(p.client, p.server, udp(4000, 99), 3)})
	for _, h := range p.hosts {
		must(t, h.Remember([]byte("memo")))
		before := h.state()
		h.restart()
		if diff := cmp.Diff(before, h.state(), cmpopts.EquateEmpty()); diff != "" {
			t.Error(diff)
		}
		next := &policy.Update{Epoch: 1, From: p.head, To: p.head + 1}
		if !errors.Is(h.Apply(old), policy.ErrOutOfOrder) || !errors.Is(h.Apply(next), policy.ErrOutOfOrder) {
			t.Error("a new agent took an older snapshot, or an edit before any snapshot")
		}
		h.lease(time.Second / 10) // shorter than the one in force
	}
	p.commit(remove(servers, ingress(blues, policy.UDP, 54, 54)))
	for _, h := range p.hosts {
		must(t, h.Apply(p.snapshot()))
	}
	time.Sleep(time.Second / 10)
	stop()
	p.dropped(aim(p.client, p.server, udp(4000, 54), 4), "what was revoked while the agent was away")
}

func TestLeaseEndsByItsDeadline(t *testing.T) {
	t.Parallel()
	const length = 500 * time.Millisecond
	p := newPair(t)
	p.enforce(add(servers, ingress(blues, policy.UDP, 53, 53)))
	h := p.hosts[0]
	h.Wipe()
	h.state()
	must(t, h.Apply(p.snapshot()))
	until := boottime.Now().Add(length)
	deadline := time.Now().Add(length)
	must(t, h.Extend(until))
	early, margin := aim(p.client, p.server, udp(4000, 53), 1), length
	for ; time.Until(deadline) > 0; time.Sleep(time.Millisecond) {
		before, left := early.arrived(), time.Until(deadline)
		early.send()
		if h.Settle(); early.arrived() > before {
			margin = left
		}
	}
	p.dropped(aim(p.client, p.server, udp(4000, 53), 2), "a packet of an open flow, at the deadline")
	t.Logf("the last packet passed %v before the deadline", margin)
}

func TestOneAgentAtATime(t *testing.T) {
	t.Parallel()
	h := newTestNetwork(t, nil).addHost(1)
	if err := h.net.Do(func() error { _, err := Open(h.cfg); return err }); err == nil || !strings.Contains(err.Error(), "another agent") {
		t.Errorf("got %v", err)
	}
}

func TestTamperingIsRepaired(t *testing.T) {
	t.Parallel()
	for _, command := range []string{
		"flush ruleset", "flush table ip palisade", "delete table netdev palisade", "flush chain ip palisade responder_list",
		"flush map ip palisade slots", "flush map ip palisade entries", "flush set ip palisade services", "add table ip palisade { flags dormant; }",
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			p := newPair(t)
			p.enforce(add(servers, ingress(blues, policy.UDP, 53, 53)))
			h := p.hosts[1]
			var escaped atomic.Bool
			h.outside = func([]byte) { escaped.Store(true) }
			h.watch()
			before := h.state()
			h.nft(command)
			p.dropped(aim(p.client, p.server, udp(4000, 53), 1), "an allowed flow, with the tables damaged")
			p.dropped(aim(p.client, p.server, udp(4000, 99), 2), "a denied flow, with the tables damaged")
			host := &guest{VM: policy.VM{Addr: h.Tunnel().Addr}}
			aim(p.server, host, udp(4000, 22), 3).send()

			if err := h.Apply(p.commit()); !errors.Is(err, errTampered) {
				t.Errorf("an update gave %v", err)
			}
			if h.state().Token == before.Token {
				t.Error("the token lives on")
			}
			must(t, h.Apply(p.snapshot()))
			h.lease(time.Hour)
			p.passes(aim(p.client, p.server, udp(4000, 53), 4), "after the repair")
			if escaped.Load() {
				t.Error("a VM's packet reached its host, or left it untunnelled")
			}
		})
	}
}

// udev applies a pattern in sysctl.d to each new device, and systemd-sysctl to all of them.
func TestPortsStayClosedWhenTheirSettingsAreReset(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	h := p.hosts[1]
	var escaped atomic.Bool
	h.outside = func([]byte) { escaped.Store(true) }
	h.watch()
	must(t, h.net.Do(func() error {
		for _, device := range []string{"all", tunnelName, PortName(p.server.ID)} {
			must(t, writeSetting("ipv4/conf/"+device+"/rp_filter", 0))
		}
		for _, device := range []string{tunnelName, PortName(p.server.ID)} {
			if !eventually(func() bool { n, _ := readSetting("ipv4/conf/" + device + "/rp_filter"); return n == 1 }) {
				t.Errorf("%s has no reverse path check", device)
			}
		}
		noIPv6, _ := isolation(PortName(p.server.ID))
		if writeSetting(noIPv6, 0) == nil && !eventually(func() bool { n, _ := readSetting(noIPv6); return n == 1 }) {
			t.Error("the port takes IPv6")
		}
		return nil
	}))
	h.Wipe()
	aim(p.server, &guest{VM: policy.VM{Addr: h.Tunnel().Addr}}, udp(4000, 22), 1).send()
	p.dropped(aim(p.server, p.client, udp(4000, 53), 2), "a flow, with no tables")
	if escaped.Load() {
		t.Error("a VM's packet reached its host, or left it untunnelled")
	}
}

// So much news overflows the guard's socket.
func TestABurstOfResetsIsRepaired(t *testing.T) {
	t.Parallel()
	const ports = 300
	h := newTestNetwork(t, nil).addHost(1)
	must(t, h.net.Do(func() error {
		for vm := range id.VM(ports) {
			must(t, namespace.Link(namespace.End{Name: PortName(vm)}, namespace.End{Name: fmt.Sprint("far", uint64(vm))}, h.guests, packet.MTU))
			must(t, Attach(vm, filtertest.Pool.Addr+policy.Addr(vm)))
		}
		for range 3 {
			for _, setting := range []string{"ipv6/conf/%s/disable_ipv6", "ipv4/conf/%s/rp_filter"} {
				for vm := range id.VM(ports) {
					_ = writeSetting(fmt.Sprintf(setting, PortName(vm)), 0) // The kernel may have no IPv6.
				}
			}
			for vm := range id.VM(ports) {
				if !eventually(func() bool { return isIsolated(PortName(vm)) }) {
					return fmt.Errorf("%s stays open", PortName(vm))
				}
			}
		}
		return nil
	}))
}

func TestTheGatewaysAddressLeadsNoVMToAnother(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	h, neighbour := p.hosts[1], p.plug(1, blues)
	ip := func(args string) {
		t.Helper()
		must(t, h.net.Do(exec.Command("ip", strings.Fields(args)...).Run))
	}
	// The host is as an earlier release left it.
	h.Close()
	ip("rule del pref 80")
	ip("rule add pref 80 from 169.254.1.1 table 7701 protocol kernel")
	h.open()
	h.Close()
	defer h.open()

	// With no agent, nothing repairs either fault.
	must(t, h.net.Do(func() error {
		return errors.Join(writeSetting("ipv4/conf/all/rp_filter", 0), writeSetting("ipv4/conf/"+PortName(neighbour.ID)+"/rp_filter", 0))
	}))
	h.Wipe()
	forged := aim(&guest{VM: policy.VM{Addr: policy.AddrFrom(Gateway)}}, p.server, udp(4000, 53), 1)
	forged.from = neighbour
	p.dropped(forged, "a packet from the gateway's address")
}

func TestUdevHasNoTunnelAddressToReplace(t *testing.T) {
	t.Parallel()
	h := newTestNetwork(t, nil).addHost(1)
	var out []byte
	err := h.net.Do(func() (err error) {
		// A sysfs shows the devices of the namespace that mounted it.
		out, err = exec.Command("unshare", "--mount", "sh", "-c",
			"mount -t sysfs sysfs /sys && cat /sys/class/net/"+tunnelName+"/addr_assign_type").CombinedOutput()
		return err
	})
	const setByProgram = "3\n" // NET_ADDR_SET
	if err != nil || string(out) != setByProgram {
		t.Errorf("the address's origin is %q: %v", out, err)
	}
}

func TestOperatorsTablesAreLeftAlone(t *testing.T) {
	t.Parallel()
	h := newPair(t).hosts[0]
	before := h.state()
	h.nft("add table ip own; add chain ip own input { type filter hook input priority 0; }; add rule ip own input tcp dport 23 drop")
	own := h.nft("list table ip own")
	if h.state().Token != before.Token {
		t.Error("the operator's change was taken for tampering")
	}
	h.nft("delete table ip palisade")
	h.state()
	// The nft program aborts on some rules that the kernel takes.
	if all := h.nft("list ruleset"); !strings.Contains(all, own) || !strings.Contains(all, "table ip palisade") {
		t.Errorf("the ruleset is\n%s", all)
	}
}

func TestFailedUpdateLeavesTheOldVersion(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*pair) []policy.Op{
		"refused here": func(p *pair) []policy.Op {
			return []policy.Op{p.client.in(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17)}
		},
		"refused by the kernel": func(p *pair) []policy.Op {
			p.hosts[1].nft("add element ip palisade macs { 0x00090000 . 10.77.0.2 : 02:00:00:00:00:77 }")
			return []policy.Op{{Kind: policy.PutVM, VM: policy.VM{ID: 2, Addr: filtertest.Pool.Addr + 2, Host: 1}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t)
			h := p.hosts[1]
			p.enforce(add(servers, ingress(blues, policy.UDP, 53, 53)))
			before := h.state()
			swap := []policy.Op{remove(servers, ingress(blues, policy.UDP, 53, 53)), add(servers, ingress(blues, policy.UDP, 99, 99))}
			if h.Apply(p.commit(append(swap, spoil(p)...)...)) == nil {
				t.Fatal("the update was taken")
			}
			if diff := cmp.Diff(before, h.state(), cmpopts.EquateEmpty()); diff != "" {
				t.Error(diff)
			}
			p.passes(aim(p.client, p.server, udp(4000, 53), 1), "the old version's flow")
			p.dropped(aim(p.client, p.server, udp(4000, 99), 2), "the failed version's flow")
			p.commit(p.client.in(blues))
			must(t, h.Apply(p.snapshot()))
			p.passes(aim(p.client, p.server, udp(4000, 99), 3), "after the next snapshot")
		})
	}
}

// Two time servers call each other from the same port, and only one of them may.
func TestRefusedCallerCanBeCalled(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	rule := ingress(blues, policy.UDP, 123, 123)
	p.enforce(add(servers, rule))
	p.dropped(aim(p.server, p.client, udp(123, 123), 1), "the server's own call")
	p.passes(aim(p.client, p.server, udp(123, 123), 2), "the client's call")
	p.passes(aim(p.server, p.client, udp(123, 123), 3), "the answer")
	p.enforce(remove(servers, rule))
	p.dropped(aim(p.server, p.client, udp(123, 123), 4), "an answer after the revocation")
}

// Two egress rules alone make no flow, so neither end may send the other errors about one.
func TestNoErrorsAboutARefusedFlow(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	there, back := aim(p.client, p.server, udp(7, 7), 1), aim(p.server, p.client, udp(7, 7), 2)
	p.dropped(there, "a flow with no ingress rule")
	p.dropped(back, "its mirror image")
	unreachable := packet.Header{Src: p.client.Addr, Dst: p.server.Addr, Proto: packet.ICMP, Type: packet.Unreachable, Code: 3}
	p.dropped(shot{p.client, p.server, unreachable.Append(nil, append(back.bytes[:28:28], 0, 3))}, "an error about it")
}

func TestSegmentThatSurprisesConntrack(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	rule := ingress(blues, policy.TCP, 80, 80)
	p.enforce(add(servers, rule))
	segment := func(flags, label uint8) shot {
		return aim(p.client, p.server, packet.Header{Proto: packet.TCP, SrcPort: 4000, DstPort: 80, Flags: flags}, label)
	}
	p.passes(segment(packet.SYN, 1), "a SYN")
	p.passes(segment(packet.ACK, 2), "an ACK with no SYN-ACK before it")
	p.enforce(remove(servers, rule))
	p.dropped(segment(packet.ACK, 3), "the same after a revocation")
}

func TestStraySegmentDoesNotMakeItsSenderTheInitiator(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.enforce(add(servers, ingress(blues, policy.TCP, 80, 80)))
	there := packet.Header{Proto: packet.TCP, SrcPort: 4000, DstPort: 80, Flags: packet.ACK}
	back := packet.Header{Proto: packet.TCP, SrcPort: 80, DstPort: 4000, Flags: packet.ACK}
	p.dropped(aim(p.server, p.client, back, 1), "a segment of no flow")
	p.passes(aim(p.client, p.server, there, 2), "the client's segment")
	p.passes(aim(p.server, p.client, back, 3), "the answer")
}

// A flow that was turned to the client's must not let the server start anything on two egress rules.
func TestTurnedFlowStillJudgesAnInitiator(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	callBack := ingress(servers, policy.TCP, 4000, 4000)
	p.enforce(add(servers, ingress(blues, policy.TCP, 80, 80)), add(blues, callBack))
	there := func(flags, label uint8) shot {
		return aim(p.client, p.server, packet.Header{Proto: packet.TCP, SrcPort: 4000, DstPort: 80, Flags: flags}, label)
	}
	back := func(label uint8) shot {
		return aim(p.server, p.client, packet.Header{Proto: packet.TCP, SrcPort: 80, DstPort: 4000, Flags: packet.ACK}, label)
	}
	p.passes(back(1), "a stray segment that the client admits")
	p.passes(there(packet.SYN, 2), "the client's call")
	p.enforce(remove(blues, callBack))
	p.passes(back(3), "the answer")

	p.hosts[1].Wipe()
	p.hosts[1].state()
	must(t, p.hosts[1].Apply(p.snapshot()))
	p.hosts[1].lease(time.Hour)
	p.dropped(back(4), "a segment that the server's host sends as the initiator's")
	p.enforce(add(blues, callBack))
	p.passes(back(5), "the same, once the client admits it")
}

// An address's last owner may have peers that still call it. The next must not answer a call that it cannot have had.
func TestCallToAStartingVMOpensNoFlow(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.enforce(add(servers, ingress(blues, policy.UDP, 53, 53)))
	p.server.port.Close()
	p.hosts[1].plugging = func() { p.dropped(aim(p.client, p.server, udp(4000, 53), 1), "a call before the VM listens") }
	p.server = p.plug(1, servers)
	p.dropped(aim(p.server, p.client, udp(53, 4000), 2), "an answer to it")
	p.passes(aim(p.client, p.server, udp(4001, 53), 3), "a call once the VM has started")
}

func TestPortRanges(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	for i, r := range [][2]uint16{{0, 0}, {0, 80}, {1, 65535}, {255, 4097}, {1023, 1024}, {16384, 49151}, {65535, 65535}} {
		rule := ingress(blues, policy.UDP, r[0], r[1])
		p.enforce(add(servers, rule))
		for _, port := range []uint16{r[0] - 1, r[0], r[0]/2 + r[1]/2 | r[0]&r[1]&1, r[1], r[1] + 1} {
			// Conntrack refuses port zero.
			if inside := r[0] <= port && port <= r[1]; inside && port != 0 {
				p.passes(aim(p.client, p.server, udp(4000, port), 0), "a port inside the range")
			} else if !inside {
				p.dropped(aim(p.client, p.server, udp(4000, port), byte(1+i)), "a port outside the range")
			}
		}
		p.enforce(remove(servers, rule))
	}
}

func (h *testHost) trackedFlows() (n int) {
	must(h.t, h.conn.ForgetFlows(func(uint16) bool { n++; return false }))
	return n
}

func TestFlowsAreLimitedAndGoWithTheirVM(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	h := p.hosts[0]
	limit := int(h.flowLimit)
	for i := range 2 * limit {
		aim(p.client, p.server, udp(uint16(1+i%1000), uint16(1+i/1000)), 1).send()
	}
	if n := h.trackedFlows(); n > limit || n < limit/2 {
		t.Errorf("the VM has %d flows, and its limit is %d", n, limit)
	}
	p.enforce(policy.Op{Kind: policy.DeleteVM, VM: p.client.VM})
	if !eventually(func() bool { time.Sleep(100 * time.Millisecond); return h.trackedFlows() == 0 }) {
		t.Error("a deleted VM's flows stay")
	}
}

func TestGuestFindsItsGatewayAndAsksForItsAddress(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	g, h := p.client, p.hosts[0]
	mac := g.ID.MAC()
	for _, target := range [][]byte{h.Tunnel().Addr.IP().AsSlice(), p.server.Addr.IP().AsSlice(), Gateway.AsSlice()} {
		g.port.SendFrame(mac, unix.ETH_P_ARP, slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, 1}, mac[:], g.Addr.IP().AsSlice(), make([]byte, 6), target))
	}
	answers := &g.got[byte(g.Addr)] // An answer ends with the asker's address.
	if !eventually(func() bool { return answers.Load() > 0 }) {
		t.Fatal("nobody answers ARP for the gateway")
	}
	if answer := *g.last.Load(); answers.Load() > 1 || !bytes.HasPrefix(answer[8:], slices.Concat(GatewayMAC, Gateway.AsSlice())) {
		t.Errorf("%d answers, the last %x", answers.Load(), answer)
	}

	var server net.PacketConn
	must(t, h.net.Do(func() (err error) {
		server, err = net.ListenPacket("udp4", ":67")
		return err
	}))
	defer server.Close()
	must(t, server.SetDeadline(time.Now().Add(patience)))
	for _, from := range []policy.Addr{p.server.Addr, 0, g.Addr} {
		g.port.Send(packet.Header{Src: from, Dst: 0xffffffff, Proto: packet.UDP, SrcPort: 68, DstPort: 67}.Append(nil, []byte(from.String())))
	}
	for _, want := range []policy.Addr{0, g.Addr} {
		buf := make([]byte, 100)
		if n, _, err := server.ReadFrom(buf); string(buf[:n]) != want.String() {
			t.Errorf("the host heard %q (%v), want a request from %s", buf[:n], err, want)
		}
	}
}

func (h *testHost) elements(set setID) []nft.Element {
	all, err := h.conn.Elements(table, sets[set])
	must(h.t, err)
	return all
}

// The kernel's sets follow from the policy alone, however the host came to it.
func TestPreparedTenantIsInertAndDroppedOneLeaves(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	h := p.hosts[1]
	sizes := func() (n [setCount]int) {
		for set := range setCount {
			n[set] = len(h.elements(set))
		}
		return n
	}
	other := func(vms int) policy.Load {
		ops := []policy.Op{add(7, allEgress), add(7, ingress(7, policy.TCP, 1, 1000))}
		for i := range vms {
			vm := policy.VM{ID: id.VM(100 + i), Addr: filtertest.Pool.Addr + policy.Addr(100+i), Host: id.Host(2 + i), Groups: []id.Group{7}}
			ops = append(ops, policy.Op{Kind: policy.PutVM, VM: vm})
		}
		table, err := policy.LoadTable(policy.AppendChange(nil, 0, ops...), 0)
		must(t, err)
		return policy.Load{Tenant: acme + 1, Table: table}
	}
	before := sizes()
	h.Prepare(acme+1, other(1200).Table)
	if n := sizes(); n[macs] != before[macs]+1200 || !slices.Equal(n[hostAddrs:], before[hostAddrs:]) {
		t.Errorf("preparing took the sets from %v to %v", before, n)
	}
	must(t, h.Apply(&policy.Update{Epoch: 1, From: p.head, To: p.head, Loads: []policy.Load{other(1100)}}))
	if n := sizes(); n[macs] != before[macs]+1100 || n[ports] != before[ports]+1 {
		t.Errorf("loading took the sets from %v to %v", before, n)
	}
	must(t, h.Apply(&policy.Update{Epoch: 1, From: p.head, To: p.head, Drops: []id.Tenant{acme + 1}}))
	for range 3 {
		h.state()
	}
	if n := sizes(); n != before {
		t.Errorf("dropping left the sets at %v, not %v", n, before)
	}
}

func TestEveryFeatureCanBeTried(t *testing.T) {
	t.Parallel()
	h := newTestNetwork(t, nil).addHost(1)
	if err := explain(h.conn, unix.ENOENT); !strings.HasPrefix(err.Error(), "the kernel refused") {
		t.Errorf("on a kernel that has everything: %v", err)
	}
}
