// Package bench drives a workload against a real cluster, records what an
// outside observer can see, and reports on it.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// Options say how to run a workload.
type Options struct {
	// Palisade and Lab are the paths of the two programs.
	Palisade, Lab string
	// Dir, if set, holds the nodes' folders and logs, and is kept.
	Dir string
	// CacheDir, if set, keeps loaded clusters from one run to the next.
	CacheDir string
	// Address is what the parts on this machine bind. Zero picks a loopback address.
	Address netip.Addr
	// HostsPerProcess is zero for the number that suits the machine.
	HostsPerProcess int
	// KernelHosts is how many hosts use the kernel filter. With any, the process must be namespace.Isolated.
	KernelHosts int
	// RealHosts, unless zero, makes stubs of all hosts but so many, rounded up to whole racks.
	RealHosts int
	// LiveHosts, unless zero, leaves idle all hosts but so many, rounded up likewise.
	LiveHosts int
	// ControllerThreads is each controller's GOMAXPROCS, or zero for the number that suits the machine.
	ControllerThreads int
	// Replicas is how many controllers to add that do not vote.
	Replicas int
	// EventReaders is how many streams of events the driver follows meanwhile.
	EventReaders int
	// IgnoreHolds is that of client.Config.
	IgnoreHolds bool

	// Listener, if set, is where parts that someone else starts will call: one
	// keeper for each controller, and so many workers and readers.
	Listener         net.Listener
	Workers, Readers int

	// ProfileDir, if set, receives profiles of the controllers, a worker and the driver.
	ProfileDir string
	// ProfilePhases gives each phase profiles of its own, in a folder within ProfileDir.
	ProfilePhases bool
	// TimeSpent has the report follow the controllers' queues second by second.
	TimeSpent bool
	// ColdStart ends the run by cutting the power of everything and timing its return.
	ColdStart bool
	// Progress receives a line now and then.
	Progress io.Writer
}

// run is the state of one run of a workload.
type run struct {
	Options
	spec *workload.Spec
	// fail ends the run with an error.
	fail  context.CancelCauseFunc
	began time.Time

	parts
	board    *fault.Board
	access   access.Access
	operator *client.Client
	// clients act for the tenants, each over connections of its own.
	clients []*client.Client
	// replicas holds a client for each controller alone.
	replicas []*client.Client
	hosts    []fleet.Identity // by index
	kinds    []fleet.HostKind // by index
	// live counts the hosts that run, and stubs those of them that are stubs.
	live, stubs int
	pools       []record.Prefix

	cache  *cacheEntry // or nil
	rig    Rig
	joined time.Duration // how long the hosts took to get their first leases
	start  record.Time   // of the first phase

	valve   valve
	readLog fleet.Shelf[ReadOutcome]

	// mu guards all below, and the world from the first phase on.
	mu      sync.Mutex
	world   *workload.World
	names   names
	changes *workload.Generator
	prober  *workload.Prober
	// nextCall, unless it is nil, follows the last query.
	nextCall *fleet.Order
	log      changeLog
	reads    []record.Read
	faults   []injected
	// edited is the last change sent, for reads to aim at.
	edited *workload.Change
}

// Run runs a workload, and checks and reports on it. The error is for a run
// that could not be finished: a broken promise is in the report.
func Run(ctx context.Context, spec *workload.Spec, o Options) (report *Report, rec *record.Record, err error) {
	r := &run{Options: o, spec: spec, began: time.Now(), board: fault.NewBoard(), world: workload.NewWorld(spec)}
	if spec.Flood != nil && spec.Flood.Of == workload.Reads && o.Readers > 0 {
		return nil, nil, errors.New("flood.of: the driver must make a flood's reads itself, so leave out --readers")
	}
	r.chooseKinds()
	err = r.openCache()
	if r.cache != nil {
		defer r.cache.lock.Close()
	}
	if err != nil {
		return nil, nil, err
	}
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	if r.Dir == "" {
		if r.Dir, err = os.MkdirTemp(cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), "palisade-lab-"); err != nil { // /tmp is often in memory
			return nil, nil, err
		}
		defer func() {
			if errors.Is(err, context.Canceled) || err == nil && report.Check.Held() {
				err = errors.Join(err, os.RemoveAll(r.Dir))
			} else {
				r.say("the logs are kept in %s", r.Dir)
			}
		}()
	}
	report, rec, err = r.measure(ctx)
	if err != nil && ctx.Err() != nil && !errors.Is(err, context.Cause(ctx)) {
		err = context.Cause(ctx)
	}
	r.fail(nil)
	if err = errors.Join(err, r.dismiss()); err != nil {
		return nil, nil, err
	}
	r.say("checking %d changes and %d probes", len(rec.Changes), len(rec.Sends))
	err = r.step(ctx, "check", func(context.Context) error { report.judge(check.Run(rec)); return nil })
	report.Rig = r.rig
	return report, rec, err
}

func (r *run) measure(ctx context.Context) (*Report, *record.Record, error) {
	if err := r.gather(ctx); err != nil {
		return nil, nil, err
	}
	loadBegan, watch := time.Now(), fleet.WatchStalls(ctx)
	if err := r.prepare(ctx); err != nil {
		return nil, nil, err
	}
	report := &Report{
		Workload: r.spec.Name, Seed: r.spec.Seed, Hosts: r.spec.Fleet.Hosts, Stubs: r.stubs, VMs: r.spec.Tenants.VMs,
		Rig: r.rig, Filter: r.filterName(), LoadS: round(time.Since(loadBegan).Seconds()), JoinS: round(r.joined.Seconds()),
	}
	rec := &record.Record{Pools: r.pools, Changes: r.firstLoad(), Timing: record.Promised(r.live)}
	rec.Timing.RoundTrip = workload.Seconds((r.spec.Fleet.RTTMs + r.spec.Fleet.ZoneRTTMs) / 1000)
	for i, k := range r.keepers {
		if k.InMemory {
			rec.InMemory = append(rec.InMemory, controllerName(i))
		}
	}
	if err := r.checkpoint(ctx); err != nil {
		return nil, nil, err
	}
	firstTerm, err := r.term(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := r.step(ctx, "phases", func(ctx context.Context) error { return r.phases(ctx, report) }); err != nil {
		return nil, nil, err
	}
	r.mu.Lock()
	rec.Start, rec.End, rec.Reads = r.start, fleet.Now(), r.reads
	r.mu.Unlock()
	reads, err := r.takeReads(ctx)
	if err != nil {
		return nil, nil, err
	}
	rec.Glances = glancesOf(reads)
	report.setReads(reads)
	outcomes := r.log.outcomes.TakeAll()
	r.chargeDetours(outcomes)
	report.Flood = r.reportFlood(outcomes, reads)
	rec.Changes = appendChanges(slices.Concat(rec.Changes, r.log.moves, r.log.swaps), outcomes, r.log.edits.TakeAll())
	report.ListSwapsMs = swapTimes(r.log.swaps)

	r.say("reading the final state")
	leases, err := r.collect(ctx, rec)
	if err = errors.Join(err, r.reportSpread(ctx, outcomes, report)); err != nil {
		return nil, nil, err
	}
	// A cluster that cannot be read back fails the run, but what was measured still stands.
	readBack := func(ctx context.Context) error { return errors.Join(r.readFinal(ctx, rec), r.readDigests(ctx, rec)) }
	if err := r.step(ctx, "read-back", readBack); err != nil {
		report.Why = err.Error()
	}
	stalls, err := r.collectStalls(ctx, watch, firstTerm)
	if err != nil {
		return nil, nil, err
	}
	r.recordFaults(rec, leases)
	r.recordStalls(rec, stalls, leases)
	report.setStalls(stalls, rec)
	r.summarise(report, outcomes, leases, rec.Lapses)
	if r.ColdStart {
		err = r.coldStart(ctx, report)
	}
	return report, rec, err
}

// prepare ends with every VM of the load running.
func (r *run) prepare(ctx context.Context) error {
	type step struct {
		name string
		work func(context.Context) error
	}
	load, join := step{"load", r.load}, step{"join", r.startHosts}
	middle := []step{join, load}
	if r.loadsCold() {
		middle = []step{load, {"warm", r.warmStubs}, join}
	}
	if r.cache != nil && r.cached() == nil {
		middle = slices.Insert(middle, 1, step{"save", r.saveLoad})
	}
	for _, s := range slices.Concat([]step{{"start", r.startControllers}, {"enrol", r.enrolHosts}}, middle, []step{{"vms", r.awaitVMs}}) {
		if err := r.step(ctx, s.name, s.work); err != nil {
			return err
		}
	}
	return r.describeFleet(ctx)
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%6.1fs  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// until sleeps until a time that counts from the start of the first phase.
func (r *run) until(ctx context.Context, at time.Duration) bool {
	return sleep(ctx, r.start.Add(at).Sub(fleet.Now()))
}
