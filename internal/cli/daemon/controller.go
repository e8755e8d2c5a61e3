package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"time"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/controller"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/hugepages"
)

func controllerCommand() *cobra.Command {
	var flags serviceFlags
	period, size := cli.Lifetime(history.DefaultPeriod), units.BytesSize(history.DefaultBytes)
	cmd := &cobra.Command{
		Use:   "controller",
		Short: "Run a controller, or change the set of controllers",
		Long:  "Run the controller whose folder `palisade init`, `palisade controller join` or `palisade restore` made.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			bytes, err := units.RAMInBytes(strings.TrimSpace(size))
			if err != nil || bytes < units.MiB || period < cli.Lifetime(time.Minute) {
				return errors.New("--history-size must be at least 1MiB, such as 50GiB, and --history-period at least 1m, such as 400d")
			}
			n, err := home.OpenController(flags.dir)
			if err != nil {
				return err
			}
			defer n.Close()
			return flags.run(cmd, n.Name, func(ctx context.Context, log *slog.Logger) error {
				heap, requests := hugepages.Use(largestHeap), frame.NewRequestMemory()
				go populateAhead(ctx, heap)
				go paceCollector(ctx, requests)
				return controller.Run(ctx, controller.Config{Node: n, Log: log, RequestMemory: requests, Retention: history.Retention{Period: time.Duration(period), Bytes: bytes}})
			})
		},
	}
	flags.register(cmd, controllerDir)
	cmd.Flags().Var(&period, "history-period", "how long history is kept")
	cmd.Flags().StringVar(&size, "history-size", size, "the most disk that history takes")
	cmd.AddCommand(controllerJoinCommand(), controllerListCommand(), controllerUpdateCommand(), controllerRemoveCommand(), localStatusCommand(), newTokenCommand(), declareGoneCommand(), salvageCommand(), unclearedCommand())
	return cmd
}

const zoneUsage = "the zone: a hall or a building that may lose its power or network as one"

// controllerFlags describe a new controller.
type controllerFlags struct {
	dir, name, zone, address, listen string
	apiNames                         []string
}

func (f *controllerFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", controllerDir, "the folder to make")
	flags.StringVar(&f.name, "name", machineName(), "the controller's name")
	flags.StringVar(&f.zone, "zone", "", zoneUsage)
	flags.StringVar(&f.address, "address", "", fmt.Sprintf("the `IP[:PORT]` at which others reach its API (port %d); hosts use the next port, and controllers the one after", node.APIPort))
	flags.StringVar(&f.listen, "listen", "", "the `IP[:PORT]` to bind, if it is not --address")
	flags.StringSliceVar(&f.apiNames, "api-name", nil, "a further DNS `name` or address for the API's certificate")
	cobra.CheckErr(cmd.MarkFlagRequired("address"))
}

var apiName = regexp.MustCompile(`^[a-z0-9-]+(\.[a-z0-9-]+)*$`)

func (f *controllerFlags) spec(voter bool) (spec home.ControllerSpec, err error) {
	spec = home.ControllerSpec{Name: fold.Text(f.name), Zone: f.zone, Voter: voter}
	if err := model.CheckZone(f.zone); err != nil {
		return spec, fmt.Errorf("--zone: %w", err)
	}
	for _, name := range f.apiNames {
		if name = fold.Text(name); !apiName.MatchString(name) {
			return spec, fmt.Errorf("--api-name: %q is not a DNS name or an IPv4 address; give it with no scheme or port", name)
		}
		spec.APINames = append(spec.APINames, name)
	}
	if spec.Advertise, err = node.ParseAddresses(f.address); err != nil {
		return spec, fmt.Errorf("--address: %w", err)
	}
	if spec.Listen, err = node.ParseAddresses(cmp.Or(f.listen, f.address)); err != nil {
		return spec, fmt.Errorf("--listen: %w", err)
	}
	return spec, spec.Listen.CheckLocal()
}

func controllerJoinCommand() *cobra.Command {
	var (
		flags     controllerFlags
		token     joinFlag
		nonVoting bool
	)
	cmd := &cobra.Command{
		Use:   "join --address IP --token-file FILE",
		Short: "Make this machine a controller of a running cluster",
		Long: "Make this machine a controller of a running cluster, with a token from `palisade join-token --controller`.\n" +
			"It begins to vote once it has been started and has caught up.",
		Args: noTokenArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			spec, err := flags.spec(!nonVoting)
			if err != nil {
				return err
			}
			invitation, err := token.read(cmd)
			if err != nil {
				return err
			}
			id, err := home.JoinController(cmd.Context(), flags.dir, invitation, spec)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Joined as %s (%s). Start it with:\n  %s\n", spec.Name, id, startHint("controller", flags.dir, controllerDir))
			return nil
		},
	}
	flags.register(cmd)
	token.register(cmd)
	cmd.Flags().BoolVar(&nonVoting, "non-voting", false, "serve hosts and clients, but never vote")
	return cmd
}
