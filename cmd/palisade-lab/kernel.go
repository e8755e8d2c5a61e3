package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/lab/bench"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

func (f *benchFlags) registerKernel(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.filter, "filter", "userspace", "userspace, or kernel: each host is then a network namespace with a process of its own")
	cmd.Flags().IntVar(&f.KernelHosts, "kernel-hosts", 0, "put this many of the hosts on the kernel filter")
	for _, name := range []string{"filter", "kernel-hosts"} {
		cmd.MarkFlagsMutuallyExclusive(name, "listen")
		cmd.MarkFlagsMutuallyExclusive(name, "address")
	}
}

// isolate does not return in the first process of a run that has kernel hosts: it runs the program again, away from the machine's network.
func (f *benchFlags) isolate(spec *workload.Spec) error {
	switch fold.Text(f.filter) {
	case "userspace":
	case "kernel":
		if f.KernelHosts == 0 {
			f.KernelHosts = spec.Fleet.Hosts
		}
	default:
		return fmt.Errorf("--filter is userspace or kernel, not %q", f.filter)
	}
	if err := bench.CheckKernelHosts(spec, f.KernelHosts); err != nil || f.KernelHosts == 0 {
		return err
	}
	if namespace.Isolated() {
		f.Address = namespace.HubAddr(1)
		return nil
	}
	status, err := namespace.Isolate()
	if err == nil {
		os.Exit(status)
	}
	return err
}
