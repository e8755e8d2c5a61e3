package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const upUsage = `Palisade is up, with %d controllers and %d hosts. Their data and logs are in %s.
The web console is at https://%s/, and "palisade console" opens it signed in.
Ctrl-C stops them all; the same command starts them again. In another terminal:

  export PALISADE_CONFIG=%s
  palisade status
  palisade tenant create acme
  export PALISADE_TENANT=acme
  palisade vm create web db
  palisade vm probe web db tcp/443
  palisade rule add default ingress tcp/443 from default
  palisade vm probe web db tcp/443

`

func upCommand() *cobra.Command {
	cfg := local.Config{Snapshots: true}
	var filter string
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine, with no root",
		Long: "Run controllers and hosts on this machine, each as its own process, until Ctrl-C. VMs are processes that\n" +
			"send and answer real packets. The folder keeps the cluster, and its size, from one run to the next.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Binary, err = os.Executable(); err != nil {
				return err
			}
			if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
				return err
			}
			if err := isolateCluster(cmd, &cfg, filter); err != nil {
				return err
			}
			ctx := cmd.Context()
			cluster, err := local.Start(ctx, cfg)
			if err != nil {
				return untilStopped(ctx, err)
			}
			if namespace.Isolated() {
				var doors local.Network
				defer doors.Close()
				if err := errors.Join(cluster.OpenDoors(&doors), cluster.RouteFloating(ctx)); err != nil {
					return errors.Join(err, cluster.Stop())
				}
			}
			flags := cmd.Flags()
			if flags.Changed("hosts") && len(cluster.Hosts) != cfg.Hosts ||
				(flags.Changed("controllers") || flags.Changed("replicas")) && len(cluster.Controllers) != cfg.Voters+cfg.Replicas {
				return errors.Join(fmt.Errorf("%s holds a cluster of %d controllers and %d hosts; for another size, remove it or choose another --dir",
					cfg.Dir, len(cluster.Controllers), len(cluster.Hosts)), cluster.Stop())
			}
			if flags.Changed("zones") && cluster.Zones != cfg.Zones {
				return errors.Join(fmt.Errorf("%s holds a cluster that was made with %d zones; use `palisade host update`, or choose another --dir", cfg.Dir, cluster.Zones), cluster.Stop())
			}
			fmt.Fprintf(cmd.OutOrStdout(), upUsage, len(cluster.Controllers), len(cluster.Hosts), cfg.Dir, cluster.Access.Endpoints[0], shellWord(local.AccessPath(cfg.Dir)))
			reportFailures(ctx, cmd, cluster)
			return cluster.Stop()
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", ".palisade", "the cluster's folder")
	flags.StringVar(&filter, "filter", "userspace", "userspace, or kernel: hosts and VMs are then network namespaces, and vm exec runs programs in them")
	flags.IntVar(&cfg.Voters, "controllers", 3, "voting controllers: 1, 3 or 5")
	flags.IntVar(&cfg.Replicas, "replicas", 0, "further controllers that do not vote")
	flags.IntVar(&cfg.Hosts, "hosts", 6, "hosts")
	flags.IntVar(&cfg.Zones, "zones", 0, "zones, to which a new cluster's hosts and controllers are dealt in turn")
	flags.StringVar(&cfg.Pool, "pool", "10.64.0.0/16", "the first address pool")
	return cmd
}

// reportFailures tells of each process that ends, until ctx does. It restarts none, so that people can
// kill one and see what the rest do.
func reportFailures(ctx context.Context, cmd *cobra.Command, cluster *local.Cluster) {
	told := map[*local.Process]bool{}
	for pause.For(ctx, 250*time.Millisecond) == nil {
		for _, p := range cluster.Processes() {
			if p.PID() == 0 && !told[p] {
				told[p] = true
				fmt.Fprintf(cmd.ErrOrStderr(), "%s has ended; see %s\n", p.Name, p.LogPath())
			}
		}
	}
}
