// Package hugepages serves processes that reach a large heap at random: a miss in the TLB is dear, above all in a virtual machine.
package hugepages

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Heap is the addresses that the heap will grow into. The zero value has none.
type Heap struct{ start, size uintptr }

// Use asks for huge pages in the heap to come, up to so many bytes. Most kernels give them only on request, and Go makes none.
// So this has the runtime map a large part of its heap, untouched, marks that and frees it.
func Use(most int) Heap {
	for size := most; size >= 256<<20; size /= 2 {
		// The runtime would die if the kernel refused it so much.
		probe, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err == nil {
			_ = unix.Munmap(probe)
			heap := mark(untouched(size))
			debug.FreeOSMemory()
			return heap
		}
	}
	return Heap{}
}

// Size is in bytes. It is at most half of what the kernel would let the process map.
func (h Heap) Size() uint64 { return uint64(h.size) }

func mark(b []byte) Heap {
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE) // a kernel may have none
	return Heap{uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))}
}

// Populate makes the pages between two offsets resident, and leaves their contents alone. The runtime fills the lowest free addresses first.
func (h Heap) Populate(from, to uint64) {
	const hugePage = 2 << 20
	// The kernel may keep the process from mapping memory during each call, so they are short.
	for at := uintptr(from) &^ (hugePage - 1); at < min(uintptr(to), h.size); at += hugePage {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, h.start+at, hugePage, unix.MADV_POPULATE_WRITE) // a kernel before 5.14 cannot
	}
}

// untouched allocates without clearing. make would clear all of it, and so make it resident, if any part had been used before.
func untouched(size int) []byte {
	var b strings.Builder
	b.Grow(size)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), size)
}
