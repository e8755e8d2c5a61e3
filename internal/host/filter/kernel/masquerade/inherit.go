package masquerade

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// TakeGate puts the table's programs on the gate. Whatever was masqueraded by other means ends, and its ports rest.
// The old programs go last, since they lead to those ports: if the agent is killed, the next does the work again.
func (t *Table) TakeGate(s *device.Switch, gate netlink.Link) error {
	if there, _ := device.Arriving(t.GateOut).IsOn(s.Host, gate); !there { // If that fails, so does Attach.
		err := t.inheritFromGate(s.Host, gate)
		if s.Rules.LinuxMasquerades() {
			err = errors.Join(err, t.endTrackedFlows(s.Host, gate))
		}
		if err != nil {
			return fmt.Errorf("putting the ports of replaced flows to rest: %w", err)
		}
	}
	return device.Attach(s.Host, gate, device.Leaving(t.GateIn), device.Arriving(t.GateOut))
}

// inheritFromGate finds another table's maps by its program, which keeps them though their pins are gone.
func (t *Table) inheritFromGate(h *netlink.Handle, gate netlink.Link) error {
	filters, err := h.FilterList(gate, netlink.HANDLE_MIN_INGRESS)
	for _, f := range filters {
		b, ok := f.(*netlink.BpfFilter)
		if !ok {
			continue
		}
		ids, failed := mapsOf(ebpf.ProgramID(b.Id))
		own, ownErr := mapsOf(t.GateOut.ID)
		err = errors.Join(err, failed, ownErr)
		for _, id := range ids {
			if !slices.Contains(own, id) {
				err = errors.Join(err, t.inherit(id))
			}
		}
	}
	return err
}

func mapsOf(id ebpf.ProgramID) ([]ebpf.MapID, error) {
	program, err := ebpf.NewProgramFromID(id)
	if err != nil {
		return nil, err
	}
	defer program.Close()
	info, err := program.Info()
	if err != nil {
		return nil, err
	}
	ids, _ := info.MapIDs()
	return ids, nil
}

// inherit has the ports that one of a replaced table's maps names rest in this one. It reads no mapping's value, whose layout may differ.
func (t *Table) inherit(id ebpf.MapID) error {
	old, err := ebpf.NewMapFromID(id)
	if err != nil {
		return err
	}
	defer old.Close()
	info, err := old.Info()
	if err != nil {
		return err
	}
	switch info.Name {
	case "nat_settings": // Nothing has been forgotten, unless the old table had forgotten it.
		settings, err := old.LookupBytes(uint32(0))
		if err == nil && t.Shared.SharedOpenAt != 0 {
			t.Shared.SharedOpenAt = min(t.Shared.SharedOpenAt, binary.LittleEndian.Uint64(settings))
		}
		return err
	case "nat_private":
		rests := unsafe.Pointer(new(layout.PortRests))
		return errors.Join(old.Lookup(uint32(0), rests), t.Private.Put(uint32(0), rests))
	case "nat_mappings", "nat_resting":
		var k layout.MappingKey
		for err = old.NextKey(nil, unsafe.Pointer(&k)); err == nil; err = old.NextKey(unsafe.Pointer(&k), unsafe.Pointer(&k)) {
			if err := t.restUnowned(k); err != nil {
				return err
			}
		}
		if !errors.Is(err, ebpf.ErrKeyNotExist) {
			return err
		}
	}
	return nil
}

// restUnowned has a port rest in no tenant's name, so that none is given it.
func (t *Table) restUnowned(k layout.MappingKey) error {
	return t.Resting.Put(unsafe.Pointer(&k), unsafe.Pointer(&layout.Mapping{Seen: t.ticks()}))
}

// endTrackedFlows deletes the flows that release 0.3.0 had Linux masquerade, whose answers would reach an address's next owner.
func (t *Table) endTrackedFlows(h *netlink.Handle, gate netlink.Link) error {
	routes, err := device.ListAgain(func() ([]netlink.Route, error) { return h.RouteList(gate, netlink.FAMILY_V4) })
	_, deleteErr := h.ConntrackDeleteFilters(netlink.ConntrackTable, unix.AF_INET, flowFilter(func(tracked *netlink.ConntrackFlow) bool {
		answer := tracked.Reverse
		if tracked.Forward.SrcIP.Equal(answer.DstIP) || !slices.ContainsFunc(routes, func(r netlink.Route) bool { return r.Dst.IP.Equal(tracked.Forward.SrcIP) }) {
			return false
		}
		if t.Config.Masquerades(answer.DstPort) {
			err = errors.Join(err, t.restUnowned(layout.MappingKey{
				Bits: layout.MappingKeyBits, Peer: bpf.NewBE32(uint32(device.AddrOf(answer.SrcIP))), Proto: bpf.NewBE16(uint16(answer.Protocol)), Service: bpf.NewBE16(answer.SrcPort), Port: bpf.NewBE16(answer.DstPort),
			}))
		}
		return true
	}))
	return errors.Join(err, deleteErr)
}

type flowFilter func(*netlink.ConntrackFlow) bool

func (f flowFilter) MatchConntrackFlow(t *netlink.ConntrackFlow) bool { return f(t) }
