package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/cli/demo"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/agent"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/tally"
	"github.com/palisade-cloud/palisade/internal/host/vm/qemu"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
	"github.com/palisade-cloud/palisade/internal/node/pause"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
)

func agentCommand() *cobra.Command {
	var (
		flags    serviceFlags
		plane    dataPlaneFlags
		cuttable bool
	)
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Run a host's agent, or enrol this machine as a host",
		Long:  "Run the agent of the host whose folder `palisade agent join` made.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := node.OpenHost(flags.dir)
			if err != nil {
				return err
			}
			defer h.Close()
			return flags.run(cmd, h.Name, func(ctx context.Context, log *slog.Logger) error { return runAgent(ctx, h, plane, cuttable, log) })
		},
	}
	flags.register(cmd, hostDir)
	plane.register(cmd)
	cmd.Flags().BoolVar(&cuttable, demo.CutFlag, false, "let the demo cut this agent off")
	cobra.CheckErr(cmd.Flags().MarkHidden(demo.CutFlag))
	cmd.AddCommand(agentJoinCommand(), agentCheckCommand(), stopGuestsCommand(), resumeGuestsCommand(), sealStoreCommand(), unsealStoreCommand())
	return cmd
}

func runAgent(ctx context.Context, h *node.Host, flags dataPlaneFlags, cuttable bool, log *slog.Logger) error {
	bound, err := (&net.ListenConfig{Control: reachable.FromAfar}).ListenPacket(ctx, "udp4", h.Witness.String())
	if err != nil {
		return err
	}
	udp := bound.(*net.UDPConn)
	defer udp.Close()
	boot, err := boottime.Boot()
	if err != nil {
		return err
	}
	plane, err := flags.open(h, log)
	if err != nil {
		return err
	}
	defer func() { _ = plane.closeFilter() }()

	var socket agent.Socket = agent.NewUDP(udp)
	if cuttable {
		socket = demo.Cuttable(socket, h.Path(demo.CutFile))
	}

	// The agent knows which controllers exist by now, so renewals follow whichever served it last.
	var latest atomic.Pointer[string]
	var served bool
	go keepRenewed(ctx, h, &latest, log)

	return agent.Run(ctx, agent.Config{
		Host: h.ID, Kind: plane.kind, Dir: h.DataDir(), Controllers: h.Controllers, Peers: h.Peers, ControllersFile: h.Path("controllers.json"), TLS: h.TLS(), Certificate: h.HostCredentials, Dial: h.Dial,
		Filter: plane.filter, OpenDriver: plane.openDriver, Tunnel: h.Tunnel, Socket: socket, Log: log,
		Names: plane.names, Gateway: plane.gateway, Flows: plane.flows, Resolvers: addrsOf(flags.guestDNS), Addresses: hostAddresses(h.Tunnel), ReachableFile: h.Path(reachable.File), Boot: boot, EnrolledAt: h.EnrolledAt,
		Tally: tally.Open(plane.filter, filepath.Join(h.DataDir(), "tally"), log),
		// A host's shutdown stops its guests before its agent, and a restart of the agent does not.
		HostStops: func() bool { return qemu.HostStops(qemuDir(filepath.Dir(h.DataDir()))) },
		OnStatus: func(s core.Status) {
			if s.Served {
				latest.Store(new(s.Replica.String()))
			}
			if s.Served && !served {
				go func() {
					shrink()
					releaseProgram()
				}()
			}
			served = s.Served
		},
	})
}

// keepRenewed renews the host's certificate whenever it is due. There are months to spare, so a
// failure only waits for the next round.
func keepRenewed(ctx context.Context, h *node.Host, controller *atomic.Pointer[string], log *slog.Logger) {
	for wait := time.Second; pause.For(ctx, wait) == nil; wait = min(2*wait, time.Hour) {
		addr := controller.Load()
		if addr == nil || !h.Due() {
			continue
		}
		if err := h.RenewFrom(ctx, *addr); err != nil {
			log.Warn("cannot renew the certificate", "controller", *addr, "error", err)
		} else {
			log.Info("renewed the certificate")
		}
	}
}

func agentJoinCommand() *cobra.Command {
	var (
		dir, address string
		witnessPort  uint16
		spec         node.HostSpec
		token        joinFlag
	)
	cmd := &cobra.Command{
		Use:   "join --address IP --token-file FILE",
		Short: "Enrol this machine as a host",
		Long:  "Enrol this machine as a host, with a token from `palisade join-token`. Its key is made here and never leaves.",
		Args:  noTokenArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			tunnel, err := node.ParseEndpoint(address, node.TunnelPort)
			if err != nil {
				return fmt.Errorf("--address: %w", err)
			}
			network := node.HostNetwork{Tunnel: tunnel, Witness: netip.AddrPortFrom(tunnel.Addr(), witnessPort)}
			if err := network.Check(); err != nil {
				return err
			}
			invitation, err := token.read(cmd)
			if err != nil {
				return err
			}
			spec.Name = fold.Text(spec.Name)
			spec.MakeStore = func() (id.Store, error) { return store.Create(qemuDir(dir)) }
			host, err := node.CreateHost(cmd.Context(), dir, invitation, spec, network)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Enrolled as %s (%s). Start it with:\n  %s\n", spec.Name, host, startHint("agent", dir, hostDir))
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", hostDir, "the folder to make")
	flags.StringVar(&address, "address", "", fmt.Sprintf("this machine's `IP[:PORT]` for VM traffic from other hosts (UDP port %d)", node.TunnelPort))
	flags.Uint16Var(&witnessPort, "witness-port", node.WitnessPort, "the UDP port for updates from controllers, and for other hosts that relay them or ask to extend their leases")
	flags.StringVar(&spec.Name, "name", machineName(), "the host's name")
	flags.StringVar(&spec.Zone, "zone", "", zoneUsage)
	flags.StringVar(&spec.Rack, "rack", "", "the rack within its zone; witnesses are spread over zones, and then over racks")
	flags.IntVar(&spec.CPUs, "cpus", runtime.NumCPU(), "the CPUs to offer to VMs")
	flags.IntVar(&spec.MemoryMiB, "memory-mib", spareMemoryMiB(), "the memory to offer to VMs")
	cobra.CheckErr(cmd.MarkFlagRequired("address"))
	token.register(cmd)
	return cmd
}

// spareMemoryMiB leaves a tenth of the machine's memory to its own programs.
func spareMemoryMiB() int {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only for a bad pointer
	return int(info.Totalram * uint64(info.Unit) >> 20 * 9 / 10)
}
