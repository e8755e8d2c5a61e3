package hugepages

import (
	"bytes"
	"runtime"
	"syscall"
	"testing"
)

func TestUseTouchesNothingOfAUsedHeap(t *testing.T) {
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 64<<20))
	runtime.GC()
	Use()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil || usage.Maxrss > 1<<20 {
		t.Fatalf("%d MB became resident; error %v", usage.Maxrss>>10, err)
	}
}
