package kernel

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cilium/ebpf/asm"
	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// These tests are of what runs beside the filter: other agents, firewalls, filters, clocks and CPUs.

func TestOneAgentAtATime(t *testing.T) {
	t.Parallel()
	h := newTestNetwork(t, nil).addHost(1)
	if err := h.netns.Do(func() error { _, err := Open(h.config); return err }); err == nil || !strings.Contains(err.Error(), "another agent") {
		t.Errorf("got %v", err)
	}
}

func TestMapsOfAnotherFormatAllowNothing(t *testing.T) {
	s := newSite(t)
	before := s.h1.instance.state.Token
	s.h1.instance.state.Format++
	s.h1.restart()
	if state, err := s.h1.State(); err != nil || state.Token == before || state.Head != 0 || s.reaches(s.near, s.neighbour) {
		t.Errorf("the new agent has %+v, or a packet passed: %v", state, err)
	}
	s.load(s.h1)
	if !s.reaches(s.near, s.neighbour) {
		t.Error("the ports do not work in the new instance")
	}
}

func TestOperatorsTablesAreLeftAlone(t *testing.T) {
	s := newSite(t)
	client, server := s.connect(s.near, s.world)
	token, own := s.h1.instance.state.Token, &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "own"}
	chain := &nftables.Chain{Table: own, Name: "forward", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookForward, Priority: nftables.ChainPriorityFilter}
	var reloads sync.WaitGroup
	var done atomic.Bool
	reloads.Go(func() {
		for last := false; !last; {
			last = done.Load()
			if err := s.h1.netns.Do(func() error {
				var conn nftables.Conn
				conn.DelTable(conn.AddTable(own))
				conn.AddRule(&nftables.Rule{Table: conn.AddTable(own), Chain: conn.AddChain(chain), Exprs: []expr.Any{&expr.Counter{}}})
				return conn.Flush()
			}); err != nil {
				t.Error(err)
			}
		}
	})
	for range 20 {
		_, err := s.h1.State()
		if err = errors.Join(err, s.h1.wire(s.h1.look), download(client, server)); err != nil {
			t.Errorf("during a reload: %v", err)
		}
	}
	done.Store(true)
	reloads.Wait()
	s.h1.restart()
	s.h1.do(func() error {
		rules, err := new(nftables.Conn).GetRules(own, chain)
		if len(rules) != 1 || s.h1.instance.state.Token != token {
			t.Errorf("the operator has %d rules left, or the filter began a new instance", len(rules))
		}
		return err
	})
}

func TestARPFindsOnlyTheGateway(t *testing.T) {
	s := newSite(t)
	var answers [][]byte
	const v = id.VM(9)
	mac, addr := v.MAC(), siteVMs[0].Addr+8
	port := s.h1.Plug(1, v, addr, func(b []byte) { answers = append(answers, bytes.Clone(b)) }).(*testPort)
	for _, target := range [][]byte{s.h1.config.Tunnel.Addr().AsSlice(), s.neighbour.addr.AsSlice(), driver.Gateway.AsSlice()} {
		port.SendFrame(mac, unix.ETH_P_ARP, slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, 1}, mac[:], addr.IP().AsSlice(), make([]byte, 6), target))
	}
	want := slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, 2}, driver.GatewayMAC, driver.Gateway.AsSlice(), mac[:], addr.IP().AsSlice())
	s.Settle()
	if len(answers) != 1 || !bytes.Equal(answers[0], want) {
		t.Errorf("the answers are %x, want %x", answers, want)
	}
}

// Only that clock counts a suspend and never steps, and no test can bring either about.
func TestTheProgramReadsOnlyTheBootClock(t *testing.T) {
	t.Parallel()
	var clocks []asm.BuiltinFunc
	for _, i := range program.Assemble(&newTestNetwork(t, nil).addHost(1).instance.Maps) {
		if fn := asm.BuiltinFunc(i.Constant); i.IsBuiltinCall() && (strings.HasPrefix(fn.String(), "FnKtime") || fn == asm.FnJiffies64) {
			clocks = append(clocks, fn)
		}
	}
	if !slices.Equal(clocks, []asm.BuiltinFunc{asm.FnKtimeGetBootNs}) {
		t.Errorf("it reads %v", clocks)
	}
}

func TestTheGoFilterSharesTheTunnel(t *testing.T) {
	s := newSite(t)
	conn, far := s.udp(s.world), siteVMs[2]
	other, tunnel := userspace.Serve(conn, userspace.Config{Host: 2}), policy.EndpointFrom(conn.LocalAddr().(*net.UDPAddr).AddrPort())
	must(t, errors.Join(other.Apply(s.snapshot(tunnel)), other.Extend(s.Now().Add(time.Hour)), s.h1.Apply(s.snapshot(tunnel))))
	arrived := make(chan []byte, 8)
	port := other.Plug(vm.Spec{ID: far.ID, Tenant: 1, Addr: far.Addr}, func(b []byte) { arrived <- bytes.Clone(b) })
	for _, callerIsNear := range []bool{true, false} {
		near := s.udp(s.near)
		must(t, near.SetDeadline(time.Now().Add(patience)))
		for _, nearSends := range []bool{callerIsNear, !callerIsNear} {
			if !nearSends {
				port.Send(packet.Header{Src: far.Addr, Dst: siteVMs[0].Addr, Proto: packet.UDP, SrcPort: 53, DstPort: uint16(near.LocalAddr().(*net.UDPAddr).Port)}.Append(nil, []byte{1}))
				_, err := near.Read(make([]byte, 1))
				must(t, err)
				continue
			}
			_, err := near.WriteTo([]byte{1}, &net.UDPAddr{IP: s.far.addr.AsSlice(), Port: 53})
			must(t, err)
			select {
			case <-arrived:
			case <-time.After(patience):
				t.Fatal("the Go filter delivered nothing")
			}
		}
	}
}

// Each swap moves the client to the other group, and the server's rules with it, while another CPU judges packets.
// A verdict that mixed two versions would drop the open flow, or admit the closed one.
func TestTenThousandSwaps(t *testing.T) {
	s := newSite(t)
	client, open, closed := s.udp(s.near), s.udp(s.neighbour), s.udp(s.neighbour)
	portOf := func(c net.Conn) uint16 { return uint16(c.LocalAddr().(*net.UDPAddr).Port) }
	rules := func(kind policy.OpKind, turn id.Version) []policy.Op {
		return []policy.Op{
			{Kind: kind, Group: 1, Rule: ingress(id.Group(2+turn%2), policy.UDP, portOf(open))},
			{Kind: kind, Group: 1, Rule: ingress(id.Group(3-turn%2), policy.UDP, portOf(closed))},
		}
	}
	swap := func(turn id.Version, gone ...policy.Op) {
		v := siteVMs[0]
		v.Groups = []id.Group{1, id.Group(2 + turn%2)}
		ops := policy.AppendChange(nil, turn, slices.Concat(gone, rules(policy.AddRule, turn), []policy.Op{{Kind: policy.PutVM, VM: v}})...)
		floor := turn
		if turn%3 == 0 { // so that the window holds both forms
			floor--
		}
		must(t, s.h1.Filter.Apply(&policy.Update{Epoch: 1, From: turn - 1, To: turn, Edits: []policy.Edit{{Tenant: 1, Floor: floor, Ops: ops}}}))
	}
	swap(2, policy.Op{Kind: policy.RemoveRule, Group: 1, Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Hi: 65535}})

	var rounds atomic.Int64
	var done atomic.Bool
	var sender sync.WaitGroup
	sender.Go(func() {
		defer done.Store(true)
		for ; !done.Load(); rounds.Add(1) {
			_, _ = client.WriteTo(nil, closed.LocalAddr())
			if s.arrives(client, open, open.LocalAddr(), 1) == nil || s.arrives(open, client, client.LocalAddr(), 1) == nil {
				t.Error("needless drop")
				return
			}
		}
	})
	for turn := id.Version(3); !done.Load() && (turn < 10_003 || rounds.Load() < 10_000); turn++ {
		swap(turn, rules(policy.RemoveRule, turn-1)...)
	}
	done.Store(true)
	sender.Wait()
	drops, err := s.h1.Drops(siteVMs[1].ID)
	if denied := drops.To[packet.NoIngressRule]; err != nil || denied != uint64(rounds.Load()) || s.hasDatagram(closed) {
		t.Errorf("wrongly allowed: %d of %d were denied: %v", denied, rounds.Load(), err)
	}
}
