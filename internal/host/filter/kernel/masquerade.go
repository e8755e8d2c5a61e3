package kernel

import (
	"errors"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

func (in *instance) openNAT(config nat.Config) error {
	m := &in.nat
	m.Config, m.Ranges = config, config.Ranges()
	trie := func(key, value uint32) *ebpf.MapSpec {
		return &ebpf.MapSpec{Type: ebpf.LPMTrie, KeySize: key, ValueSize: value, MaxEntries: layout.MaxRooms << layout.PlaceBits, Flags: unix.BPF_F_NO_PREALLOC}
	}
	specs := map[string]*ebpf.MapSpec{
		"nat_mappings": trie(bpf.SizeOf[layout.MappingKey](), bpf.SizeOf[layout.Mapping]()),
		"nat_places":   trie(bpf.SizeOf[layout.PlaceKey](), bpf.SizeOf[layout.MappingKey]()),
		"nat_settings": arraySpec[layout.NATSettings]("", unix.BPF_F_MMAPABLE),
		"nat_locks":    arraySpec[layout.NATLocks]("", 0),
		"nat_uplinks":  {Type: ebpf.Hash, KeySize: 4, ValueSize: 4, MaxEntries: 1 << 14, Flags: unix.BPF_F_NO_PREALLOC},
		"nat_resting":  trie(bpf.SizeOf[layout.MappingKey](), bpf.SizeOf[layout.Mapping]()),
		"nat_charges":  trie(bpf.SizeOf[layout.TenantRef](), bpf.SizeOf[uint64]()),
		"nat_shares":   trie(bpf.SizeOf[layout.TenantRef](), bpf.SizeOf[layout.PortShare]()),
		"nat_private":  arraySpec[layout.PortRests]("", 0),
	}
	for name, spec := range specs {
		spec.Name, spec.Pinning = name, ebpf.PinByName
	}
	if err := (&ebpf.CollectionSpec{Maps: specs}).LoadAndAssign(&m.PinnedNAT, &ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: in.dir}}); err != nil {
		return err
	}
	for _, each := range []*ebpf.Map{m.Mappings, m.Places, m.Settings, m.Locks, m.Uplinks, m.Resting, m.Charges, m.Shares, m.Private} {
		in.closers = append(in.closers, func() { each.Close() })
	}
	settings, err := bpf.Share[layout.NATSettings](m.Settings)
	if err != nil {
		return err
	}
	m.Shared, in.closers = &settings[0], append(in.closers, func() { bpf.Unshare(settings) })
	return nil
}

// openUplinks lets masqueraded packets leave by these devices, and by no others.
func (in *instance) openUplinks(devices map[int]bool) (err error) {
	m := &in.nat
	var device, unused uint32
	var closed []uint32
	each := m.Uplinks.Iterate()
	for each.Next(&device, &unused) {
		if !devices[int(device)] {
			closed = append(closed, device)
		}
	}
	for _, device := range closed {
		err = errors.Join(err, m.Uplinks.Delete(device))
	}
	for device := range devices {
		err = errors.Join(err, m.Uplinks.Put(uint32(device), unused))
	}
	return errors.Join(err, each.Err())
}
