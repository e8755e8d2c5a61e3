package kernel

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

type kernelMaps struct {
	State       *ebpf.Map `ebpf:"state"`
	Memo        *ebpf.Map `ebpf:"memo"`
	Stores      *ebpf.Map `ebpf:"stores"`
	Rooms       *ebpf.Map `ebpf:"rooms"`
	Ports       *ebpf.Map `ebpf:"ports"`
	Scratch     *ebpf.Map `ebpf:"scratch"`
	GateScratch *ebpf.Map `ebpf:"gate_scratch"`
}

type memo struct {
	length uint64
	bytes  [filter.MaxMemo]byte
}

// maxRooms is about the most VMs that a host can have.
const maxRooms = 4096

func arraySpec[T any](name string, flags uint32) *ebpf.MapSpec {
	return &ebpf.MapSpec{Name: name, Type: ebpf.Array, KeySize: 4, ValueSize: uint32(unsafe.Sizeof(*new(T))), MaxEntries: 1, Flags: flags}
}

var (
	storeSpec = arraySpec[sheet]("store", unix.BPF_F_INNER_MAP|unix.BPF_F_MMAPABLE)
	roomSpec  = arraySpec[page]("room", unix.BPF_F_INNER_MAP)
)

func mapSpecs() *ebpf.CollectionSpec {
	specs := map[string]*ebpf.MapSpec{
		"state":  arraySpec[shared]("", unix.BPF_F_MMAPABLE),
		"memo":   arraySpec[memo]("", 0),
		"stores": {Type: ebpf.ArrayOfMaps, KeySize: 4, ValueSize: 4, MaxEntries: 1 << slotBits, InnerMap: storeSpec},
		"rooms":  {Type: ebpf.ArrayOfMaps, KeySize: 4, ValueSize: 4, MaxEntries: maxRooms, InnerMap: roomSpec},
		"ports":  {Type: ebpf.Hash, KeySize: 8, ValueSize: 4, MaxEntries: 2 * maxRooms, Flags: unix.BPF_F_NO_PREALLOC},
	}
	for name, spec := range specs {
		spec.Name, spec.Pinning = name, ebpf.PinByName
	}
	for _, name := range []string{"scratch", "gate_scratch"} {
		specs[name] = &ebpf.MapSpec{Name: name, Type: ebpf.PerCPUArray, KeySize: 4, ValueSize: bpf.ScratchSize, MaxEntries: 1}
	}
	return &ebpf.CollectionSpec{Maps: specs}
}

// A life is one set of pinned maps, and the programs that this agent has made for them.
type life struct {
	kernelMaps
	dir           string
	state         *hostState
	memo          []byte
	tables        tables
	rooms         rooms
	program, gate *loaded
	closers       []func()
}

var errForeign = errors.New("the maps are of another host or another format")

// openLife takes over the maps in dir, or makes ones that pass nothing.
func openLife(dir string, host id.Host) (*life, error) {
	l := &life{dir: dir}
	if err := l.open(host); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *life) open(host id.Host) error {
	fresh := !l.pinned()
	if fresh {
		if err := unpin(l.dir); err != nil {
			return err
		}
	}
	if err := mapSpecs().LoadAndAssign(&l.kernelMaps, &ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: l.dir}}); err != nil {
		return err
	}
	for _, m := range []*ebpf.Map{l.State, l.Memo, l.Stores, l.Rooms, l.Ports, l.Scratch, l.GateScratch} {
		l.closers = append(l.closers, func() { m.Close() })
	}
	state, err := share[shared](l.State)
	if err != nil {
		return err
	}
	l.state, l.closers = &state[0].hostState, append(l.closers, func() { unshare(state) })
	if fresh {
		*l.state = hostState{format: format, host: host, token: id.Token(rand.Uint64() | 1)}
	} else if l.state.format != format || l.state.host != host {
		return errForeign
	}
	var m memo
	if err := l.Memo.Lookup(uint32(0), unsafe.Pointer(&m)); err != nil {
		return err
	}
	l.memo = m.bytes[:min(m.length, filter.MaxMemo)]

	var slots []uint32
	if l.tables.shelf, slots, err = l.openShelf(l.Stores, storeSpec, state[0].storeIDs[:]); err != nil {
		return err
	}
	l.tables.state, l.rooms.ports, l.closers = l.state, l.Ports, append(l.closers, l.tables.close)
	if err := l.tables.open(slots); err != nil {
		return err
	}
	if l.rooms.shelf, slots, err = l.openShelf(l.Rooms, roomSpec, state[0].roomIDs[:]); err != nil {
		return err
	}
	if l.program, err = l.load("palisade", ownLicence, assemble(&l.kernelMaps)); err != nil {
		return err
	}
	// The kernel lets only a program under a licence like its own look up a route.
	l.gate, err = l.load("palisade_gate", "Dual BSD/GPL", assembleGate(&l.kernelMaps))
	return errors.Join(err, l.rooms.open(slots))
}

const ownLicence = "Apache-2.0"

func (l *life) load(name, licence string, code asm.Instructions) (*loaded, error) {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.SchedCLS, License: licence, Instructions: code})
	if err != nil {
		return nil, fmt.Errorf("the kernel filter needs Linux 6.1 or later, with BTF: %w", err)
	}
	l.closers = append(l.closers, func() { program.Close() })
	info, err := program.Info()
	if err != nil {
		return nil, err
	}
	id, _ := info.ID()
	return &loaded{program, id}, nil
}

// pinned reports whether the next agent would find all of the maps.
func (l *life) pinned() bool {
	for name, spec := range mapSpecs().Maps {
		if spec.Pinning == ebpf.PinByName && unix.Access(filepath.Join(l.dir, name), unix.F_OK) != nil {
			return false
		}
	}
	return true
}

// unpin leaves dir an empty BPF file system.
func unpin(dir string) error {
	_ = unix.Unmount(dir, unix.MNT_DETACH) // There may be none.
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return os.NewSyscallError("mounting a BPF file system", unix.Mount("bpf", dir, "bpf", 0, "mode=700"))
}

func (l *life) close() {
	for i := len(l.closers) - 1; i >= 0; i-- {
		l.closers[i]()
	}
}
