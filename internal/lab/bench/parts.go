package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
	"github.com/palisade-cloud/palisade/internal/node"
)

// parts are the other processes of a run.
type parts struct {
	keepers, workers []*fleet.Remote
	// kernel is how many of the workers, the first, have one host each.
	kernel int
	// spawned are those that this process started.
	spawned []*local.Process
	// clocks has an entry for each worker, unless all share this machine's clock.
	clocks []*remoteClock
}

// workerOf keeps a rack on one worker, if there are racks enough: its hosts are nearer to each other than to any others.
func (r *run) workerOf(h workload.HostIx) int {
	place, packed := int(h), len(r.workers)-r.kernel
	if place < r.kernel {
		return place
	}
	if r.spec.Fleet.Racks >= packed && !strings.Contains(os.Getenv("PALISADE_TRIAL"), "spread") {
		place = r.spec.Rack(h)
	}
	return r.kernel + place%packed
}

// gather waits for all parts to call, having started them unless someone else does.
func (r *run) gather(ctx context.Context) (err error) {
	listener, keepers, workers := r.Listener, r.spec.Fleet.Controllers+r.Replicas, r.Workers
	if listener != nil {
		r.say("waiting at %s for %d controllers and %d workers", listener.Addr(), keepers, workers)
	} else {
		packed := r.spec.Fleet.Hosts - r.KernelHosts
		workers = defaultWorkers(packed)
		if r.HostsPerProcess > 0 {
			workers = (packed + r.HostsPerProcess - 1) / r.HostsPerProcess
		}
		if listener, err = r.spawn(keepers, workers); err != nil {
			return err
		}
		workers += r.KernelHosts
		go r.watchSpawned(ctx)
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for range keepers + workers {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		part, err := fleet.Greet(ctx, conn)
		if err != nil {
			return err
		}
		switch {
		case part.Controller != "":
			r.keepers = append(r.keepers, part)
		case part.Kernel:
			r.workers, r.kernel = slices.Insert(r.workers, 0, part), r.kernel+1
		default:
			r.workers = append(r.workers, part)
		}
	}
	if len(r.keepers) != keepers {
		return fmt.Errorf("%d controllers and %d workers called, but the run needs %d and %d", len(r.keepers), len(r.workers), keepers, workers)
	}
	slices.SortFunc(r.keepers, func(a, b *fleet.Remote) int { return cmp.Compare(a.Controller, b.Controller) })
	if r.Listener != nil {
		for _, w := range r.workers {
			r.clocks = append(r.clocks, followClock(ctx, w))
		}
	}
	return nil
}

// defaultWorkers does not split a small fleet further than helps.
func defaultWorkers(hosts int) int { return min(max(2, runtime.NumCPU()/2), (hosts+9)/10) }

// coreShare is the GOMAXPROCS of one of several processes that share a part of the machine.
// If each took every core for its own, their idle threads would spin against each other's busy ones.
func coreShare(part float64, processes int) int {
	return max(2, int(part*float64(runtime.NumCPU()))/max(processes, 1))
}

// confine keeps a process and its children to some cores, unless their number is zero.
func confine(p *local.Process, first, cores int) *local.Process {
	if cores > 0 {
		p.Binary, p.Args = "taskset", append([]string{"--cpu-list", fmt.Sprint(first, "-", first+cores-1), p.Binary}, p.Args...)
	}
	return p
}

// spawn starts all parts on this machine, and returns where they will call.
func (r *run) spawn(keepers, workers int) (net.Listener, error) {
	if !r.Address.IsValid() {
		// An address of its own keeps other programs from the ports of a node that is down.
		r.Address = local.LoopbackBlock().Next()
	}
	if err := os.MkdirAll(r.Dir, 0o700); err != nil {
		return nil, err
	}
	socket := filepath.Join(r.Dir, "driver")
	listener, err := net.Listen("unix", socket)
	if err != nil {
		return nil, err
	}
	describe := func(name string, procs int, args ...string) *local.Process {
		dir := filepath.Join(r.Dir, name)
		p := &local.Process{Name: name, Dir: dir, Binary: r.Lab, Args: append(args, "--driver", socket, "--dir", dir)}
		if procs > 0 {
			p.Env = []string{fmt.Sprint("GOMAXPROCS=", procs)}
		}
		r.spawned = append(r.spawned, p)
		return p
	}
	start := func(p *local.Process) error {
		if err := os.Mkdir(p.Dir, 0o700); err != nil {
			return err
		}
		return p.Start()
	}
	err = r.spawnKernelHosts(describe, start)
	for i := 0; i < keepers && err == nil; i++ {
		address := netip.AddrPortFrom(r.Address, uint16(node.APIPort+10*i))
		p := describe(fmt.Sprint("controller-", i+1), coreShare(0.6, keepers), "controller", "--address", address.String(), "--palisade", r.Palisade)
		err = start(confine(p, r.spec.Fleet.HostCores, r.spec.Fleet.ControllerCores))
	}
	for i := 0; i < workers && err == nil; i++ {
		p := describe(fmt.Sprint("worker-", i+1), coreShare(1, workers), "hosts", "--address", r.Address.String())
		err = start(confine(p, 0, r.spec.Fleet.HostCores))
	}
	if err != nil {
		listener.Close()
	}
	return listener, err
}

func (r *run) watchSpawned(ctx context.Context) {
	for sleep(ctx, 250*time.Millisecond) {
		for _, p := range r.spawned {
			if err := p.Err(); err != nil {
				r.fail(err)
			}
		}
	}
}

// dismiss hangs up on the parts, which ends them.
func (p *parts) dismiss() error {
	for _, part := range slices.Concat(p.workers, p.keepers) {
		part.Close()
	}
	errs := make([]error, len(p.spawned))
	var wg sync.WaitGroup
	for i, process := range p.spawned {
		wg.Go(func() { errs[i] = process.Stop() })
	}
	wg.Wait()
	return errors.Join(errs...)
}

// callAll makes one call to each of some parts at once.
func callAll[Result any](ctx context.Context, parts []*fleet.Remote, method string, args func(i int) any) ([]Result, error) {
	results := make([]Result, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	for i, part := range parts {
		group.Go(func() (err error) {
			results[i], err = fleet.Call[Result](ctx, part, method, args(i))
			return err
		})
	}
	return results, group.Wait()
}

// tell makes the same call, which has no result, to each of some parts.
func tell(ctx context.Context, parts []*fleet.Remote, method string, args any) error {
	_, err := callAll[fleet.None](ctx, parts, method, func(int) any { return args })
	return err
}

func statuses(ctx context.Context, parts []*fleet.Remote) ([]fleet.Status, error) {
	return callAll[fleet.Status](ctx, parts, "Status", func(int) any { return fleet.None{} })
}

// forEach calls do for 0 to n-1, so many at a time, until one fails.
func forEach(ctx context.Context, n, atOnce int, do func(ctx context.Context, i int) error) error {
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := 0; i < n && inner.Err() == nil; i++ {
		group.Go(func() error { return do(inner, i) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
