package device

import (
	"encoding/binary"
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
	rules []rule
}

type rule = []expr.Any

func openRules(tunnel policy.Endpoint, masquerading nat.Config) (*Rules, error) {
	conn, err := nftables.New(nftables.AsLasting())
	if err != nil {
		return nil, fmt.Errorf("the kernel filter needs nftables: %w", err)
	}
	return &Rules{conn: conn, chains: buildChains(tunnel, masquerading)}, nil
}

func (r *Rules) close() { _ = r.conn.CloseLasting() } // Nothing is left to write.

func hook(name string, at *nftables.ChainHook, rules ...rule) chain {
	const beforeReassembly = -450
	return chain{&nftables.Chain{Table: rulesTable, Name: name, Type: nftables.ChainTypeFilter, Hooknum: at, Priority: new(nftables.ChainPriority(beforeReassembly))}, rules}
}

const protoAt = 9

var fromGate = meta(expr.MetaKeyIIFNAME).is([]byte(GateName + "\x00")...)

func buildChains(tunnel policy.Endpoint, masquerading nat.Config) []chain {
	const fragmentAt, dstAt = 6, 16
	gate, dstPort := []byte(GateName+"\x00"), afterIP(2, 2)
	isTunnel := steps(inIP(dstAt, 4).is(addrBytes(tunnel.Addr)...), inIP(fragmentAt, 4).bitsAre([]byte{0x3f, 0xff, 0, 0xff}, []byte{0, 0, 0, packet.UDP}), // and whole
		dstPort.is(portBytes(tunnel.Port)...))
	toGate := value{&expr.Fib{Register: reg, FlagDADDR: true, ResultOIFNAME: true}}.is(gate...)
	untrack := []rule{steps(isTunnel, untracked), steps(fromGate, untracked), steps(toGate, untracked)}

	// An answer gets as far as these only through a bridge, whose firewall would reassemble it before the uplink's program,
	// or while that program is missing. The host would then reset the VM's connection.
	strays := []rule{steps(isTunnel, accept)}
	for _, proto := range []byte{packet.TCP, packet.UDP} {
		for _, ports := range masquerading.Ranges() {
			answer := steps(inIP(protoAt, 1).is(proto), dstPort.within(ports), inIP(dstAt, 4).is(addrBytes(masquerading.Addr)...), meta(expr.MetaKeyIIF).isNot(native(program.LoopbackDevice)...))
			untrack, strays = append(untrack, steps(answer, untracked)), append(strays, steps(answer, discard))
		}
	}

	priority := meta(expr.MetaKeyPRIORITY)
	tunnelled := steps(setMeta(expr.MetaKeyPRIORITY, native(0)...), untracked)
	return []chain{
		hook("untrack", nftables.ChainHookPrerouting, untrack...),
		beforeFirewall, afterFirewall,
		hook("strays", nftables.ChainHookInput, strays...),
		redrawChain(masquerading),
		hook("tunnel", nftables.ChainHookOutput,
			// Most fleets have one port, which the tunnel has already written.
			steps(priority.is(native(layout.TunnelPriority|uint32(bits.ReverseBytes16(tunnel.Port)))...), tunnelled),
			steps(priority.bitsAre(native(0xffff0000), native(layout.TunnelPriority)), rule{
				priority.load, &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: reg, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
			}, tunnelled)),
	}
}

// redrawChain is for containers, which Linux gives a port from the whole range if their own is taken. If the uplink dropped such a call,
// the port would stay in the host's table. Here it is dropped just before Linux records it, so the flow's next packet draws again.
func redrawChain(masquerading nat.Config) chain {
	const afterNAT, srcAt, tcpFlagsAt = 200, 12, 13
	const inputKind expr.MetaKey = 26 // NFT_META_IIFKIND
	srcPort, isUDP := afterIP(0, 2), inIP(protoAt, 1).is(packet.UDP)
	c := hook("redraw", nftables.ChainHookPostrouting)
	c.Priority = new(nftables.ChainPriority(afterNAT))
	for _, spared := range []rule{
		srcPort.within(tunnelPorts), fromGate, meta(expr.MetaKeyIIF).is(native(0)...), inIP(srcAt, 4).isNot(addrBytes(masquerading.Addr)...),
		// What the host's own tunnels send seems to have been forwarded from their devices.
		steps(isUDP, meta(inputKind).is([]byte("vxlan\x00")...)), steps(isUDP, meta(inputKind).is([]byte("geneve\x00")...)),
	} {
		c.rules = append(c.rules, steps(spared, accept))
	}
	isSYN := steps(inIP(protoAt, 1).is(packet.TCP), afterIP(tcpFlagsAt, 1).bitsAre([]byte{packet.SYN | packet.ACK}, []byte{packet.SYN}))
	for _, ports := range masquerading.Ranges() {
		c.rules = append(c.rules, steps(isSYN, srcPort.within(ports), discard), steps(isUDP, srcPort.within(ports), discard))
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

// The rest are the words that the rules are written in.

const reg = unix.NFT_REG32_00

// A value is a part of a packet, which it loads into reg.
type value struct{ load expr.Any }

func header(base expr.PayloadBase, offset, size uint32) value {
	return value{&expr.Payload{DestRegister: reg, Base: base, Offset: offset, Len: size}}
}

func inIP(offset, size uint32) value    { return header(expr.PayloadBaseNetworkHeader, offset, size) }
func afterIP(offset, size uint32) value { return header(expr.PayloadBaseTransportHeader, offset, size) }
func meta(key expr.MetaKey) value       { return value{&expr.Meta{Key: key, Register: reg}} }

func setMeta(key expr.MetaKey, data ...byte) rule {
	return rule{&expr.Immediate{Register: reg, Data: data}, &expr.Meta{Key: key, SourceRegister: true, Register: reg}}
}

func native(n uint32) []byte         { return binary.NativeEndian.AppendUint32(nil, n) }
func portBytes(n uint16) []byte      { return binary.BigEndian.AppendUint16(nil, n) }
func addrBytes(a policy.Addr) []byte { return a.IP().AsSlice() }

func (v value) is(data ...byte) rule { return rule{v.load, &expr.Cmp{Register: reg, Data: data}} }

func (v value) isNot(data ...byte) rule {
	return rule{v.load, &expr.Cmp{Op: expr.CmpOpNeq, Register: reg, Data: data}}
}

func (v value) within(r nat.Ports) rule {
	return rule{v.load, &expr.Range{Op: expr.CmpOpEq, Register: reg, FromData: portBytes(r.First), ToData: portBytes(r.Last)}}
}

func (v value) bitsAre(mask, data []byte) rule {
	return rule{
		v.load, &expr.Bitwise{SourceRegister: reg, DestRegister: reg, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))},
		&expr.Cmp{Register: reg, Data: data},
	}
}

var (
	accept    = rule{&expr.Verdict{Kind: expr.VerdictAccept}}
	discard   = rule{&expr.Verdict{Kind: expr.VerdictDrop}}
	untracked = steps(rule{&expr.Notrack{}}, accept)
)

func steps(parts ...rule) rule { return slices.Concat(parts...) }
