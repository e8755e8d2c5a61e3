package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/lab/sim"
)

func simCommand() *cobra.Command {
	var (
		seed, count uint64
		workers     int
		trace       bool
	)
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Simulate small clusters under faults, from seeds, and check every promise",
		Long: "Simulate small clusters under faults, and check every promise. Each seed draws a cluster, its load\n" +
			"and its faults, and runs the product's own code on simulated time. The same build replays a seed exactly.",
		Example: "  palisade-lab sim --count 10000\n  palisade-lab sim --seed 4711 --trace",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			switch {
			case count == 0 || workers < 1:
				return errors.New("--count and --workers are at least 1")
			case trace:
				return writeViolations(out, sim.Run(seed, out))
			}
			debug.SetGCPercent(1600) // a run keeps little and allocates much
			survey := sim.Explore(cmd.Context(), seed, count, workers, func(o sim.Outcome) { _ = writeViolations(out, o) })
			for _, p := range slices.Sorted(maps.Keys(survey.Paths)) {
				_, _ = fmt.Fprintf(out, "%8d  %s\n", survey.Paths[p], p)
			}
			_, _ = fmt.Fprintf(out, "%d seeds from %d: %v simulated, %d changes, %d packets (%d had to pass, %d to be dropped); %d seeds failed\n",
				survey.Seeds, seed, survey.Simulated.Round(time.Second), survey.Changes, survey.Packets, survey.MustAllow, survey.MustDeny, len(survey.Failed))
			if len(survey.Failed) > 0 {
				return fmt.Errorf("%w; replay with: palisade-lab sim --seed %d --trace", errFailed, survey.Failed[0].Seed)
			}
			return cmd.Context().Err()
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&seed, "seed", 0, "the first seed")
	flags.Uint64Var(&count, "count", 1000, "how many seeds to run")
	flags.IntVar(&workers, "workers", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	flags.BoolVar(&trace, "trace", false, "run one seed, and print its faults, its log and its agents' messages")
	cmd.MarkFlagsMutuallyExclusive("trace", "count")
	return cmd
}

func writeViolations(out io.Writer, o sim.Outcome) (err error) {
	for _, v := range o.Violations {
		_, _ = fmt.Fprintf(out, "seed %d: %v\n", o.Seed, v)
		err = errFailed
	}
	return err
}
