package hugepages

import (
	"bytes"
	"runtime"
	"syscall"
	"testing"
	"unsafe"
)

func TestOnlyPopulateMakesTheHeapResident(t *testing.T) {
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 64<<20))
	runtime.GC()
	heap := Use(4 << 30)
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil || usage.Maxrss > 1<<20 {
		t.Fatalf("%d MB became resident; error %v", usage.Maxrss>>10, err)
	}

	kept := bytes.Repeat([]byte{1}, 8<<20)
	heap.Populate(0, 200<<20)
	resident := [1]byte{}
	_, _, errno := syscall.Syscall(syscall.SYS_MINCORE, heap.start+199<<20, 1, uintptr(unsafe.Pointer(&resident)))
	if errno != 0 || resident[0]&1 == 0 || bytes.Contains(kept, []byte{0}) {
		t.Errorf("after Populate, its last page has the state %d, or the heap has changed; error %d", resident[0], errno)
	}
}
