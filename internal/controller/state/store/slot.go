package store

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Load is an amount of all that placement counts.
type Load struct {
	model.Size
	DiskMiB int
}

func (a Load) Plus(b Load, times int) Load {
	return Load{a.Size.Plus(b.Times(times)), a.DiskMiB + times*b.DiskMiB}
}

func (a Load) covers(b Load) bool { return b.Within(a.Size) && b.DiskMiB <= a.DiskMiB }

func (a Load) orMore(b Load) Load {
	return Load{model.Size{CPUs: max(a.CPUs, b.CPUs), MemoryMiB: max(a.MemoryMiB, b.MemoryMiB)}, max(a.DiskMiB, b.DiskMiB)}
}

// Need is what a VM takes of its host.
type Need struct {
	Load
	Guest bool
	// Base is part of the load, but a host that has it already needs no room for it.
	Base model.BaseFile
	// Repository says that its disk is to be made of a snapshot.
	Repository bool
}

// Least is what the VM takes of a host that has its image.
func (n Need) Least() Load { return Load{n.Size, n.DiskMiB - n.Base.SizeMiB} }

// Slot is a host as placement sees it.
type Slot struct {
	Load           int // the share in use of its scarcest resource, in millionths
	VMs            int
	Host           id.Host
	Used, Capacity Load
	class
}

func CompareSlots(a, b *Slot) int {
	return cmp.Or(cmp.Compare(a.Load, b.Load), cmp.Compare(a.VMs, b.VMs), cmp.Compare(a.Host, b.Host))
}

func (a *Slot) Before(b *Slot) bool { return CompareSlots(a, b) < 0 }

func (a *Slot) free() Load { return a.Capacity.Plus(a.Used, -1).orMore(Load{}) }

// With returns the slot with a VM more, or with by = -1 one fewer.
func (a Slot) With(n Need, by int) Slot {
	a.VMs, a.Used = a.VMs+by, a.Used.Plus(n.Load, by)
	a.Load = max(a.Used.CPUs*1e6/a.Capacity.CPUs, a.Used.MemoryMiB*1e6/a.Capacity.MemoryMiB)
	if a.Capacity.DiskMiB > 0 {
		a.Load = max(a.Load, a.Used.DiskMiB*1e6/a.Capacity.DiskMiB)
	}
	return a
}

// Takes reports whether the host could run such a VM, if it had the room.
func (a class) Takes(n Need) bool {
	return n.Guest == a.guests && (a.sound || !n.Guest) && (!a.lacksRepository || !n.Repository)
}

func SlotOf(h *model.Host) Slot {
	return Slot{
		VMs: h.VMs, Host: h.ID, Used: Load{h.Used, h.ReservedMiB}, Capacity: Load{h.Capacity, h.OfferedMiB()},
		class: class{Zone: h.Zone, guests: h.Kind == vm.Guests, sound: h.Store.Problem == "", lacksRepository: h.Store.Repository.Unreached()},
	}.With(Need{}, 0)
}

func (n Need) String() string {
	if n.Guest {
		return fmt.Sprintf("%d CPUs, %d MiB of memory (with QEMU's own) and %d MiB of disk (with the image)", n.CPUs, n.MemoryMiB, n.DiskMiB)
	}
	return fmt.Sprintf("%d CPUs and %d MiB of memory", n.CPUs, n.MemoryMiB)
}

// Unsuited says why the host does not take such a VM.
func Unsuited(h *model.Host, n Need) string {
	switch {
	case !n.Guest:
		return "it runs real guests, so the VM needs an image"
	case h.Kind == 0:
		return "its agent has yet to say whether it runs real guests"
	case h.Kind != vm.Guests:
		return fmt.Sprintf("it runs VMs of the kind %s, which boot no image", h.Kind)
	}
	return cmp.Or(h.Store.Problem, h.Store.Repository.Problem)
}
