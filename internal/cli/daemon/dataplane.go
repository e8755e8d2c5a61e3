package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/agent"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/host/flows"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/host/vm/process"
	"github.com/palisade-cloud/palisade/internal/host/vm/qemu"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
	"github.com/palisade-cloud/palisade/internal/node/outlet"
)

// A dataPlane is a host's filter and the VMs behind it.
type dataPlane struct {
	kind        vm.Kind
	filter      countingFilter
	closeFilter func() error
	// names and gateway are nil for VMs that can send no query, and make no call.
	names   agent.NameServer
	gateway agent.Gateway
	flows   agent.FlowServer
	// openDriver also returns what closes it.
	openDriver func() (driver.Driver, func(), error)
}

type countingFilter interface {
	filter.Filter
	filter.Counter
}

type dataPlaneFlags struct {
	filter, vms string
	guestDNS    []net.IP
	nat         natFlags
}

func (f *dataPlaneFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.filter, "filter", "kernel", "the packet filter: kernel, or userspace, which needs no root")
	cmd.Flags().StringVar(&f.vms, "vms", "", "what a VM is: netns or qemu behind the kernel filter, or a process behind the userspace filter")
	cmd.Flags().IPSliceVar(&f.guestDNS, "guest-dns", nil, "the resolvers for the names that are not a tenant's own; VMs reach their port 53 even in a closed network")
	f.nat.register(cmd)
}

func (f dataPlaneFlags) open(h *node.Host, log *slog.Logger) (dataPlane, error) {
	kinds := map[string][]string{"userspace": {"process"}, "kernel": {"netns", "qemu"}}[fold.Text(f.filter)]
	kind, dir := fold.Text(f.vms), filepath.Dir(h.DataDir())
	if len(kinds) == 0 {
		return dataPlane{}, fmt.Errorf("--filter is userspace or kernel, not %q", f.filter)
	}
	if kind == "" {
		kind = kinds[0]
	}
	if !slices.Contains(kinds, kind) {
		return dataPlane{}, fmt.Errorf("--filter %q does not go with --vms %q; see --help", f.filter, f.vms)
	}
	if err := checkKind(dir, kind); err != nil {
		return dataPlane{}, err
	}
	switch kind {
	case "process":
		return openUserspace(h, log)
	case "netns":
		return openKernel(h, f, log, vm.Namespaces, openNamespaces)
	}
	return openKernel(h, f, log, vm.Guests, func(_ *node.Host, n driver.Network) (closingDriver, error) {
		return qemu.Open(qemu.Config{Dir: qemuDir(dir), Network: n, DiskAddr: h.Witness, Credentials: h.HostCredentials, Log: log})
	})
}

func (f dataPlaneFlags) upstream() (resolvers []netip.AddrPort, _ error) {
	for _, ip := range f.guestDNS {
		a, isIPv4 := netip.AddrFromSlice(ip.To4())
		if !isIPv4 {
			return nil, fmt.Errorf("guests have only IPv4, so they cannot use the resolver %s", ip)
		}
		resolvers = append(resolvers, netip.AddrPortFrom(a, policy.DNSPort))
	}
	return resolvers, nil
}

// qemuDir is where a host keeps its guests' disks. It is not among the agent's data, which it can do without.
func qemuDir(hostDir string) string { return filepath.Join(hostDir, "qemu") }

// checkKind refuses a host whose VMs are all of another kind. They outlive their agent, so
// they would run on unseen, even once deleted, while empty ones took their names.
func checkKind(hostDir, kind string) error {
	var held []string
	for other, dir := range map[string]string{"netns": namespacesDir(hostDir), "qemu": store.GuestsDir(qemuDir(hostDir))} {
		folders, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if slices.ContainsFunc(folders, func(e fs.DirEntry) bool { _, ok := id.ParseVM(e.Name()); return ok }) {
			held = append(held, other)
		}
	}
	if len(held) > 0 && !slices.Contains(held, kind) {
		return fmt.Errorf("this host has VMs that are not of the kind %s: start the agent with --vms %s, and drain the host before you change its kind", kind, slices.Min(held))
	}
	return nil
}

const vmProcessName = "vm-process"

func openUserspace(h *node.Host, log *slog.Logger) (dataPlane, error) {
	tunnel, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(h.Tunnel))
	if err != nil {
		return dataPlane{}, err
	}
	self, err := os.Executable()
	if err != nil {
		return dataPlane{}, err
	}
	var f *userspace.Filter
	d := process.Open(process.Config{
		Command: []string{self, vmProcessName},
		Plug:    func(spec vm.Spec, deliver func([]byte)) process.Port { return f.Plug(spec, deliver) },
	})
	f = userspace.Serve(tunnelConn{tunnel, outlet.NewQueue(tunnel)}, userspace.Config{Host: h.ID, Observe: func(x userspace.Drop) { d.Dropped(x.VM, x.Inbound, x.Reason, x.Packet) }})
	return dataPlane{vm.Processes, f, f.Close, nil, nil, flows.New(flows.Config{Filter: f, Now: boottime.Now, Log: log}), func() (driver.Driver, func(), error) {
		return driver.Metered(d, f, h.DataDir(), log), func() { d.Close() }, nil
	}}, nil
}

// tunnelConn keeps packets for a dead host from holding up those for others.
type tunnelConn struct {
	*net.UDPConn
	out *outlet.Queue
}

func (c tunnelConn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	c.out.Send(to, b)
	return len(b), nil
}

func (c tunnelConn) Close() error {
	c.out.Close()
	return c.UDPConn.Close()
}

func vmProcessCommand() *cobra.Command {
	return &cobra.Command{
		Use:    vmProcessName,
		Short:  "Be a simulated VM; the agent starts these",
		Hidden: true,
		RunE:   func(*cobra.Command, []string) error { return process.Main() },
	}
}
