package device

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/nft"
)

// The host's rules keep VMs' packets out of its table of tracked flows, write a tunnel's port where that differs from this host's,
// and are one of the two guards against routing for others.
// They hold no state, translate no address and decide no verdict, so a flush costs nothing that a repair cannot put back.

var rulesTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade_host"}

// oldRulesTable is that of releases 0.3.0 and 0.3.1.
var oldRulesTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade_nat"}

// Rules are the filter's part of the host's nftables.
type Rules struct {
	// mu guards conn, on which one request could take another's reply. A glance runs beside repairs.
	mu     sync.Mutex
	conn   *nftables.Conn
	chains []chain
	// guarded lists the devices of the guard's chain. The last agent's chain stays until this one knows them.
	guarded  []int
	firewall firewall
	// written is false until this agent has written its own rules.
	written bool
}

type chain struct {
	*nftables.Chain
	rules []nft.Rule
}

func openRules(tunnel policy.Endpoint, masquerading nat.Config) (*Rules, error) {
	conn, err := nftables.New(nftables.AsLasting())
	if err != nil {
		return nil, fmt.Errorf("the kernel filter needs nftables: %w", err)
	}
	return &Rules{conn: conn, chains: buildChains(tunnel, masquerading)}, nil
}

func (r *Rules) close() { _ = r.conn.CloseLasting() } // Nothing is left to write.

func hook(name string, at *nftables.ChainHook, rules ...nft.Rule) chain {
	const beforeReassembly = -450
	return chain{&nftables.Chain{Table: rulesTable, Name: name, Type: nftables.ChainTypeFilter, Hooknum: at, Priority: new(nftables.ChainPriority(beforeReassembly))}, rules}
}

var fromGate = nft.Meta(expr.MetaKeyIIFNAME).Is([]byte(GateName + "\x00")...)

func buildChains(tunnel policy.Endpoint, masquerading nat.Config) []chain {
	gate, dstPort := []byte(GateName+"\x00"), nft.AfterIP(2, 2)
	isTunnel := nft.Steps(nft.InIP(nft.DstAt, 4).Is(nft.Addr(tunnel.Addr)...), nft.InIP(nft.FragmentAt, 4).BitsAre([]byte{0x3f, 0xff, 0, 0xff}, []byte{0, 0, 0, packet.UDP}), // and whole
		dstPort.Is(nft.Port(tunnel.Port)...))
	toGate := nft.Value{Load: &expr.Fib{Register: nft.Reg, FlagDADDR: true, ResultOIFNAME: true}}.Is(gate...)
	untrack := []nft.Rule{nft.Steps(isTunnel, nft.Untracked), nft.Steps(fromGate, nft.Untracked), nft.Steps(toGate, nft.Untracked)}

	// An answer gets as far as these only through a bridge, whose firewall would reassemble it before the uplink's program,
	// or while that program is missing. The host would then reset the VM's connection.
	strays := []nft.Rule{nft.Steps(isTunnel, nft.Accept)}
	for _, proto := range []byte{packet.TCP, packet.UDP} {
		for _, ports := range masquerading.Ranges() {
			answer := nft.Steps(nft.InIP(nft.ProtoAt, 1).Is(proto), dstPort.Within(ports), nft.InIP(nft.DstAt, 4).Is(nft.Addr(masquerading.Addr)...), nft.Meta(expr.MetaKeyIIF).IsNot(nft.Native(program.LoopbackDevice)...))
			untrack, strays = append(untrack, nft.Steps(answer, nft.Untracked)), append(strays, nft.Steps(answer, nft.Discard))
		}
	}

	priority := nft.Meta(expr.MetaKeyPRIORITY)
	tunnelled := nft.Steps(nft.SetMeta(expr.MetaKeyPRIORITY, nft.Native(0)...), nft.Untracked)
	return []chain{
		hook("untrack", nftables.ChainHookPrerouting, untrack...),
		beforeFirewall, afterFirewall,
		hook("strays", nftables.ChainHookInput, strays...),
		redrawChain(masquerading),
		hook("tunnel", nftables.ChainHookOutput,
			// Most fleets have one port, which the tunnel has already written.
			nft.Steps(priority.Is(nft.Native(layout.TunnelPriority|uint32(bits.ReverseBytes16(tunnel.Port)))...), tunnelled),
			nft.Steps(priority.BitsAre(nft.Native(0xffff0000), nft.Native(layout.TunnelPriority)), nft.Rule{
				priority.Load, &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: nft.Reg, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
			}, tunnelled)),
	}
}

// redrawChain is for containers, which Linux gives a port from the whole range if their own is taken. If the uplink dropped such a call,
// the port would stay in the host's table. Here it is dropped just before Linux records it, so the flow's next packet draws again.
func redrawChain(masquerading nat.Config) chain {
	const afterNAT, tcpFlagsAt = 200, 13
	const inputKind expr.MetaKey = 26 // NFT_META_IIFKIND
	srcPort, isUDP := nft.AfterIP(0, 2), nft.InIP(nft.ProtoAt, 1).Is(packet.UDP)
	c := hook("redraw", nftables.ChainHookPostrouting)
	c.Priority = new(nftables.ChainPriority(afterNAT))
	for _, spared := range []nft.Rule{
		srcPort.Within(tunnelPorts), fromGate, nft.Meta(expr.MetaKeyIIF).Is(nft.Native(0)...), nft.InIP(nft.SrcAt, 4).IsNot(nft.Addr(masquerading.Addr)...),
		// What the host's own tunnels send seems to have been forwarded from their devices.
		nft.Steps(isUDP, nft.Meta(inputKind).Is([]byte("vxlan\x00")...)), nft.Steps(isUDP, nft.Meta(inputKind).Is([]byte("geneve\x00")...)),
	} {
		c.rules = append(c.rules, nft.Steps(spared, nft.Accept))
	}
	isSYN := nft.Steps(nft.InIP(nft.ProtoAt, 1).Is(packet.TCP), nft.AfterIP(tcpFlagsAt, 1).BitsAre([]byte{packet.SYN | packet.ACK}, []byte{packet.SYN}))
	for _, ports := range masquerading.Ranges() {
		c.rules = append(c.rules, nft.Steps(isSYN, srcPort.Within(ports), nft.Discard), nft.Steps(isUDP, srcPort.Within(ports), nft.Discard))
	}
	return c
}

// guard writes the chain that keeps the host from routing for these devices.
func (r *Rules) guard(devices []int) error {
	c := guardChain(devices)
	i := slices.IndexFunc(r.chains, func(other chain) bool { return other.Name == c.Name })
	switch {
	case i < 0:
		r.chains = append(r.chains, c)
	case r.written && slices.Equal(devices, r.guarded):
		return nil
	default:
		r.chains[i] = c
	}
	r.guarded, r.written = devices, false
	return r.Repair()
}

// Repair writes the rules, in one transaction, unless the kernel has them.
func (r *Rules) Repair() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	damaged := func(c chain) bool {
		rules, err := r.conn.GetRules(c.Table, c.Chain)
		return err == nil && len(rules) != len(c.rules) || errors.Is(err, unix.ENOENT)
	}
	if r.written && !slices.ContainsFunc(r.chains, damaged) {
		return nil
	}
	r.conn.AddTable(rulesTable)
	r.conn.DelTable(r.conn.AddTable(oldRulesTable))
	for _, c := range r.chains {
		r.conn.FlushChain(r.conn.AddChain(c.Chain))
		for _, each := range c.rules {
			r.conn.AddRule(&nftables.Rule{Table: c.Table, Chain: c.Chain, Exprs: each})
		}
	}
	if err := r.conn.Flush(); err != nil {
		return fmt.Errorf("writing the host's rules, which need the kernel's NFT_CT and NFT_FIB_IPV4: %w", err)
	}
	r.written = true
	return nil
}

// exist is a quick check for a flush.
func (r *Rules) exist() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, err := r.conn.ListTableOfFamily(rulesTable.Name, rulesTable.Family)
	return err == nil
}

// LinuxMasquerades reports whether the host still has the rules of release 0.3.0, which alone had Linux translate. Repair removes them.
func (r *Rules) LinuxMasquerades() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, err := r.conn.ListChain(oldRulesTable, "masquerade")
	return err == nil
}

// deleteTables deletes those that the calling thread's network namespace has.
func deleteTables(tables ...*nftables.Table) error {
	var conn nftables.Conn
	for _, t := range tables {
		conn.DelTable(conn.AddTable(t))
	}
	return conn.Flush()
}
