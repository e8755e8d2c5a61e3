package kernel

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/masquerade"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/outermap"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/store"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

type memo struct {
	length uint64
	bytes  [filter.MaxMemo]byte
}

var (
	storeSpec = bpf.ArraySpec[layout.Sheet]("store", unix.BPF_F_INNER_MAP|unix.BPF_F_MMAPABLE)
	roomSpec  = bpf.ArraySpec[layout.Page]("room", unix.BPF_F_INNER_MAP)
)

func mapSpecs() *ebpf.CollectionSpec {
	specs := map[string]*ebpf.MapSpec{
		"state":      bpf.ArraySpec[layout.Shared]("", unix.BPF_F_MMAPABLE),
		"memo":       bpf.ArraySpec[memo]("", 0),
		"stores":     {Type: ebpf.ArrayOfMaps, KeySize: 4, ValueSize: 4, MaxEntries: layout.MaxStores, InnerMap: storeSpec},
		"store_ids":  bpf.ArraySpec[[layout.MaxStores]uint32]("", unix.BPF_F_MMAPABLE),
		"rooms":      {Type: ebpf.ArrayOfMaps, KeySize: 4, ValueSize: 4, MaxEntries: layout.MaxRooms, InnerMap: roomSpec},
		"answers":    {Type: ebpf.ArrayOfMaps, KeySize: 4, ValueSize: 4, MaxEntries: layout.MaxRooms, InnerMap: answersSpec},
		"answer_ids": bpf.ArraySpec[[layout.MaxRooms]uint32]("", unix.BPF_F_MMAPABLE),
		"ports":      {Type: ebpf.Hash, KeySize: 8, ValueSize: 4, MaxEntries: 3 * layout.MaxRooms, Flags: unix.BPF_F_NO_PREALLOC},
	}
	for name, spec := range specs {
		spec.Name, spec.Pinning = name, ebpf.PinByName
	}
	for _, name := range []string{"scratch", "gate_scratch"} {
		specs[name] = &ebpf.MapSpec{Name: name, Type: ebpf.PerCPUArray, KeySize: 4, ValueSize: bpf.ScratchSize, MaxEntries: 1}
	}
	return &ebpf.CollectionSpec{Maps: specs}
}

// An instance is one set of pinned maps, and the programs that this agent has made for them.
type instance struct {
	layout.Maps
	bpf.Resources
	dir     string
	state   *layout.HostState
	memo    []byte
	stores  *outermap.Map
	tables  *store.Tables
	rooms   rooms
	nat     *masquerade.Table
	program *bpf.Loaded
	// roomIDs are those of the rooms' maps, by slot. askers has an asker for each slot whose VM has sent a query.
	roomIDs []uint32
	askers  sync.Map
	// referee is loaded at its first use, which keeps that out of an agent's start.
	referee func() (*program.Referee, error)
	// attached has the floating addresses under which this host's VMs may have flows.
	attached map[policy.Attachment]id.VM
}

const portUsersFile = "nat-ports"

var errForeign = errors.New("the maps are of another host or another format")

// openInstance takes over the maps in dir, or makes ones that pass nothing.
func openInstance(dir string, cfg Config) (*instance, error) {
	in := &instance{dir: dir, attached: map[policy.Attachment]id.VM{}}
	if err := in.open(cfg); err != nil {
		in.Close()
		return nil, err
	}
	return in, nil
}

func (in *instance) open(cfg Config) error {
	fresh := !in.pinned() && !slices.Equal(in.unpinned(), addedMaps)
	if fresh {
		if err := unpin(in.dir); err != nil {
			return err
		}
	}
	if err := mapSpecs().LoadAndAssign(&in.Maps, &ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: in.dir}}); err != nil {
		return err
	}
	for _, m := range []*ebpf.Map{in.State, in.Memo, in.Stores, in.StoreIDs, in.Rooms, in.Ports, in.Answers, in.AnswerIDs, in.Scratch, in.GateScratch} {
		in.Defer(func() { m.Close() })
	}
	state, err := bpf.Share[layout.Shared](in.State)
	if err != nil {
		return err
	}
	in.state, in.roomIDs = &state[0].HostState, state[0].RoomIDs[:]
	in.referee = sync.OnceValues(func() (*program.Referee, error) { return program.LoadReferee(&in.Resources, &in.Maps) })
	in.Defer(func() { bpf.Unshare(state) })
	if fresh {
		*in.state = layout.HostState{Format: layout.Format, Host: cfg.Host, Token: id.Token(rand.Uint64() | 1)}
	} else if in.state.Format != layout.Format || in.state.Host != cfg.Host {
		return errForeign
	}
	var m memo
	if err := in.Memo.Lookup(uint32(0), unsafe.Pointer(&m)); err != nil {
		return err
	}
	in.memo = m.bytes[:min(m.length, filter.MaxMemo)]

	storeIDs, err := bpf.Share[uint32](in.StoreIDs)
	if err != nil {
		return err
	}
	in.Defer(func() { bpf.Unshare(storeIDs) })
	var slots []uint32
	if in.stores, slots, err = in.openOuterMap(in.Stores, storeSpec, storeIDs); err != nil {
		return err
	}
	if in.tables, err = store.Open(in.state, in.stores, slots); err != nil {
		return err
	}
	in.Defer(in.tables.Close)
	if in.rooms.outerMap, slots, err = in.openOuterMap(in.Rooms, roomSpec, in.roomIDs); err != nil {
		return err
	}
	batch := bpf.Batch{Resources: &in.Resources}
	batch.Load(&in.program, "palisade", bpf.DualLicence, func() asm.Instructions { return program.Assemble(&in.Maps) })
	if in.nat, err = masquerade.Open(&in.Resources, in.dir, filepath.Join(cfg.Dir, portUsersFile), &in.Maps, in.state, cfg.NAT, cfg.NATIsNamed); err == nil {
		in.rooms.sweeper, err = program.LoadSweeper(&in.Resources, &in.Maps, &in.nat.NATMaps)
	}
	if err = cmp.Or(batch.Wait(), err); err != nil {
		return err
	}
	in.rooms.ports, in.rooms.dealer = in.Ports, &in.nat.Dealer
	in.rooms.notes = noteReader{now: in.now, taken: map[uint32]uint64{}}
	if err := in.rooms.open(slots); err != nil {
		return err
	}
	if err := in.openBooks(); err != nil {
		return err
	}
	return in.endFlowsInDoubt()
}

func (in *instance) openBooks() error {
	ids, err := bpf.Share[uint32](in.AnswerIDs)
	if err != nil {
		return err
	}
	in.Defer(func() { bpf.Unshare(ids) })
	books := &in.rooms.books
	var slots []uint32
	if books.outerMap, slots, err = in.openOuterMap(in.Answers, answersSpec, ids); err != nil {
		return err
	}
	books.ports = in.Ports
	books.open(in.rooms.byVM, slots)
	in.Defer(books.close)
	return nil
}

func (in *instance) openOuterMap(outer *ebpf.Map, spec *ebpf.MapSpec, ids []uint32) (*outermap.Map, []uint32, error) {
	o, filled, err := outermap.Open(outer, spec, ids, in.GateScratch)
	if err == nil {
		in.Defer(o.Close)
	}
	return o, filled, err
}

func (in *instance) mtu() int { return int(atomic.LoadUint32(&in.state.MTU)) }

// now reads the program's clock.
func (in *instance) now() time.Duration {
	return time.Duration(boottime.Now().UnixNano()) + time.Duration(atomic.LoadUint64(&in.state.Skew))
}

func (in *instance) hasLease() bool { return uint64(in.now()) < atomic.LoadUint64(&in.state.Lease) }

// pinned reports whether the next agent would find all of the maps.
func (in *instance) pinned() bool { return len(in.unpinned()) == 0 }

// addedMaps are those that the filter of release 0.5 lacks. Its others are as today's, so an upgrade keeps its records.
var addedMaps = []string{"answer_ids", "answers"}

func (in *instance) unpinned() (names []string) {
	has := func(name string) bool { return unix.Access(filepath.Join(in.dir, name), unix.F_OK) == nil }
	for name, spec := range mapSpecs().Maps {
		if spec.Pinning == ebpf.PinByName && !has(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// unpin leaves dir an empty BPF file system.
func unpin(dir string) error {
	_ = unix.Unmount(dir, unix.MNT_DETACH) // There may be none.
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return os.NewSyscallError("mounting a BPF file system", unix.Mount("bpf", dir, "bpf", 0, "mode=700"))
}
