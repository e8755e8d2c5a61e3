package bpf

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sync/errgroup"
)

// Loaded is a program that the kernel has accepted.
type Loaded struct {
	*ebpf.Program
	ID ebpf.ProgramID
}

// The licences that a program may declare.
const (
	OwnLicence = "Apache-2.0"
	// The kernel lets only a program under a licence like its own look up a route, or read a packet's offloads.
	DualLicence = "Dual BSD/GPL"
)

// Resources are maps and programs that are let go of together.
type Resources struct {
	mu      sync.Mutex // for Defer
	closers []func()
}

// Defer adds a step to Close, which takes them in reverse order.
func (r *Resources) Defer(step func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closers = append(r.closers, step)
}

// Close lets go of all. The kernel keeps what is pinned or attached.
func (r *Resources) Close() {
	for _, step := range slices.Backward(r.closers) {
		step()
	}
}

// Load gives the kernel a program for traffic control.
func (r *Resources) Load(name, licence string, code asm.Instructions) (*Loaded, error) {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.SchedCLS, License: licence, Instructions: code})
	if err != nil {
		return nil, fmt.Errorf("the kernel filter needs Linux 6.1 or later, with BTF: %w", err)
	}
	r.Defer(func() { program.Close() })
	info, err := program.Info()
	if err != nil {
		return nil, err
	}
	id, _ := info.ID()
	return &Loaded{program, id}, nil
}

// A Batch assembles and loads programs side by side. That is most of an agent's start, for which its host's lease is not renewed.
type Batch struct {
	Resources *Resources
	errgroup.Group
}

// Load has filled in the program once Wait returns no error.
func (b *Batch) Load(program **Loaded, name, licence string, assemble func() asm.Instructions) {
	b.Go(func() (err error) {
		*program, err = b.Resources.Load(name, licence, assemble())
		return err
	})
}

// ArraySpec is that of an array with one value.
func ArraySpec[T any](name string, flags uint32) *ebpf.MapSpec {
	return &ebpf.MapSpec{Name: name, Type: ebpf.Array, KeySize: 4, ValueSize: SizeOf[T](), MaxEntries: 1, Flags: flags}
}
