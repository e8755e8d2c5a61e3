package kernel

import (
	"errors"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// Tracking tells flows apart by the host's address too, and by ports in more protocols than the gate does.
// So several owners' flows of release 0.3.0 may have one mappingKey. Whoever got that would get the others' answers.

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
			flows = slices.DeleteFunc(flows, carriesNoData)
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

func carriesNoData(t *netlink.ConntrackFlow) bool {
	tcp, ok := t.ProtoInfo.(*netlink.ProtoInfoTCP)
	return ok && (tcp.State == nl.TCP_CONNTRACK_SYN_SENT || tcp.State == nl.TCP_CONNTRACK_TIME_WAIT || tcp.State == nl.TCP_CONNTRACK_CLOSE)
}

// withhold has a port rest in no tenant's name, even if an earlier round has mapped it.
func (in *instance) withhold(k mappingKey) error {
	if err := in.nat.Resting.Put(unsafe.Pointer(&k), unsafe.Pointer(&mapping{seen: in.ticks()})); err != nil {
		return err
	}
	if err := in.nat.Mappings.Delete(unsafe.Pointer(&k)); !errors.Is(err, ebpf.ErrKeyNotExist) {
		return err
	}
	return nil
}

// keepTracked has Linux keep a flow's port until the takeover ends, lest it give it to one that begins the old way.
// It reports false if the flow has gone, since another may already have the port.
func keepTracked(h *netlink.Handle, t netlink.ConntrackFlow) bool {
	const seconds = 600
	if t.TimeOut >= seconds/2 || !hasPorts(t.Forward) || t.Zone != 0 { // The library cannot name a zone.
		return true
	}
	t.TimeOut, t.ProtoInfo = seconds, nil
	err := h.ConntrackUpdate(netlink.ConntrackTable, unix.AF_INET, &t)
	return !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ETIME)
}
