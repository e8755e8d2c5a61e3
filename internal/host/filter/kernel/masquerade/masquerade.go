// Package masquerade keeps the maps and the programs by which a host's VMs share its NAT address, and keeps the host's devices ready for that.
// The programs follow package nat, and docs/operators/nat.md has the design.
package masquerade

import (
	"errors"

	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// Table is one set of pinned mappings, and the programs that this agent has made for them.
type Table struct {
	// moving has the keys of Moving. It is nil until this agent has written them.
	moving map[policy.Addr]bool
	layout.NATMaps
	Dealer Dealer
	// GateOut translates what VMs send, and GateIn the answers.
	GateOut, GateIn *bpf.Loaded
	// uplinkPrograms has a pair for each linkLen.
	uplinkPrograms map[int]*uplinkPrograms
	state          *layout.HostState
	// named says that the operator gave the address. The host need not have it then, since the network may route it here.
	named bool
}

// Open takes over the maps in dir, or makes them. They go with the filter's other maps, and are let go of with r.
// usersPath names the file that keeps the BlockUsers across a reboot.
func Open(r *bpf.Resources, dir, usersPath string, maps *layout.Maps, state *layout.HostState, config nat.Config, named bool) (*Table, error) {
	t := &Table{NATMaps: layout.NATMaps{Config: config, Ranges: config.Ranges()}, state: state, named: named, uplinkPrograms: map[int]*uplinkPrograms{0: {}, program.EthLen: {}}}
	if err := t.openMaps(r, dir); err != nil {
		return nil, err
	}
	users := readUsers(usersPath)
	if isNew := t.Shared.Addr == 0; isNew && users != nil {
		if err := t.recall(users); err != nil {
			return nil, err
		}
	}
	t.takeAddress(users != nil)
	batch := bpf.Batch{Resources: r}
	batch.Load(&t.GateOut, "palisade_gate", bpf.DualLicence, func() asm.Instructions { return program.AssembleGateOut(maps, &t.NATMaps) })
	batch.Load(&t.GateIn, "palisade_answer", bpf.OwnLicence, func() asm.Instructions { return program.AssembleGateIn(maps, &t.NATMaps) })
	for linkLen, p := range t.uplinkPrograms {
		batch.Load(&p.in, "palisade_in", bpf.DualLicence, func() asm.Instructions { return program.AssembleUplinkIn(maps, &t.NATMaps, linkLen) })
		batch.Load(&p.floating, "palisade_float", bpf.DualLicence, func() asm.Instructions { return program.AssembleUplinkFloating(maps, &t.NATMaps, linkLen) })
		batch.Load(&p.out, "palisade_out", bpf.OwnLicence, func() asm.Instructions { return program.AssembleUplinkOut(maps, &t.NATMaps, linkLen) })
	}
	return t, errors.Join(batch.Wait(), t.Dealer.open(t, usersPath, users))
}

func (t *Table) openMaps(r *bpf.Resources, dir string) error {
	m := &t.NATMaps
	trie := func(key, value uint32) *ebpf.MapSpec {
		return &ebpf.MapSpec{Type: ebpf.LPMTrie, KeySize: key, ValueSize: value, MaxEntries: layout.MaxRooms << layout.PlaceBits, Flags: unix.BPF_F_NO_PREALLOC}
	}
	specs := map[string]*ebpf.MapSpec{
		"nat_mappings": trie(bpf.SizeOf[layout.MappingKey](), bpf.SizeOf[layout.Mapping]()),
		"nat_places":   trie(bpf.SizeOf[layout.PlaceKey](), bpf.SizeOf[layout.MappingKey]()),
		"nat_settings": bpf.ArraySpec[layout.NATSettings]("", unix.BPF_F_MMAPABLE),
		"nat_locks":    bpf.ArraySpec[layout.NATLocks]("", 0),
		"nat_uplinks":  {Type: ebpf.Hash, KeySize: 4, ValueSize: 4, MaxEntries: 1 << 14, Flags: unix.BPF_F_NO_PREALLOC},
		"nat_moving":   {Type: ebpf.Hash, KeySize: 4, ValueSize: 4, MaxEntries: layout.MaxRooms, Flags: unix.BPF_F_NO_PREALLOC},
		"nat_resting":  trie(bpf.SizeOf[layout.MappingKey](), bpf.SizeOf[layout.Mapping]()),
		"nat_charges":  trie(bpf.SizeOf[layout.TenantRef](), bpf.SizeOf[uint64]()),
		"nat_shares":   trie(bpf.SizeOf[layout.TenantRef](), bpf.SizeOf[layout.PortShare]()),
		"nat_private":  bpf.ArraySpec[layout.PortRests]("", 0),
	}
	for name, spec := range specs {
		spec.Name, spec.Pinning = name, ebpf.PinByName
	}
	if err := (&ebpf.CollectionSpec{Maps: specs}).LoadAndAssign(&m.PinnedNAT, &ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: dir}}); err != nil {
		return err
	}
	for _, each := range []*ebpf.Map{m.Mappings, m.Places, m.Settings, m.Locks, m.Uplinks, m.Moving, m.Resting, m.Charges, m.Shares, m.Private} {
		r.Defer(func() { each.Close() })
	}
	wrapped, err := ebpf.NewMap(bpf.ArraySpec[layout.WrappedStarts]("wrapped_starts", 0))
	if err != nil {
		return err
	}
	m.Wrapped = wrapped
	r.Defer(func() { wrapped.Close() })
	if m.Paths, err = ebpf.NewMap(bpf.ArraySpec[layout.NarrowPaths]("narrow_paths", 0)); err != nil {
		return err
	}
	r.Defer(func() { m.Paths.Close() })
	settings, err := bpf.Share[layout.NATSettings](m.Settings)
	if err != nil {
		return err
	}
	m.Shared = &settings[0]
	r.Defer(func() { bpf.Unshare(settings) })
	return nil
}

// setKeys leaves a hash map with these keys, and no others.
func setKeys[K int | policy.Addr](set *ebpf.Map, keys map[K]bool) (err error) {
	var key, unused uint32
	var gone []uint32
	each := set.Iterate()
	for each.Next(&key, &unused) {
		if !keys[K(key)] {
			gone = append(gone, key)
		}
	}
	for _, key := range gone {
		err = errors.Join(err, set.Delete(key))
	}
	return errors.Join(err, each.Err(), addKeys(set, keys))
}

func addKeys[K int | policy.Addr](set *ebpf.Map, keys map[K]bool) (err error) {
	for key := range keys {
		err = errors.Join(err, set.Put(uint32(key), uint32(0)))
	}
	return err
}
