package bpf

import (
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// Share maps an array of the kernel's into memory.
func Share[T any](array *ebpf.Map) ([]T, error) {
	n := uintptr(array.MaxEntries()) * uintptr(array.ValueSize()) / unsafe.Sizeof(*new(T))
	start, err := unix.MmapPtr(array.FD(), 0, nil, n*unsafe.Sizeof(*new(T)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*T)(start), n), nil
}

// Unshare undoes Share.
func Unshare[T any](values []T) {
	_ = unix.MunmapPtr(unsafe.Pointer(&values[0]), uintptr(len(values))*unsafe.Sizeof(values[0])) // fails only for what Share did not give
}

// As views the same memory as another type.
func As[T, U any](u *U) *T { return (*T)(unsafe.Pointer(u)) }

// SizeOf is the size of a key or a value.
func SizeOf[T any]() uint32 { return uint32(unsafe.Sizeof(*new(T))) }
