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
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/node"
)

// parts are the other processes of a run.
type parts struct {
	keepers, workers, readers []*fleet.Remote
	// kernel is how many of the workers, the first, have one host each.
	kernel int
	// dealt has each host's worker.
	dealt []int
	// spawned are those that this process started.
	spawned []*local.Process
	layout  layout
	// clocks has an entry for each worker, unless all share this machine's clock. readerClocks has one for each reader.
	clocks, readerClocks []*remoteClock
}

// gather waits for all parts to call, having started them unless someone else does.
func (r *run) gather(ctx context.Context) (err error) {
	listener, keepers, workers := r.Listener, r.spec.Fleet.Controllers+r.Replicas, r.Workers
	if listener != nil {
		r.say("waiting at %s for %d controllers, %d workers and %d readers", listener.Addr(), keepers, workers, r.Readers)
	} else {
		r.layout = r.layOut(r.live-r.KernelHosts, keepers)
		if listener, err = r.spawn(keepers); err != nil {
			return err
		}
		workers = r.layout.workers + r.KernelHosts + min(r.layout.witnesses, 1)
		go r.watchSpawned(ctx)
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var last []*fleet.Remote
	for range keepers + workers + r.Readers {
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
		case part.Reader:
			r.readers, r.readerClocks = append(r.readers, part), append(r.readerClocks, followClock(ctx, part))
		case part.Kernel:
			r.workers, r.kernel = slices.Insert(r.workers, 0, part), r.kernel+1
		case part.Witnesses:
			last = append(last, part)
		default:
			r.workers = append(r.workers, part)
		}
	}
	if r.workers = append(r.workers, last...); len(r.keepers) != keepers || len(r.workers) != workers {
		return fmt.Errorf("%d controllers and %d workers called, but the run needs %d and %d", len(r.keepers), len(r.workers), keepers, workers)
	}
	slices.SortFunc(r.keepers, func(a, b *fleet.Remote) int { return cmp.Compare(a.Controller, b.Controller) })
	if r.Listener != nil {
		// An order that is known beforehand lets machines be put where their hosts' zones are.
		slices.SortStableFunc(r.workers, func(a, b *fleet.Remote) int { return cmp.Compare(a.Address, b.Address) })
		r.workers = dealtInTurn(r.workers)
		for _, w := range r.workers {
			r.clocks = append(r.clocks, followClock(ctx, w))
		}
	}
	r.dealHosts()
	return nil
}

// dealtInTurn takes one worker from each address, and then another, so that a machine's workers are a whole round apart.
func dealtInTurn(sorted []*fleet.Remote) []*fleet.Remote {
	turn, seen := map[*fleet.Remote]int{}, map[string]int{}
	for _, w := range sorted {
		turn[w] = seen[w.Address]
		seen[w.Address]++
	}
	slices.SortStableFunc(sorted, func(a, b *fleet.Remote) int { return cmp.Compare(turn[a], turn[b]) })
	return sorted
}

// hostsPerAddress is how many hosts fit the ports that Linux gives out at one address. A larger fleet has an address for each worker.
const hostsPerAddress = 12_000

// spawn starts all parts on this machine, and returns where they will call.
func (r *run) spawn(keepers int) (net.Listener, error) {
	ownBlock := !r.Address.IsValid()
	if l := r.cached(); l != nil {
		r.Address = l.Address
	} else if ownBlock {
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
	describe := func(name string, args ...string) *local.Process {
		dir := filepath.Join(r.Dir, name)
		p := &local.Process{Name: name, Dir: dir, Binary: r.Lab, Args: append(args, "--driver", socket, "--dir", dir)}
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
		p := describe(fmt.Sprint("controller-", i+1), "controller", "--address", address.String(), "--palisade", r.Palisade)
		err = start(r.layout.controllers.confine(p))
	}
	if r.layout.witnesses > 0 && err == nil {
		p := describe("witnesses", "hosts", "--address", r.Address.String(), "--witnesses")
		err = start(share{r.layout.controllers.cores, 1}.confine(p))
	}
	address := r.Address
	for i := 0; i < r.layout.workers && err == nil; i++ {
		if ownBlock && r.spec.Fleet.Hosts > hostsPerAddress {
			address = address.Next()
		}
		p := describe(fmt.Sprint("worker-", i+1), "hosts", "--address", address.String())
		err = start(r.layout.worker(i).confine(p))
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
	for _, part := range slices.Concat(p.workers, p.keepers, p.readers) {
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
