package shield

import (
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/nft"
)

const (
	// callsLast is how long a silent peer may still answer a call from an address that is shut.
	callsLast, maxCalls = 10 * time.Minute, 1 << 16
	// The first hook is before the machine's own translations, and the second after them, so containers are covered too.
	beforeNAT, afterNAT = -310, 310
)

// ruleset is the whole table. Linux's own tracking of flows would serve in place of calls, but it would then track all the machine's traffic.
type ruleset struct {
	table                   *nftables.Table
	arriving, leaving       *nftables.Chain
	open, management, calls *nftables.Set
}

// newRuleset numbers its sets itself, since the library would do so from a counter that has no lock.
func newRuleset(name string) ruleset {
	table := &nftables.Table{Family: nftables.TableFamilyIPv4, Name: name}
	chain := func(name string, hook *nftables.ChainHook, priority nftables.ChainPriority) *nftables.Chain {
		return &nftables.Chain{Table: table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: &priority}
	}
	addresses := func(id uint32, name string) *nftables.Set {
		return &nftables.Set{Table: table, ID: id, Name: name, KeyType: nftables.TypeIPAddr, Interval: true}
	}
	call := nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeIPAddr, nftables.TypeInetProto, nftables.TypeInetService, nftables.TypeInetService)
	return ruleset{
		table: table, arriving: chain("arriving", nftables.ChainHookPrerouting, beforeNAT), leaving: chain("leaving", nftables.ChainHookPostrouting, afterNAT),
		open: addresses(1, "open"), management: addresses(2, "management"),
		calls: &nftables.Set{Table: table, ID: 3, Name: "calls", KeyType: call, Dynamic: true, HasTimeout: true, Timeout: callsLast, Size: maxCalls},
	}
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
	const flagsAt, syn, ack = 13, 0x02, 0x10
	isTCP, opensConnection := nft.InIP(nft.ProtoAt, 1).Is(packet.TCP), nft.AfterIP(flagsAt, 1).BitsAre([]byte{syn | ack}, []byte{syn})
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
		r.arriving: append(accept(
			nft.InIP(nft.TTLAt, 1).Exceeds(policy.MaxOutsideTTL),
			from(device.GateName), dst.In(r.open), notOwn(expr.Fib{FlagDADDR: true}), src.In(r.management), laterFragment, icmp(unreachable), icmp(timeExceeded),
			nft.Steps(icmp(echoReply), callKey(nft.SrcAt, nft.DstAt, echoIDAt, echoIDAt), wasCalled),
			nft.Steps(callKey(nft.SrcAt, nft.DstAt, srcPortAt, dstPortAt), wasCalled),
		), nft.Steps(nft.Rule{&expr.Counter{}}, nft.Discard)),
		r.leaving: accept(
			from(device.GateName), src.In(r.open), notOwn(expr.Fib{FlagSADDR: true}),
			nft.Steps(isICMP, callKey(nft.DstAt, nft.SrcAt, echoIDAt, echoIDAt), noteCall),
			// Only its first packet shows that a connection is the machine's own call, and not one that came while there was no table.
			nft.Steps(isTCP, opensConnection, callKey(nft.DstAt, nft.SrcAt, dstPortAt, srcPortAt), noteCall),
			nft.Steps(isTCP, callKey(nft.DstAt, nft.SrcAt, dstPortAt, srcPortAt), wasCalled, noteCall),
			isTCP,
			nft.Steps(callKey(nft.DstAt, nft.SrcAt, dstPortAt, srcPortAt), noteCall),
		),
	}
}
