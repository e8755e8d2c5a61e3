package kernel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// What the program tells the host's rules. No verdict rests on them.
const (
	// The first byte of the source MAC address of a frame for the outside.
	markMasquerade = 0x12
	markDirect     = 0x32
	// tunnelPriority is the priority of a datagram of the tunnel, above its UDP port in network byte order.
	tunnelPriority = 0x5041 << 16

	// The kernel walks a list of flows to count it, so a VM's are spread over lists of this length.
	natListBits = 6
)

var (
	rulesTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade_nat"}
	// spareTable belongs to the agent's socket, so `nft flush ruleset` leaves it, and masqueraded flows go on until the repair.
	spareTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade_spare"}
)

// natRules masquerades what VMs open to the outside, and keeps all their other traffic out of the host's table of tracked flows.
type natRules struct {
	conn   *nftables.Conn
	chains []chain
	// lists has the flows that each VM has masqueraded, and refused counts those that it may not.
	lists, refused *nftables.Set
	// refusals is the last reading of refused.
	refusals atomic.Pointer[map[policy.Addr]uint64]
}

type chain struct {
	*nftables.Chain
	rules []rule
}

type rule = []expr.Any

func openNATRules(tunnel policy.Endpoint) (*natRules, error) {
	conn, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(ownSpareTable))
	if err != nil {
		return nil, fmt.Errorf("the kernel filter needs nftables, for NAT: %w", err)
	}
	// The library would take the sets' ids from a counter that no lock guards.
	r := &natRules{conn: conn, lists: &nftables.Set{
		Table: rulesTable, ID: 1, Name: "lists", Dynamic: true, Size: 1 << 22, KeyType: nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeMark),
	}, refused: &nftables.Set{Table: rulesTable, ID: 2, Name: "refused", Dynamic: true, KeyType: nftables.TypeIPAddr}}
	r.chains = r.buildChains(tunnel)
	if err := errors.Join(r.install(), r.readRefusals()); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *natRules) close() { _ = r.conn.CloseLasting() } // Nothing is left to write.

// ownSpareTable sends the message itself, since the library sets no flag on a table.
func ownSpareTable(c *netlink.Conn) error {
	const owner = 2 // NFT_TABLE_F_OWNER
	attributes, err := netlink.MarshalAttributes([]netlink.Attribute{
		{Type: unix.NFTA_TABLE_NAME, Data: []byte(spareTable.Name + "\x00")}, {Type: unix.NFTA_TABLE_FLAGS, Data: []byte{0, 0, 0, owner}},
	})
	if err != nil {
		return err
	}
	batch := []byte{unix.AF_UNSPEC, 0, 0, unix.NFNL_SUBSYS_NFTABLES}
	if _, err = c.SendMessages([]netlink.Message{
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: netlink.Request}, Data: batch},
		{
			Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE, Flags: netlink.Request | netlink.Create | netlink.Acknowledge},
			Data:   append([]byte{unix.NFPROTO_IPV4, 0, 0, 0}, attributes...),
		},
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: netlink.Request}, Data: batch},
	}); err == nil {
		_, err = c.Receive()
	}
	return err
}

func (r *natRules) install() error {
	r.conn.AddTable(rulesTable)
	err := errors.Join(r.conn.AddSet(r.lists, nil), r.conn.AddSet(r.refused, nil))
	for _, c := range r.chains {
		r.conn.FlushChain(r.conn.AddChain(c.Chain))
		for _, steps := range c.rules {
			r.conn.AddRule(&nftables.Rule{Table: c.Table, Chain: c.Chain, Exprs: steps})
		}
	}
	if err = errors.Join(err, r.conn.Flush()); err != nil {
		return fmt.Errorf("writing the rules for NAT, which need the kernel's NFT_MASQ, NFT_CT, NFT_CONNLIMIT and NFT_FIB_IPV4: %w", err)
	}
	return nil
}

func (r *natRules) repair() error {
	for _, c := range r.chains {
		if rules, err := r.conn.GetRules(c.Table, c.Chain); err == nil && len(rules) != len(c.rules) || errors.Is(err, unix.ENOENT) {
			return r.install()
		}
	}
	return r.readRefusals()
}

func (r *natRules) readRefusals() error {
	elements, err := r.conn.GetSetElements(r.refused)
	counts := map[policy.Addr]uint64{}
	for _, e := range elements {
		if e.Counter != nil {
			counts[addrOf(e.Key)] = e.Counter.Packets
		}
	}
	r.refusals.Store(&counts)
	return err
}

// forget keeps an address's refusals from its next owner.
func (r *natRules) forget(addr policy.Addr) error {
	// A transaction takes the kernel tens of milliseconds, and few VMs have had a refusal.
	if r.readRefusals() == nil && (*r.refusals.Load())[addr] == 0 {
		return nil
	}
	gone := []nftables.SetElement{{Key: addr.IP().AsSlice()}}
	if err := errors.Join(r.conn.SetDeleteElements(r.refused, gone), r.conn.Flush()); !errors.Is(err, unix.ENOENT) {
		return errors.Join(err, r.readRefusals())
	}
	return nil
}

func (r *natRules) buildChains(tunnel policy.Endpoint) []chain {
	const (
		reg              = unix.NFT_REG32_00
		beforeReassembly = -450
		confirmed        = 1 << 3 // IPS_CONFIRMED
	)
	be, native := binary.BigEndian, func(n uint32) []byte { return binary.NativeEndian.AppendUint32(nil, n) }
	field := func(base expr.PayloadBase, offset, size uint32) *expr.Payload {
		return &expr.Payload{DestRegister: reg, Base: base, Offset: offset, Len: size}
	}
	is := func(load expr.Any, value ...byte) rule { return rule{load, &expr.Cmp{Register: reg, Data: value}} }
	bitsAre := func(load expr.Any, mask, value []byte) rule {
		masked := &expr.Bitwise{SourceRegister: reg, DestRegister: reg, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))}
		return append(rule{load}, is(masked, value...)...)
	}
	hook := func(table *nftables.Table, name string, kind nftables.ChainType, at *nftables.ChainHook, priority nftables.ChainPriority, rules ...rule) chain {
		return chain{&nftables.Chain{Table: table, Name: name, Type: kind, Hooknum: at, Priority: &priority}, rules}
	}
	gate, drop := []byte(gateName+"\x00"), &expr.Verdict{Kind: expr.VerdictDrop}
	fromVM := is(&expr.Meta{Key: expr.MetaKeyIIFNAME, Register: reg}, gate...)
	marked := func(mark byte) rule { return slices.Concat(fromVM, is(field(expr.PayloadBaseLLHeader, 6, 1), mark)) }
	untracked := rule{&expr.Notrack{}, &expr.Verdict{Kind: expr.VerdictAccept}}
	// After a flush the host tracks everything, so this asks for the mark itself.
	masquerade := append(marked(markMasquerade), &expr.Masq{})
	priority := &expr.Meta{Key: expr.MetaKeyPRIORITY, Register: reg}
	tunnelled := append(rule{&expr.Immediate{Register: reg, Data: native(0)}, &expr.Meta{Key: expr.MetaKeyPRIORITY, SourceRegister: true, Register: reg}}, untracked...)
	return []chain{
		hook(rulesTable, "untrack", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, beforeReassembly,
			slices.Concat(is(field(expr.PayloadBaseNetworkHeader, 16, 4), tunnel.Addr.IP().AsSlice()...),
				bitsAre(field(expr.PayloadBaseNetworkHeader, 6, 4), []byte{0x3f, 0xff, 0, 0xff}, []byte{0, 0, 0, unix.IPPROTO_UDP}), // and whole
				is(field(expr.PayloadBaseTransportHeader, 2, 2), be.AppendUint16(nil, tunnel.Port)...), untracked),
			slices.Concat(marked(markDirect), untracked),
			slices.Concat(is(&expr.Fib{Register: reg, FlagDADDR: true, ResultOIFNAME: true}, gate...), untracked)),
		hook(rulesTable, "tunnel", nftables.ChainTypeFilter, nftables.ChainHookOutput, beforeReassembly,
			// Most fleets have one port, which the tunnel has already written.
			slices.Concat(is(priority, native(tunnelPriority|uint32(bits.ReverseBytes16(tunnel.Port)))...), tunnelled),
			slices.Concat(bitsAre(priority, native(0xffff0000), native(tunnelPriority)), rule{
				priority, &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: reg, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
			}, tunnelled)),
		hook(rulesTable, "limit", nftables.ChainTypeFilter, nftables.ChainHookForward, 0,
			// This would leave with the VM's own address.
			slices.Concat(fromVM, bitsAre(&expr.Ct{Key: expr.CtKeySTATE, Register: reg}, native(expr.CtStateBitINVALID), native(expr.CtStateBitINVALID)), rule{drop}),
			slices.Concat(fromVM, bitsAre(&expr.Ct{Key: expr.CtKeySTATUS, Register: reg}, native(confirmed), native(0)), rule{
				field(expr.PayloadBaseNetworkHeader, 12, 4), &expr.Payload{DestRegister: reg + 1, Base: expr.PayloadBaseLLHeader, Offset: 8, Len: 4},
				&expr.Dynset{SrcRegKey: reg, SetName: r.lists.Name, Exprs: rule{&expr.Connlimit{Count: 1 << natListBits, Flags: expr.NFT_CONNLIMIT_F_INV}}},
				&expr.Dynset{SrcRegKey: reg, SetName: r.refused.Name, Exprs: rule{&expr.Counter{}}}, drop,
			})),
		hook(rulesTable, "masquerade", nftables.ChainTypeNAT, nftables.ChainHookPostrouting, *nftables.ChainPriorityNATSource, masquerade),
		hook(spareTable, "masquerade", nftables.ChainTypeNAT, nftables.ChainHookPostrouting, *nftables.ChainPriorityNATSource, masquerade),
	}
}

// deleteTables deletes those that the calling thread's network namespace has.
func deleteTables(tables ...*nftables.Table) error {
	var conn nftables.Conn
	for _, t := range tables {
		conn.DelTable(conn.AddTable(t))
	}
	return conn.Flush()
}
