package qemu

import (
	"fmt"
	"net"
	"strconv"

	"github.com/google/uuid"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The descriptors that QEMU inherits. It opens no file of the guest by name.
const (
	baseFD = 3 + iota
	diskFD
	seedFD
	tapFD
	monitorFD
	aliveFD
	memoryFD
	rescueBaseFD
	rescueFD
)

const (
	// edition numbers the way in which QEMU is started. Raise it with any change here that running guests should get, and agents renew them.
	// Each QEMU has its own in its environment. Releases before 0.6.0 gave none.
	edition, editionVariable = "1", "PALISADE_EDITION="
	// interimEdition is a QEMU that keeps its guest's memory in a file, only until it is renewed.
	interimEdition = "interim"
)

// diskNode is QEMU's name for the disk that the guest sees.
const diskNode = "disk"

// guestUUIDs is the namespace of guests' system UUIDs.
var guestUUIDs = uuid.MustParse("7b0f3c1e-5d52-4a8f-9c66-70616c697361")

// systemUUID lasts as long as the VM, on whichever host or disk. Ids are drawn from each cluster's own secret, so clusters do not share UUIDs.
func systemUUID(spec vm.Spec) uuid.UUID {
	return uuid.NewSHA1(guestUUIDs, []byte(spec.Tenant.String()+"/"+spec.ID.String()))
}

// arguments builds QEMU's command line from numbers alone: no text of a tenant's reaches it.
//
// The disks are a graph that is spelt out in full, so QEMU probes no format and
// follows no file name that an image may hold.
// Any write that fails pauses the guest. By default only ENOSPC would, and a quota gives EDQUOT.
// Where that is safe, layers pass by the host's cache, which may drop what it has failed to write back, so that QEMU would fail every later flush.
// direct has the descriptors that are open for that, since QEMU takes a descriptor only if its O_DIRECT is as the node asks.
// Images stay in it, where guests share them.
func arguments(spec vm.Spec, base baseFormat, m model, direct map[int]bool) []string {
	mac := spec.ID.MAC()
	node := func(name string, fd int, options string) string {
		return fmt.Sprintf(`{"node-name":%q,%s,"file":{"driver":"file","filename":"/dev/fdset/%d"}}`, name, options, fd)
	}
	const readOnlyRaw = `"driver":"raw","read-only":true`
	const readOnlyQcow2 = `"driver":"qcow2","read-only":true,"backing":null`
	layer := func(name string, fd int, backing string) string {
		return node(name, fd, fmt.Sprintf(`"driver":"qcow2","discard":"unmap","cache":{"direct":%t},"backing":%s`, direct[fd], backing))
	}
	bootNode := diskNode
	if spec.Rescue != nil {
		bootNode = rescueNode
	}
	baseOptions, backing := readOnlyRaw, `"base"`
	switch base {
	case qcow2Base:
		baseOptions = readOnlyQcow2
	case noBase:
		backing = "null"
	}
	args := []string{
		"-name", spec.ID.String(), "-uuid", systemUUID(spec).String(), "-S", "-nodefaults", "-no-user-config", "-display", "none",
		"-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny",
		"-machine", m.machine + ",graphics=off", "-accel", m.accel.option, "-cpu", m.cpu,
		"-smp", strconv.Itoa(int(spec.CPUs)), "-m", fmt.Sprintf("%dK", m.memoryKiB(spec)),
		"-global", "ICH9-LPC.disable_s3=1", "-global", "ICH9-LPC.disable_s4=1", // nobody could wake a guest that suspended itself
		"-action", "shutdown=pause,panic=pause", "-device", "pvpanic-pci", "-device", "virtio-rng-pci",
		"-chardev", "stdio,id=console,signal=off", "-serial", "chardev:console",
		"-chardev", fmt.Sprintf("socket,id=monitor,fd=%d,server=on,wait=off", monitorFD), "-mon", "monitor,mode=control",
		"-blockdev", node("seed", seedFD, readOnlyRaw),
		"-device", "virtio-blk-pci,werror=stop,bootindex=0,drive=" + bootNode, "-device", "virtio-blk-pci,drive=seed",
		"-netdev", fmt.Sprintf("tap,id=net,fd=%d", tapFD),
		"-device", fmt.Sprintf("virtio-net-pci,netdev=net,romfile=,mac=%s", net.HardwareAddr(mac[:])),
	}
	if m.incoming {
		args = append(args, "-incoming", "defer")
	}
	if m.memoryInFile {
		backend := fmt.Sprintf("memory-backend-file,id=pc.ram,share=on,size=%dK,mem-path=/proc/self/fd/%d", m.memoryKiB(spec), memoryFD)
		args = append(args, "-object", backend, "-machine", "memory-backend=pc.ram")
	}
	passed := []int{diskFD, seedFD}
	if base != noBase {
		args, passed = append(args, "-blockdev", node("base", baseFD, baseOptions)), append(passed, baseFD)
	}
	args = append(args, "-blockdev", layer(diskNode, diskFD, backing))
	if spec.Rescue != nil {
		args = append(args, "-blockdev", node("rescue-base", rescueBaseFD, readOnlyQcow2), "-blockdev", layer(rescueNode, rescueFD, `"rescue-base"`))
		args, passed = append(args, rescueArguments(spec.Rescue)...), append(passed, rescueBaseFD, rescueFD)
	}
	for _, fd := range passed {
		args = append(args, "-add-fd", fmt.Sprintf("fd=%d,set=%d", fd, fd))
	}
	return args
}
