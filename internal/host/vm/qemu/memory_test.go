package qemu

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func memoryOf(q *qmp, pid int) (guestMemory, error) {
	h, err := q.readHardware()
	if err != nil {
		return guestMemory{}, err
	}
	return q.findMemory(pid, h)
}

func TestTheComparisonOfMemoryReachesItsLastByte(t *testing.T) {
	const mib = 16
	g, kib := newBareGuest(t), mib<<10+emulation.oddKiB
	pid := startBareQEMU(t, g, nil, "-accel", "tcg", "-cpu", fullestCPU, "-m", fmt.Sprintf("%dK", kib))
	var memory guestMemory
	must(t, g.converse(t.Context(), patience, func(q *qmp) (err error) {
		memory, err = memoryOf(q, pid)
		return err
	}))
	before, err := memory.sums()
	must(t, err)
	_, err = unix.ProcessVMWritev(pid, []unix.Iovec{{Base: new(byte(1)), Len: 1}}, []unix.RemoteIovec{{Base: memory.start + uintptr(kib<<10) - 1, Len: 1}}, 0)
	must(t, err)
	if after, err := memory.sums(); err != nil || slices.Equal(before, after) {
		t.Errorf("a write to the last byte goes unseen: %v", err)
	}
}
