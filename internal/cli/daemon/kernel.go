package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel"
	"github.com/palisade-cloud/palisade/internal/host/flows"
	"github.com/palisade-cloud/palisade/internal/host/flows/portlog"
	"github.com/palisade-cloud/palisade/internal/host/gateway"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/resolver"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/host/vm/netns"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

const vmNamespaceName = "vm-namespace"

// namespacesDir is where a host keeps its namespace VMs. It is not among the agent's data: they run on if that is lost.
func namespacesDir(hostDir string) string { return filepath.Join(hostDir, "namespaces") }

type closingDriver interface {
	driver.Driver
	Close() error
}

// openKernel puts a driver's VMs behind the kernel filter. Both outlive the agent.
func openKernel(h *node.Host, flags dataPlaneFlags, log *slog.Logger, kind vm.Kind, openDriver func(*node.Host, driver.Network) (closingDriver, error)) (dataPlane, error) {
	dir := filepath.Dir(h.DataDir())
	masquerading, err := flags.nat.config(dir, h.HostNetwork, true)
	upstream, upstreamErr := flags.upstream()
	if err := errors.Join(err, upstreamErr); err != nil {
		return dataPlane{}, err
	}
	f, err := kernel.Open(kernel.Config{Host: h.ID, Dir: dir, Tunnel: h.Tunnel, NAT: masquerading, NATIsNamed: flags.nat.address != "", Log: log})
	if err != nil {
		return dataPlane{}, err
	}
	names := resolver.New(resolver.Config{Network: f, Upstream: upstream, File: filepath.Join(h.DataDir(), "names"), Log: log})
	ports := portlog.Open(filepath.Join(dir, "port-log"), portlog.Standard) // It is not among the agent's data, which it can do without.
	seen := flows.New(flows.Config{Filter: f, Ports: ports, NATAddr: f.NATAddr(), Now: boottime.Now, Log: log})
	return dataPlane{kind, f, f.Close, names, gateway.New(f, log), seen, func() (driver.Driver, func(), error) {
		d, err := openDriver(h, f)
		if err != nil {
			return nil, nil, err
		}
		return driver.Metered(d, f, h.DataDir(), log), func() { d.Close() }, nil
	}}, nil
}

func openNamespaces(h *node.Host, n driver.Network) (closingDriver, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return netns.Open(netns.Config{Dir: namespacesDir(filepath.Dir(h.DataDir())), Command: []string{self, vmNamespaceName}, Network: n})
}

// isolateCluster returns only if the local cluster is to run in this process. One whose
// hosts are namespaces runs in a copy of the program, away from the machine's network.
func isolateCluster(cmd *cobra.Command, cfg *local.Config, filter string) error {
	filter = fold.Text(filter)
	cfg.Kernel = filter == "kernel"
	if !cfg.Kernel && filter != "userspace" {
		return fmt.Errorf("--filter is userspace or kernel, not %q", filter)
	}
	if namespace.Isolated() {
		// The doors are for this process alone.
		return unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)
	}
	doors, err := local.Doors(*cfg)
	switch {
	case err != nil:
		return err
	case cmd.Flags().Changed("filter") && cfg.Kernel != (doors != nil):
		return fmt.Errorf("%s holds a cluster with the other filter; remove it or choose another --dir", cfg.Dir)
	case doors == nil:
		return nil
	}
	return runIsolated(doors...)
}

// runIsolated ends as a copy of the program does that runs away from the machine's network. It returns only if that cannot start.
func runIsolated(doors ...*os.File) error {
	status, err := namespace.Isolate(doors...)
	if err == nil {
		os.Exit(status)
	}
	return err
}

func vmNamespaceCommand() *cobra.Command {
	return &cobra.Command{
		Use:    vmNamespaceName,
		Short:  "Be the first process of a namespace VM; the agent starts these",
		Hidden: true,
		RunE:   func(cmd *cobra.Command, _ []string) error { return netns.Main(cmd.Context()) },
	}
}

func vmExecCommand() *cobra.Command {
	var dir string
	cmd := cli.Command("exec VM PROGRAM...", "Run a program in a namespace VM on this machine", func(s *cli.Session, args []string) error {
		v, err := s.Tenant.VM(s.Context(), client.VMID(args[0]))
		if err != nil {
			return err
		}
		program := args[1:]
		if program[0] == "--" && len(program) > 1 {
			program = program[1:]
		}
		// A local cluster's hosts are beside its config file.
		dirs, _ := filepath.Glob(filepath.Join(filepath.Dir(cli.ConfigPath(s.Command)), "host-*"))
		vmID, _ := id.ParseVM(string(v.ID))
		for _, dir := range append(dirs, dir) {
			pid, err := netns.PID(namespacesDir(dir), vmID)
			if errors.Is(err, vm.ErrNotRunning) {
				continue
			} else if err != nil {
				return err
			}
			line := netns.Enter(pid, program...)
			path, err := exec.LookPath(line[0])
			if err != nil {
				return fmt.Errorf("%w; it is part of util-linux", err)
			}
			if err := netns.UseResolver(); err != nil {
				return err
			}
			return syscall.Exec(path, line, os.Environ())
		}
		return fmt.Errorf("%s is not running as a namespace in %s, or on a host beside the config file: "+
			"give its host's folder with --dir, on the VM's own host or in a cluster from `palisade up --filter kernel`", v.Name, dir)
	})
	cmd.Example = "  palisade vm exec web ping 10.64.0.2\n  palisade vm exec db iperf3 --server"
	cmd.Flags().SetInterspersed(false)
	cmd.Flags().StringVar(&dir, "dir", hostDir, "the folder of the VM's host, unless that is beside the config file")
	return cmd
}
