package qemu

import (
	"errors"
	"os"
	"regexp"

	"golang.org/x/sys/unix"
)

// accelerator is how QEMU runs a guest's code.
type accelerator struct {
	option string
	groups []uint32 // that QEMU's user needs for it
	// oddKiB is added to a guest's memory.
	oddKiB int
}

// Before release 9.0, an emulating QEMU loses many of a guest's writes to memory in a live move, if the memory's size is a
// multiple of 256 KiB. It takes a slower path for any other size, which loses few. See journal/decisions/live-moves.md.
var emulation = accelerator{option: "tcg,tb-size=64", oddKiB: 8}

var hardwareVirtualization = regexp.MustCompile(`(?m)^flags\s*:.* (vmx|svm)( |$)`)

// WhyEmulated says why this machine's guests do without KVM, or is nil if they use it.
func WhyEmulated() error {
	_, err := kvm()
	return err
}

// kvm says why KVM cannot be used, if it cannot. Leaving that to QEMU is not
// enough: a paravirtual /dev/kvm opens without VT-x or AMD-V, and then fails in
// the guest's boot loader.
func kvm() (accelerator, error) {
	cpus, err := os.ReadFile("/proc/cpuinfo")
	if err != nil {
		return accelerator{}, err
	}
	if !hardwareVirtualization.Match(cpus) {
		return accelerator{}, errors.New("the processor offers no hardware virtualization")
	}
	var device unix.Stat_t
	if err := unix.Stat("/dev/kvm", &device); err != nil {
		return accelerator{}, &os.PathError{Op: "stat", Path: "/dev/kvm", Err: err}
	}
	const groupReadWrite = unix.S_IRGRP | unix.S_IWGRP
	if device.Gid == 0 || device.Mode&groupReadWrite != groupReadWrite {
		return accelerator{}, errors.New("/dev/kvm needs a group of its own that can read and write it")
	}
	return accelerator{option: "kvm", groups: []uint32{device.Gid}}, nil
}
