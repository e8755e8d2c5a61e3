package daemon

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/filter"
	"github.com/palisade-cloud/palisade/internal/fold"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/vm"
	"github.com/palisade-cloud/palisade/internal/vm/process"
	"github.com/palisade-cloud/palisade/internal/vm/qemu"
)

// A dataPlane is a host's filter and the VMs behind it.
type dataPlane struct {
	filter filter.Filter
	driver vm.Driver
	close  func()
}

type dataPlaneFlags struct {
	filter, vms string
	guestDNS    []net.IP
}

func (f *dataPlaneFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.filter, "filter", "nftables", "the packet filter: nftables, or userspace, which needs no root")
	cmd.Flags().StringVar(&f.vms, "vms", "", "what a VM is: netns or qemu behind nftables, or a process behind the userspace filter")
	cmd.Flags().IPSliceVar(&f.guestDNS, "guest-dns", nil, "the resolvers that QEMU guests are told of")
}

func (f dataPlaneFlags) open(h *node.Host, log *slog.Logger) (dataPlane, error) {
	switch [2]string{fold.Text(f.filter), fold.Text(f.vms)} {
	case [2]string{"userspace", ""}, [2]string{"userspace", "process"}:
		return openUserspace(h)
	case [2]string{"nftables", ""}, [2]string{"nftables", "netns"}:
		return openKernel(h, log, openNamespaces)
	case [2]string{"nftables", "qemu"}:
		return openKernel(h, log, func(h *node.Host) (closingDriver, error) {
			// Guests' disks are not among the agent's data, which it can do without.
			return qemu.Open(qemu.Config{Dir: filepath.Join(filepath.Dir(h.DataDir()), "qemu"), DNS: f.guestDNS, Log: log})
		})
	}
	return dataPlane{}, fmt.Errorf("--filter %q does not go with --vms %q; see --help", f.filter, f.vms)
}

const vmProcessName = "vm-process"

func openUserspace(h *node.Host) (dataPlane, error) {
	tunnel, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(h.Tunnel))
	if err != nil {
		return dataPlane{}, err
	}
	self, err := os.Executable()
	if err != nil {
		return dataPlane{}, err
	}
	d := process.Open(process.Config{Host: h.ID, Tunnel: tunnel, Command: []string{self, vmProcessName}})
	return dataPlane{d.Filter(), d, func() { d.Close() }}, nil
}

func vmProcessCommand() *cobra.Command {
	return &cobra.Command{
		Use:    vmProcessName,
		Short:  "Be a simulated VM; the agent starts these",
		Hidden: true,
		RunE:   func(*cobra.Command, []string) error { return process.Main() },
	}
}
