package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/lab/bench"
	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

var errFailed = errors.New("the run failed")

// unfinished is the report of a run that ended before it had measured anything.
type unfinished struct {
	Workload string `json:"workload"`
	Seed     int64  `json:"seed"`
	Passed   bool   `json:"passed"`
	Why      string `json:"why"`
}

type benchFlags struct {
	bench.Options
	workload.Override
	seed           int64
	duration       time.Duration
	listen, record string
	filter         string
	hostCores      int
	reads          float64
	brief          bool
}

func benchCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench FILE",
		Short: "Run a workload against a real cluster, and check every promise",
		Long: "Run a workload against a real cluster, and check every promise. A summary goes to standard error,\n" +
			"and the report to standard output as one line of JSON. docs/contributing/lab.md says more.",
		Example: "  palisade-lab bench workloads/laptop.json\n  palisade-lab bench workloads/kestrel-peak.json --hosts 400 --duration 30s",
		Args:    cobra.ExactArgs(1),
		RunE:    f.run,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.Int64Var(&f.seed, "seed", 0, "use this seed in place of the file's")
	flags.IntVar(&f.Hosts, "hosts", 0, "scale the fleet, with its tenants and VMs, to this many hosts")
	flags.IntVar(&f.RealHosts, "real-hosts", 0, "make stubs, which hold no policy, of all hosts but this many")
	flags.IntVar(&f.LiveHosts, "live-hosts", 0, "run only this many hosts; the others are enrolled and keep their VMs, but never start")
	flags.Float64Var(&f.Rate, "rate", 0, "changes a second in the first phase; the others keep their ratio to it")
	flags.Float64SliceVar(&f.Sweep, "sweep", nil, "run only the first phase, once at each of these `RATES`, such as 2000,5000")
	flags.Float64Var(&f.reads, "reads", 0, "reads a second in every phase, in place of the file's")
	flags.IntVar(&f.EventReaders, "event-readers", 0, "follow this many streams of events, spread over the tenants")
	flags.DurationVar(&f.duration, "duration", 0, "scale the phases, and the faults' starts, to this length")
	flags.IntVar(&f.Replicas, "replicas", 0, "add this many controllers that serve but do not vote")
	flags.IntVar(&f.HostsPerProcess, "hosts-per-process", 0, "pack this many hosts into a worker (default: by the number of cores)")
	flags.IntVar(&f.hostCores, "host-cores", 0, "keep the hosts to this many cores, in place of the file's fleet.host_cores")
	flags.IntVar(&f.ControllerThreads, "controller-threads", 0, "give each controller this GOMAXPROCS (default: by the number of cores)")
	flags.BoolVar(&f.IgnoreHolds, "ignore-holds", false, "send every change, as a client does that ignores Palisade-Hold-Ms")
	flags.BoolVar(&f.brief, "brief", false, "print a few lines in place of the report's JSON")
	flags.BoolVar(&f.TimeSpent, "time-spent", false, "add to the summary where each phase's time went")
	flags.BoolVar(&f.ColdStart, "cold-start", false, "end by cutting the power of every node, and time their return")
	flags.StringVar(&f.record, "record", "", "save the record in this `FILE`, for the check command")
	flags.StringVar(&f.ProfileDir, "profile", "", "write profiles of the controllers, a worker and the driver to this `FOLDER`")
	flags.BoolVar(&f.ProfilePhases, "profile-phases", false, "with --profile, profile each phase by itself")
	flags.StringVar(&f.Dir, "dir", "", "keep the nodes' disks and logs in this new `FOLDER` (default: a temporary one)")
	flags.StringVar(&f.CacheDir, "cache", "", "with stubs or idle hosts, keep the loaded cluster in this `FOLDER` for later runs of the same build and seed")
	flags.TextVar(&f.Address, "address", netip.Addr{}, "the `IP` that controllers and hosts bind (default: a random one on loopback)")
	flags.StringVar(&f.listen, "listen", "", "start no parts, and wait at this `IP:PORT` for those of the controller and hosts commands")
	flags.IntVar(&f.Workers, "workers", 0, "with --listen, how many hosts commands to wait for")
	flags.IntVar(&f.Readers, "readers", 0, "with --listen, how many reader commands make the workload's reads (default: the driver makes them)")
	palisadeFlag(cmd, &f.Palisade)
	f.registerKernel(cmd)
	cmd.MarkFlagsMutuallyExclusive("rate", "sweep")
	cmd.MarkFlagsRequiredTogether("listen", "workers")
	cmd.MarkFlagsMutuallyExclusive("listen", "hosts-per-process")
	cmd.MarkFlagsMutuallyExclusive("listen", "address")
	return cmd
}

func palisadeFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "palisade", "", "the palisade `PROGRAM` that controllers run (default: the one beside this program)")
}

// findPalisade resolves the value of --palisade.
func findPalisade(path string) (string, error) {
	if path == "" {
		self, err := os.Executable()
		if err != nil {
			return "", err
		}
		path = filepath.Join(filepath.Dir(self), "palisade")
	}
	found, err := exec.LookPath(path)
	if err != nil {
		return "", fmt.Errorf("%w; run `make build` and then bin/palisade-lab, or give --palisade", err)
	}
	return found, nil
}

func (f *benchFlags) run(cmd *cobra.Command, args []string) error {
	spec, err := workload.Load(args[0])
	if err != nil {
		return err
	}
	if cmd.Flags().Changed("seed") {
		spec.Seed = f.seed
	}
	if cmd.Flags().Changed("reads") {
		f.Reads = &f.reads
	}
	f.Seconds, spec.Fleet.HostCores = f.duration.Seconds(), cmp.Or(f.hostCores, spec.Fleet.HostCores)
	if min(f.Replicas, f.HostsPerProcess, f.RealHosts, f.LiveHosts, f.hostCores, f.ControllerThreads) < 0 || f.listen != "" && f.Workers < 1 {
		return errors.New("counts of replicas, hosts, cores and threads cannot be negative, and --workers is at least 1")
	}
	if f.Readers < 0 || f.Readers > 0 && f.listen == "" {
		return errors.New("--readers needs --listen, and cannot be negative")
	}
	if err := f.Apply(spec); err != nil {
		return fmt.Errorf("%s, as the flags alter it: %w", args[0], err)
	}
	if err := f.isolate(spec); err != nil {
		return err
	}
	if f.listen != "" {
		f.Listener, err = net.Listen("tcp", f.listen)
	} else if f.Lab, err = os.Executable(); err == nil {
		f.Palisade, err = findPalisade(f.Palisade)
	}
	if err != nil {
		return err
	}
	var saved *renameio.PendingFile
	if f.record != "" {
		// Made now, so that a bad path does not cost a whole run.
		if saved, err = renameio.NewPendingFile(f.record, renameio.WithTempDir(filepath.Dir(f.record))); err != nil {
			return fmt.Errorf("--record: %w", err)
		}
		defer saved.Cleanup() //nolint:errcheck // It only removes the temporary file of a run that failed.
	}

	f.Progress = cmd.ErrOrStderr()
	report, rec, err := bench.Run(cmd.Context(), spec, f.Options)
	if err != nil && !f.brief {
		return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(unfinished{Workload: spec.Name, Seed: spec.Seed, Why: err.Error()}))
	} else if err != nil {
		return err
	}
	report.WriteSummary(f.Progress)
	if f.TimeSpent {
		report.WriteTimeSpent(f.Progress)
	}
	if f.brief {
		report.WriteBrief(cmd.OutOrStdout())
	} else {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	}
	if err == nil && saved != nil {
		if err = rec.Save(saved); err == nil {
			err = saved.CloseAtomicallyReplace()
		}
	}
	if !report.Passed {
		err = errors.Join(err, fmt.Errorf("%w: %s", errFailed, report.Why))
	}
	return err
}

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check FILE",
		Short: "Check a record that bench --record saved",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			rec, err := record.Load(file)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			result := check.Run(rec)
			bench.WriteJudgement(cmd.ErrOrStderr(), result)
			if err = json.NewEncoder(cmd.OutOrStdout()).Encode(result); err == nil && !bench.Passes(result) {
				err = fmt.Errorf("%w: %s", errFailed, bench.WhyFailed(result))
			}
			return err
		},
	}
}
