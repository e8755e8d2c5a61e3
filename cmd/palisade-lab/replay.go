package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/lab/replay"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

func replayCommand() *cobra.Command {
	var (
		o     replay.Options
		scale float64
		seed  int64
	)
	cmd := &cobra.Command{
		Use:   "replay WORKLOAD",
		Short: "Measure one replica on the log that a workload would make, with no cluster",
		Long: "Measure one replica on the log that a workload would make: the time of a command, the heap, and the cost of a collection,\n" +
			"a fingerprint and a snapshot. A summary goes to standard error, and the figures to standard output as one line of JSON.",
		Example: "  palisade-lab replay workloads/region.json\n  palisade-lab replay workloads/region.json --scale 0.1 --profile prof",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			spec, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("seed") {
				spec.Seed = seed
			}
			if err := replay.Scale(spec, scale); err != nil {
				return err
			}
			o.Progress = cmd.ErrOrStderr()
			figures, err := replay.Measure(cmd.Context(), spec, o)
			if err != nil {
				return err
			}
			figures.WriteSummary(cmd.ErrOrStderr())
			return json.NewEncoder(cmd.OutOrStdout()).Encode(figures)
		},
	}
	flags := cmd.Flags()
	flags.Float64Var(&scale, "scale", 1, "the share of the workload's hosts, tenants and VMs to keep; its rates stay")
	flags.Int64Var(&seed, "seed", 0, "in place of the workload's seed")
	flags.DurationVar(&o.From, "from", 10*time.Second, "how much of the log only warms the replica up")
	flags.DurationVar(&o.To, "to", 20*time.Second, "where the log ends")
	flags.StringVar(&o.Dir, "dir", filepath.Join(os.TempDir(), "palisade-replay"), "the `FOLDER` that keeps each recording for the next replay")
	flags.StringVar(&o.Profile, "profile", "", "a `FOLDER` for profiles of all that is timed, and of the heap")
	flags.BoolVar(&o.Collecting, "collecting", false, "keep the collector of garbage at work while commands are timed")
	return cmd
}
