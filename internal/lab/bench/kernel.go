package bench

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// MaxKernelHosts is how many hosts of a run can have a namespace and a process each.
const MaxKernelHosts = 500

// CheckKernelHosts refuses a workload that cannot be run with so many hosts on the kernel filter.
func CheckKernelHosts(spec *workload.Spec, n int) error {
	if n < 0 || n > min(spec.Fleet.Hosts, MaxKernelHosts) {
		return fmt.Errorf("0 to %d of this fleet's hosts can use the kernel filter, not %d", min(spec.Fleet.Hosts, MaxKernelHosts), n)
	}
	if n > 0 && slices.ContainsFunc(spec.Faults, func(f workload.Fault) bool { return f.Kind == workload.Clock }) {
		return errors.New("a workload with a clock fault cannot use the kernel filter: the kernel's clock runs at one rate")
	}
	return nil
}

func (r *run) filterName() string {
	switch r.KernelHosts {
	case 0:
		return "userspace"
	case r.spec.Fleet.Hosts:
		return "kernel"
	}
	return "mixed"
}

// spawnKernelHosts gives each kernel host a worker of its own, in a namespace of its own.
func (r *run) spawnKernelHosts(describe func(name string, args ...string) *local.Process, start func(*local.Process) error) error {
	if r.KernelHosts == 0 {
		return nil
	}
	hub, err := namespace.OwnHub()
	if err != nil {
		return err
	}
	defer hub.Close()
	for i := range r.KernelHosts {
		addr := namespace.MachineAddr(i)
		p := share{procs: 2}.confine(describe(fmt.Sprint("kernel-", i+1), "hosts", "--address", addr.String(), "--kernel"))
		if p.Net, err = hub.Add(addr); err != nil {
			return err
		}
		err = start(p)
		p.Net.Close()
		if err != nil {
			return err
		}
	}
	return nil
}
