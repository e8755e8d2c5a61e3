package shield

import (
	"fmt"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/nft"
)

var table = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade_shield"}

const (
	// callsLast is how long a silent peer may still answer a call from an address that is shut.
	callsLast, maxCalls = 10 * time.Minute, 1 << 16
	// The first hook is before the machine's own translations, and the second after them, so containers are covered too.
	beforeNAT, afterNAT = -310, 310
)

func chain(name string, hook *nftables.ChainHook, priority nftables.ChainPriority) *nftables.Chain {
	return &nftables.Chain{Table: table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: &priority}
}

var arriving, leaving = chain("arriving", nftables.ChainHookPrerouting, beforeNAT), chain("leaving", nftables.ChainHookPostrouting, afterNAT)

// ruleset is the whole table. Linux's own tracking of flows would serve in place of calls, but it would then track all the machine's traffic.
type ruleset struct {
	open, management, calls *nftables.Set
}

// newRuleset numbers its sets itself, since the library would do so from a counter that has no lock.
func newRuleset() ruleset {
	addresses := func(id uint32, name string) *nftables.Set {
		return &nftables.Set{Table: table, ID: id, Name: name, KeyType: nftables.TypeIPAddr, Interval: true}
	}
	call := nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeIPAddr, nftables.TypeInetProto, nftables.TypeInetService, nftables.TypeInetService)
	return ruleset{addresses(1, "open"), addresses(2, "management"), &nftables.Set{
		Table: table, ID: 3, Name: "calls", KeyType: call, Dynamic: true, HasTimeout: true, Timeout: callsLast, Size: maxCalls,
	}}
}

// callKey loads the peer's address, the machine's, the protocol, and then the peer's port and the machine's.
func callKey(peerAt, ownAt, peerPortAt, ownPortAt uint32) (loads nft.Rule) {
	for i, v := range []nft.Value{nft.InIP(peerAt, 4), nft.InIP(ownAt, 4), nft.InIP(nft.ProtoAt, 1), nft.AfterIP(peerPortAt, 2), nft.AfterIP(ownPortAt, 2)} {
		v.Load.(*expr.Payload).DestRegister += uint32(i)
		loads = append(loads, v.Load)
	}
	return loads
}

func (r ruleset) rules() map[*nftables.Chain][]nft.Rule {
	const srcPortAt, dstPortAt, echoIDAt = 0, 2, 4
	const echoReply, unreachable, timeExceeded = 0, 3, 11
	src, dst, isICMP := nft.InIP(nft.SrcAt, 4), nft.InIP(nft.DstAt, 4), nft.InIP(nft.ProtoAt, 1).Is(packet.ICMP)
	icmp := func(kind byte) nft.Rule { return nft.Steps(isICMP, nft.AfterIP(0, 1).Is(kind)) }
	from := func(name string) nft.Rule { return nft.Meta(expr.MetaKeyIIFNAME).Is([]byte(name + "\x00")...) }
	notOwn := func(f expr.Fib) nft.Rule {
		f.Register, f.ResultADDRTYPE = nft.Reg, true
		return nft.Value{Load: &f}.IsNot(nft.Native(unix.RTN_LOCAL)...)
	}
	// Linux drops the later fragments of a datagram whose first never came.
	laterFragment := nft.InIP(nft.FragmentAt, 2).BitsAre([]byte{0x1f, 0xff}, []byte{0, 0})
	laterFragment[len(laterFragment)-1].(*expr.Cmp).Op = expr.CmpOpNeq
	wasCalled := nft.Rule{&expr.Lookup{SourceRegister: nft.Reg, SetName: r.calls.Name, SetID: r.calls.ID}}
	noteCall := nft.Rule{&expr.Dynset{SrcRegKey: nft.Reg, SetName: r.calls.Name, SetID: r.calls.ID, Operation: unix.NFT_DYNSET_OP_UPDATE}}
	accept := func(tests ...nft.Rule) (rules []nft.Rule) {
		for _, test := range tests {
			rules = append(rules, nft.Steps(test, nft.Accept))
		}
		return rules
	}
	// The host's own filter has judged what comes from its VMs, and no VM can send an ICMP error about a flow that it has no part in.
	return map[*nftables.Chain][]nft.Rule{
		arriving: append(accept(
			nft.InIP(nft.TTLAt, 1).Exceeds(policy.MaxOutsideTTL),
			from(device.GateName), dst.In(r.open), notOwn(expr.Fib{FlagDADDR: true}), src.In(r.management), laterFragment, icmp(unreachable), icmp(timeExceeded),
			nft.Steps(icmp(echoReply), callKey(nft.SrcAt, nft.DstAt, echoIDAt, echoIDAt), wasCalled),
			nft.Steps(callKey(nft.SrcAt, nft.DstAt, srcPortAt, dstPortAt), wasCalled),
		), nft.Steps(nft.Rule{&expr.Counter{}}, nft.Discard)),
		leaving: accept(
			from(device.GateName), src.In(r.open), notOwn(expr.Fib{FlagSADDR: true}),
			nft.Steps(isICMP, callKey(nft.DstAt, nft.SrcAt, echoIDAt, echoIDAt), noteCall),
			nft.Steps(callKey(nft.DstAt, nft.SrcAt, dstPortAt, srcPortAt), noteCall),
		),
	}
}

// write replaces the rules and the addresses in one transaction, and keeps the calls.
func write(open, management *netipx.IPSet) error {
	conn, err := nftables.New(nftables.WithSockOptions(roomForLongLists))
	if err != nil {
		return err
	}
	r := newRuleset()
	conn.AddTable(table)
	for set, addresses := range map[*nftables.Set]*netipx.IPSet{r.open: open, r.management: management, r.calls: nil} {
		if err := conn.AddSet(set, nil); err != nil {
			return err
		}
		if addresses == nil {
			continue
		}
		conn.FlushSet(set)
		for some := range slices.Chunk(addresses.Ranges(), rangesInMessage) {
			if err := conn.SetAddElements(set, elements(some)); err != nil {
				return err
			}
		}
	}
	for c, rules := range r.rules() {
		conn.FlushChain(conn.AddChain(c))
		for _, rule := range rules {
			conn.AddRule(&nftables.Rule{Table: table, Chain: c, Exprs: rule})
		}
	}
	if err := conn.Flush(); err != nil {
		return fmt.Errorf("writing the table %s, which takes root and the kernel's NFT_FIB_IPV4: %w", table.Name, err)
	}
	return nil
}

// rangesInMessage keeps a list within the 64 KiB of a netlink attribute.
const rangesInMessage = 1000

// roomForLongLists lets one transaction hold as many addresses as Linux can give a machine in practice.
func roomForLongLists(c *netlink.Conn) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 16<<20) // Without the right, the write fails too, and says so.
	})
}

func elements(ranges []netipx.IPRange) (all []nftables.SetElement) {
	for _, r := range ranges {
		all = append(all, nftables.SetElement{Key: r.From().AsSlice()})
		if after := r.To().Next(); after.IsValid() {
			all = append(all, nftables.SetElement{Key: after.AsSlice(), IntervalEnd: true})
		}
	}
	return all
}

// intact reports whether the kernel has the rules, which a reload of the firewall removes.
func intact() bool {
	var conn nftables.Conn
	for c, want := range newRuleset().rules() {
		if rules, err := conn.GetRules(table, c); err != nil || len(rules) != len(want) {
			return false
		}
	}
	return true
}

// Lower removes the table.
func Lower() error {
	var conn nftables.Conn
	conn.DelTable(conn.AddTable(table))
	return conn.Flush()
}
