package kernel

import (
	"context"
	"errors"
	"slices"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Release 0.3.0 had the host track and masquerade its VMs' flows. Its chains go on doing so until each
// open flow has a mapping to the port that it had. They go last, since they are the sign of that release.

var (
	oldChains = []string{"masquerade", "limit"}
	oldSets   = []string{"lists", "refused"}
)

func (r *natRules) findRelease030() error {
	chains, err := r.conn.ListChainsOfTableFamily(rulesTable.Family)
	r.takingOver = slices.ContainsFunc(chains, func(c *nftables.Chain) bool { return c.Table.Name == rulesTable.Name && c.Name == oldChains[0] })
	return err
}

// oldWayRules keep the flows that still begin the old way from the ports that the gate gives out.
// So the first round, in which the gate gives none, finds all the flows that have one.
func (r *natRules) oldWayRules() (rules []rule) {
	if !r.takingOver {
		return nil
	}
	// The library cannot give Linux's own masquerading a range of ports.
	translate := func(addr policy.Addr) rule {
		return append(otherPorts.load(), literal(addrBytes(addr)...)(reg+2),
			&expr.NAT{Type: expr.NATTypeSourceNAT, Family: unix.NFPROTO_IPV4, RegProtoMin: reg, RegProtoMax: reg + 1, RegAddrMin: reg + 2, Random: true})
	}
	for _, source := range r.sourceRules(translate) {
		rules = append(rules, steps(marked(markMasquerade), ipProto.is(packet.TCP), source), steps(marked(markMasquerade), ipProto.is(packet.UDP), source))
	}
	return rules
}

// replaceRelease030 runs beside all other work, since a host may track millions of flows.
func (f *Filter) replaceRelease030(ctx context.Context) {
	for {
		err := f.takeOverFlows(ctx)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			close(f.takenOver)
			return
		}
		f.cfg.Log.Error("cannot take over the flows that release 0.3.0 masqueraded", "err", err)
		_ = pause.For(ctx, time.Second) // The next round ends if this did.
	}
}

// A tracked flow names its VM only by address. So until the takeover ends, no address gets a new VM here, or leads anywhere else.

func (f *Filter) isTakenOver() bool {
	select {
	case <-f.takenOver:
		return true
	default:
		return false
	}
}

// awaitTakeover does not hold up a VM that comes back to its own address, as in a reboot.
func (f *Filter) awaitTakeover(spec vm.Spec) error {
	if f.isTakenOver() {
		return nil
	}
	var owner id.VM
	if err := f.wireVM(func() error { owner = f.routedInTakeover[spec.Addr]; return nil }); err != nil || owner == spec.ID {
		return err
	}
	select {
	case <-f.takenOver:
	case <-f.stopped:
	}
	if !f.isTakenOver() {
		return errNoLife
	}
	return nil
}

// vmAddrs gives those of the host's VMs, and during the takeover those of any that have gone.
func (f *Filter) vmAddrs() map[policy.Addr]bool {
	addrs := map[policy.Addr]bool{}
	if f.instance.noteVMs(addrs); !f.isTakenOver() {
		for _, r := range f.instance.rooms.byVM {
			f.routedInTakeover[r.addr] = r.vm
		}
		for addr := range f.routedInTakeover {
			addrs[addr] = true
		}
	}
	return addrs
}

// recallGoneVMs is for a new agent, before its first repair. Only its route to the gate still shows that an address had a VM.
func (f *Filter) recallGoneVMs() error {
	if f.isTakenOver() {
		return nil
	}
	gate, err := f.net.host.LinkByName(gateName)
	if err != nil {
		return unlessMissing(err)
	}
	routes, err := f.net.host.RouteList(gate, netlink.FAMILY_V4)
	for errors.Is(err, netlink.ErrDumpInterrupted) {
		routes, err = f.net.host.RouteList(gate, netlink.FAMILY_V4)
	}
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	for _, route := range routes {
		addr := addrOf(route.Dst.IP)
		if _, known := f.routedInTakeover[addr]; !known && route.Protocol == routeProtocol && addr != natAlias && !slices.Contains(f.forwarded, addr) {
			f.routedInTakeover[addr] = 0
		}
	}
	return err
}

func (f *Filter) takeOverFlows(ctx context.Context) error {
	h, err := f.net.hostNet.Netlink()
	if err != nil {
		return err
	}
	defer h.Close()
	ofVM, adopted := map[policy.Addr]bool{}, map[mappingKey]bool{}
	if err := f.reserveTracked(ctx, h, ofVM); err != nil {
		return err
	}
	// Flows go on beginning the old way, so each round maps what came during the last, and leaves fewer to the next.
	for _, next := range []takeover{leaveOpen, leaveNoneYet, leaveNone} {
		tracked, err := h.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
		if err == nil {
			err = f.adoptTracked(ctx, tracked, ofVM, adopted)
		}
		if err == nil {
			err = f.wire(func() error {
				f.net.takeover = min(f.net.takeover, next)
				return f.openOutside()
			})
		}
		if err != nil {
			return err
		}
	}
	// Answers to what has just left the old way can still come back by it.
	if err := pause.For(ctx, time.Second); err != nil {
		return err
	}
	return f.endTakeover(ctx, h, ofVM)
}

// endTakeover keeps the old chains until the VMs' last tracked flow has gone, so that the next agent deletes any that this one leaves.
func (f *Filter) endTakeover(ctx context.Context, h *netlink.Handle, ofVM map[policy.Addr]bool) error {
	var cutShort error
	_, err := h.ConntrackDeleteFilters(netlink.ConntrackTable, unix.AF_INET, flowFilter(func(t *netlink.ConntrackFlow) bool {
		if !wasTranslated(t) || !ofVM[addrOf(t.Forward.SrcIP)] {
			return false
		}
		cutShort = ctx.Err()
		return cutShort == nil
	}))
	if err = errors.Join(err, cutShort); err != nil {
		return err
	}
	return f.net.rules.deleteRelease030()
}

// adoptTracked maps the flows that the host tracks, and notes them, and which addresses are those of VMs.
func (f *Filter) adoptTracked(ctx context.Context, tracked []*netlink.ConntrackFlow, ofVM map[policy.Addr]bool, adopted map[mappingKey]bool) error {
	if err := f.net.rules.addToBoth(besideSet, connectionsBeside(tracked)); err != nil {
		return err
	}
	sole, contested := sortTracked(tracked)
	if err := f.wire(func() (err error) {
		f.instance.noteVMs(ofVM)
		if f.net.takeover == leaveAll {
			sole = slices.DeleteFunc(sole, canWait)
		}
		for _, k := range contested {
			err = errors.Join(err, f.instance.withhold(k))
		}
		return err
	}); err != nil {
		return err
	}
	bySource := map[policy.Addr][]*netlink.ConntrackFlow{}
	for _, t := range sole {
		bySource[addrOf(t.Forward.SrcIP)] = append(bySource[addrOf(t.Forward.SrcIP)], t)
	}
	for addr, flows := range bySource {
		var listed []mappingKey
		err := f.wire(func() (err error) {
			for _, r := range f.instance.rooms.byVM {
				if r.addr == addr && err == nil {
					listed, err = f.instance.adoptFlows(r, flows, listed)
				}
			}
			return err
		})
		listed = slices.DeleteFunc(listed, func(k mappingKey) bool { return adopted[k] })
		for _, k := range listed {
			adopted[k] = true
		}
		if err = errors.Join(err, f.net.rules.addToBoth(listedSet, elementsOf(listed)), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// canWait holds for a connection whose port the gate would never give out. While connections begin the old way,
// one may close after the reading and leave its record to a new one, which has another port outside.
func canWait(t *netlink.ConntrackFlow) bool {
	return t.Forward.Protocol == packet.TCP && !isNATPort(t.Reverse.DstPort)
}

func (in *instance) noteVMs(ofVM map[policy.Addr]bool) {
	for _, r := range in.rooms.byVM {
		ofVM[r.addr] = true
	}
}

// connectionsBeside gives the host's own connections that have the peer and the ports of a masqueraded one, at another address.
func connectionsBeside(tracked []*netlink.ConntrackFlow) (elements []nftables.SetElement) {
	const life = 10 * 365 * 24 * time.Hour // They may be idle for any time, and only an upgrade adds any.
	keyOf := func(in netlink.IPTuple) []byte {
		return slices.Concat(in.SrcIP.To4(), []byte{in.Protocol, 0, 0, 0}, portBytes(in.SrcPort), []byte{0, 0}, portBytes(in.DstPort), []byte{0, 0})
	}
	masqueradedAs := map[string]policy.Addr{}
	for _, t := range tracked {
		if t.Forward.Protocol == packet.TCP && wasTranslated(t) {
			masqueradedAs[string(keyOf(t.Reverse))] = addrOf(t.Reverse.DstIP)
		}
	}
	for _, t := range tracked {
		for _, in := range []netlink.IPTuple{t.Forward, t.Reverse} {
			if addr, shared := masqueradedAs[string(keyOf(in))]; shared && !wasTranslated(t) && addr != addrOf(in.DstIP) {
				elements = append(elements, nftables.SetElement{Key: slices.Concat(keyOf(in), in.DstIP.To4()), Timeout: life})
			}
		}
	}
	return elements
}

func wasTranslated(t *netlink.ConntrackFlow) bool { return !t.Forward.SrcIP.Equal(t.Reverse.DstIP) }

type flowFilter func(*netlink.ConntrackFlow) bool

func (f flowFilter) MatchConntrackFlow(t *netlink.ConntrackFlow) bool { return f(t) }

// adoptFlows maps those of the flows that a room has records of, and appends their keys.
func (in *instance) adoptFlows(r room, flows []*netlink.ConntrackFlow, keys []mappingKey) ([]mappingKey, error) {
	byKey := map[flowKey]*netlink.ConntrackFlow{}
	for _, t := range flows {
		k := flowKey{who: outsideFlag | outboundFlag | uint64(t.Forward.Protocol), where: uint64(addrOf(t.Forward.DstIP)) << 32}
		if hasPorts(t.Forward) {
			k.where |= uint64(t.Forward.SrcPort)<<16 | uint64(t.Forward.DstPort)
		}
		// Each echo is a flow that can begin again. A closed connection's ports and record may be a new one's by now, which has another port outside.
		if t.Forward.Protocol != packet.ICMP && !isClosed(t) {
			byKey[k] = t
		}
	}
	array, err := in.rooms.outerMap.get(r.slot)
	if err != nil {
		return keys, err
	}
	defer array.Close()
	var records [bucketsPerPage * ways]flowRecord
	for place := range 2 * r.records {
		if place%uint32(len(records)) == 0 {
			if err := array.Lookup(firstBucketPage+place/uint32(len(records)), unsafe.Pointer(&records)); err != nil {
				return keys, err
			}
		}
		record := &records[place%uint32(len(records))]
		t, state := byKey[record.flowKey], record.control&stateMask
		if t == nil || state < datagram {
			continue
		}
		at := placeKey{placeKeyBits, bpf.NewBE32(r.slot<<placeBits | place)}
		k := keyOfAnswers(t.Reverse)
		m := mapping{
			receiver: receiver{vm: r.vm, addr: r.addr, source: addrOf(t.Reverse.DstIP)}, tenant: r.tenant, place: at.place, caller: uint16(record.where >> 16),
			seen: in.ticks(),
		}
		if state == answered || state == established {
			m.answered = 1
		}
		var holder mapping
		if in.nat.Mappings.Lookup(unsafe.Pointer(&k), unsafe.Pointer(&holder)) == nil && holder.vm != r.vm {
			if err := in.withhold(k); err != nil {
				return keys, err
			}
			continue
		}
		// What the gate has mapped meanwhile stays, and so does what an earlier attempt did.
		var now mappingKey
		if in.nat.Places.Lookup(unsafe.Pointer(&at), unsafe.Pointer(&now)) == nil && now != k {
			continue
		}
		if err := errors.Join(in.nat.Places.Put(unsafe.Pointer(&at), unsafe.Pointer(&k)),
			in.nat.Mappings.Update(unsafe.Pointer(&k), unsafe.Pointer(&m), ebpf.UpdateNoExist)); err != nil && !errors.Is(err, ebpf.ErrKeyExist) {
			return keys, err
		}
		keys = append(keys, k)
	}
	return keys, nil
}

func (k mappingKey) inSets() []byte {
	return slices.Concat(k.peer[:], []byte{k.proto[1], 0, 0, 0}, k.service[:], []byte{0, 0}, k.port[:], []byte{0, 0})
}

// elementsOf gives flows as the rules' sets have them, for as long as each may be idle.
func elementsOf(keys []mappingKey) (elements []nftables.SetElement) {
	for _, k := range keys {
		e := nftables.SetElement{Key: k.inSets(), Timeout: flow.DatagramIdle}
		if k.proto[1] == packet.TCP {
			e.Timeout = flow.ConnectionIdle
		}
		elements = append(elements, e)
	}
	return elements
}

func (r *natRules) addToBoth(set string, elements []nftables.SetElement) (err error) {
	for _, table := range bothTables {
		err = errors.Join(err, inMessages(setOf(table, set), elements, r.lockAndAdd))
	}
	return err
}

func (r *natRules) deleteRelease030() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range oldChains {
		r.conn.DelChain(&nftables.Chain{Table: rulesTable, Name: name})
	}
	for _, name := range oldSets {
		r.conn.DelSet(&nftables.Set{Table: rulesTable, Name: name})
	}
	if err := r.conn.Flush(); err != nil && !errors.Is(err, unix.ENOENT) { // A flush may have taken them.
		return err
	}
	r.takingOver = false
	if err := r.install(); err != nil {
		return err
	}
	for _, table := range bothTables {
		r.conn.FlushSet(setOf(table, takenSet))
	}
	return r.conn.Flush()
}
