package qemu

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A guest boots on these. One that is moved live keeps the version of the machine that it booted on, and the features of that CPU.
const newestMachine, fullestCPU = "q35", "max"

// model is the machine that a QEMU is to show its guest.
type model struct {
	machine, cpu string
	accel        accelerator
	// layer is the file of the disk's folder that the guest writes to.
	layer string
	// incoming says that the guest comes running from another QEMU.
	incoming bool
	// memoryInFile is for the interimEdition.
	memoryInFile bool
}

func (m model) memoryKiB(spec vm.Spec) int { return int(spec.MemoryMB)<<10 + m.accel.oddKiB }

// hideBeyond takes out the features that a QEMU offers and the guest has never seen, as a newer kernel, QEMU or microcode does. It reports whether there are any.
func (m *model) hideBeyond(here, seen hardware) bool {
	extra := here.beyond(seen)
	for _, feature := range extra {
		m.cpu += "," + feature + "=off"
	}
	return len(extra) > 0
}

// hardware is what a running QEMU does show.
type hardware struct {
	Machine string
	// Emulated is QEMU's own word, since a guest may have been started before its host got KVM.
	Emulated bool
	// Processor has what no option can make up for.
	Processor string
	Features  map[string]bool
	// Devices lists the PCI devices and their places, and the exact size of the memory.
	Devices           string
	CPUs, MemoryBytes int
}

// A QEMU that its guest has taken over may say anything, and its machine's name reaches the target's command line.
var machineName = regexp.MustCompile(`^pc-q35-[a-z0-9.-]+$`)

func (q *qmp) readHardware() (hardware, error) {
	var cpus []struct {
		Path string `json:"qom-path"`
	}
	var known struct {
		Model struct{ Props map[string]any }
	}
	q.failed = q.run("query-cpus-fast", object{}, &cpus)
	q.failed = q.run("query-cpu-model-expansion", object{"type": "full", "model": object{"name": "max"}}, &known)
	var buses []struct {
		Devices []struct {
			Slot, Function int
			ID             struct{ Vendor, Device int }
		}
	}
	q.failed = q.run("query-pci", object{}, &buses)
	var memory map[string]int64
	q.failed = q.run("query-memory-size-summary", object{}, &memory)
	var kvm struct{ Enabled bool }
	q.failed = q.run("query-kvm", object{}, &kvm)
	if len(cpus) == 0 {
		return hardware{}, errors.New("QEMU lists no processor")
	}
	get := func(path, property string) (value any) {
		q.failed = q.run("qom-get", object{"path": path, "property": property}, &value)
		return value
	}
	cpu := cpus[0].Path
	h := hardware{
		Machine:     strings.TrimSuffix(fmt.Sprint(get("/machine", "type")), "-machine"),
		Processor:   fmt.Sprintf("%v family %v model %v with %v address bits", get(cpu, "vendor"), get(cpu, "family"), get(cpu, "model"), get(cpu, "phys-bits")),
		Emulated:    !kvm.Enabled,
		Features:    map[string]bool{},
		Devices:     fmt.Sprint(buses, memory),
		CPUs:        len(cpus),
		MemoryBytes: int(memory["base-memory"]),
	}
	for name, value := range known.Model.Props {
		if _, isFlag := value.(bool); isFlag && get(cpu, name) == true {
			h.Features[name] = true
		}
	}
	return h, q.failed
}

// beyond lists the features that other lacks.
func (h hardware) beyond(other hardware) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.Features)), func(name string) bool { return other.Features[name] })
}

// checkCanRun says why a guest that has seen other hardware could not go on here.
func (h hardware) checkCanRun(seen hardware) error {
	const advice = "move it cold, or to a host like its own"
	const mostNamed = 8
	if h.Emulated != seen.Emulated {
		return errors.New("the hosts' CPUs differ: one emulates the guest, and the other runs it under KVM; " + advice)
	}
	if h.Devices != seen.Devices {
		return errors.New("its guest was started by a release that gave it other devices; reboot it first, or move it cold")
	}
	if h.Processor != seen.Processor {
		return fmt.Errorf("the hosts' CPUs differ: its guest runs on %s, and the target has %s; %s", seen.Processor, h.Processor, advice)
	}
	if lacking := seen.beyond(h); len(lacking) > 0 {
		return fmt.Errorf("the hosts' CPUs differ: the target's lacks %s; %s", strings.Join(lacking[:min(len(lacking), mostNamed)], ", "), advice)
	}
	return nil
}
