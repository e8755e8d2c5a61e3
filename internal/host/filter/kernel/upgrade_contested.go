package kernel

import (
	"context"
	"errors"
	"maps"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// Tracking tells flows apart by the host's address too, and by ports in more protocols than the gate does.
// So several owners' flows of release 0.3.0 may have one mappingKey. Whoever got that would get the others' answers.
//
// No flow is mapped before its key is in takenSet, and no flow can begin with a key that is there. So the reading
// of the host's table from which a flow is mapped shows every rival that it will ever have, and then none gets the key.

// rivalRules see the first packet of a flow that begins the old way, once it has its port.
func (r *natRules) rivalRules() (rules []rule) {
	const confirmed = 1 << 3 // IPS_CONFIRMED
	if !r.takingOver {
		return nil
	}
	begins := steps(marked(markMasquerade), trackedStatus.bitsAre(native(confirmed), native(0)))
	for _, s := range []flowShape{calls[0], calls[1], calls[3]} {
		rules = append(rules, steps(begins, s.is, s.key.in(takenSet), discard), steps(begins, s.is, s.key.in(listedSet), discard),
			steps(begins, s.is, s.key.keepIn(takenSet, takenLife)))
	}
	return rules
}

// takenLife outlasts any takeover.
const takenLife = flow.ConnectionIdle

// reserveTracked does the same for the flows that began before those rules. It also rests their ports, in case they get no mapping.
func (f *Filter) reserveTracked(ctx context.Context, h *netlink.Handle, ofVM map[policy.Addr]bool) error {
	tracked, err := h.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
	if err = errors.Join(err, f.wire(func() error { maps.Copy(ofVM, f.vmAddrs()); return nil })); err != nil {
		return err
	}
	var taken []nftables.SetElement
	for _, t := range tracked {
		if !wasTranslated(t) || ctx.Err() != nil {
			continue
		}
		k := keyOfAnswers(t.Reverse)
		if ofVM[addrOf(t.Forward.SrcIP)] && keepTracked(h, *t) {
			taken = append(taken, nftables.SetElement{Key: k.inSets(), Timeout: takenLife})
		}
		if hasPorts(t.Reverse) && isNATPort(t.Reverse.DstPort) {
			err = errors.Join(err, f.wire(func() error { return f.instance.restUnowned(k) }))
		}
	}
	return errors.Join(err, f.net.rules.addToBoth(takenSet, taken), ctx.Err())
}

// keyOfAnswers is that of the flow whose answers arrive so.
func keyOfAnswers(in netlink.IPTuple) mappingKey {
	k := mappingKey{bits: mappingKeyBits, peer: bpf.NewBE32(uint32(addrOf(in.SrcIP))), proto: bpf.NewBE16(uint16(in.Protocol))}
	if hasPorts(in) {
		k.service, k.port = bpf.NewBE16(in.SrcPort), bpf.NewBE16(in.DstPort)
	}
	return k
}

func hasPorts(t netlink.IPTuple) bool { return t.Protocol == packet.TCP || t.Protocol == packet.UDP }

// sortTracked gives the translated flows that can be mapped, and the keys that none may have.
func sortTracked(tracked []*netlink.ConntrackFlow) (sole []*netlink.ConntrackFlow, contested []mappingKey) {
	byKey, hosts := map[mappingKey][]*netlink.ConntrackFlow{}, map[mappingKey]bool{}
	for _, t := range tracked {
		if k := keyOfAnswers(t.Reverse); wasTranslated(t) {
			byKey[k] = append(byKey[k], t)
		} else if !hasPorts(t.Forward) { // The rules know the host's other flows by their sockets.
			hosts[k], hosts[keyOfAnswers(t.Forward)] = true, true
		}
	}
	for k, flows := range byKey {
		if len(flows) > 1 {
			flows = slices.DeleteFunc(flows, isClosed)
		}
		isRival := func(t *netlink.ConntrackFlow) bool { return !t.Forward.SrcIP.Equal(flows[0].Forward.SrcIP) }
		// No echo is mapped, since each is a flow that can begin again.
		if k.proto[1] != packet.ICMP && (hosts[k] || slices.ContainsFunc(flows, isRival)) {
			contested = append(contested, k)
		} else {
			sole = append(sole, flows...)
		}
	}
	return sole, contested
}

func isClosed(t *netlink.ConntrackFlow) bool {
	tcp, ok := t.ProtoInfo.(*netlink.ProtoInfoTCP)
	return ok && (tcp.State == nl.TCP_CONNTRACK_TIME_WAIT || tcp.State == nl.TCP_CONNTRACK_CLOSE)
}

// restUnowned has a port rest in no tenant's name, so that the gate gives it to none.
func (in *instance) restUnowned(k mappingKey) error {
	return in.nat.Resting.Put(unsafe.Pointer(&k), unsafe.Pointer(&mapping{seen: in.ticks()}))
}

// withhold does so even if an earlier round has mapped it.
func (in *instance) withhold(k mappingKey) error {
	if err := in.restUnowned(k); err != nil {
		return err
	}
	if err := in.nat.Mappings.Delete(unsafe.Pointer(&k)); !errors.Is(err, ebpf.ErrKeyNotExist) {
		return err
	}
	return nil
}

// keepTracked has Linux keep a flow's port until the takeover ends, lest it choose that for a new flow, which would be dropped.
// It reports false if the flow has gone.
func keepTracked(h *netlink.Handle, t netlink.ConntrackFlow) bool {
	const seconds = 600
	if t.TimeOut >= seconds/2 || !hasPorts(t.Forward) || t.Zone != 0 { // The library cannot name a zone.
		return true
	}
	t.TimeOut, t.ProtoInfo = seconds, nil
	err := h.ConntrackUpdate(netlink.ConntrackTable, unix.AF_INET, &t)
	return !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ETIME)
}
