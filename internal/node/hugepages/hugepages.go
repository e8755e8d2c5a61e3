// Package hugepages serves processes that reach a large heap at random: a miss in the TLB is dear, above all in a virtual machine.
package hugepages

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Use asks for huge pages in the heap to come. Most kernels give them only on request, and Go makes none.
// So this has the runtime map a large part of its heap, untouched, marks that and frees it.
func Use() {
	for size := 4 << 30; size >= 256<<20; size /= 2 {
		// The runtime would die if the kernel refused it so much.
		probe, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err == nil {
			_ = unix.Munmap(probe)
			_ = unix.Madvise(untouched(size), unix.MADV_HUGEPAGE) // a kernel may have none
			debug.FreeOSMemory()
			return
		}
	}
}

// untouched allocates without clearing. make would clear all of it, and so make it resident, if any part had been used before.
func untouched(size int) []byte {
	var b strings.Builder
	b.Grow(size)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), size)
}
