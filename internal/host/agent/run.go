package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// Config sets up an agent. Dial, Now, OnLease and OnStatus are optional.
type Config struct {
	Host id.Host
	Dir  string
	// Controllers are tried along with those that the cluster names, or if Pinned in their place.
	Controllers []string
	Pinned      bool
	TLS         *tls.Config
	Filter      filter.Filter
	Driver      driver.Driver
	// Tunnel is where other hosts reach the filter.
	Tunnel netip.AddrPort
	// Socket must have the same address at every start. If it is bound to no IP address, the tunnel's is given out.
	Socket Socket
	Log    *slog.Logger

	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Now is the filter's clock.
	Now     func() time.Time
	OnLease func(vouched bool)
	// OnStatus is told of each change of the status, but for its Head. It must not block.
	OnStatus func(Status)
}

// daemon is a Core's Env in the real world.
type daemon struct {
	Config
	ctx        context.Context // Env's methods start goroutines that end with the agent
	tasks      sync.WaitGroup
	reconciler *reconciler
	client     *http.Client
	named      chan []string // the controllers that the cluster names; it holds only the newest
	backlog    backlog

	// mu guards the core and all below. Whichever goroutine has an event runs the core.
	mu     sync.Mutex
	core   *Core
	gate   *leaseGate
	status Status
	timer  *time.Timer
	due    time.Time
	pulls  [2]context.CancelFunc // by lane
}

// Run is the agent. It returns when ctx ends, and leaves the filter and the VMs running.
func Run(ctx context.Context, cfg Config) error {
	d := newDaemon(ctx, cfg)
	if err := d.start(); err != nil {
		return err
	}
	defer d.timer.Stop()
	defer d.client.CloseIdleConnections()
	d.tasks.Go(func() { d.reconciler.run(ctx) })
	d.tasks.Go(d.resolve)
	d.tasks.Go(func() { d.Socket.Serve(ctx, d.receive) })
	d.tasks.Go(d.catchUp)
	<-ctx.Done()
	d.do(nil) // no event is running after this, and none will
	d.tasks.Wait()
	return nil
}

func newDaemon(ctx context.Context, cfg Config) *daemon {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	if cfg.Now == nil {
		cfg.Now = boottime.Now
	}
	if cfg.Dial == nil {
		cfg.Dial = dial
	}
	d := &daemon{Config: cfg, ctx: ctx, named: make(chan []string, 1), client: newClient(cfg)}
	d.backlog.waiting = make(chan struct{}, 1)
	d.reconciler = newReconciler(d.Driver, d.report, d.Log)
	d.reconciler.adopter, _ = d.Filter.(filter.Adopter)
	return d
}

func (d *daemon) start() error {
	if len(d.Controllers) == 0 {
		return errors.New("the agent has no controller's address")
	}
	addr := d.Socket.Addr()
	if addr.Addr().IsUnspecified() {
		addr = netip.AddrPortFrom(d.Tunnel.Addr(), addr.Port())
	}
	saved, err := load(d.Dir)
	if err != nil {
		d.Log.Warn("starting without the saved state", "err", err)
	}
	d.named <- saved.Controllers
	if d.gate, err = newLeaseGate(d.Filter, d.Driver); err != nil {
		return err
	}
	d.reconciler.booting = d.gate.shut
	d.mu.Lock()
	defer d.mu.Unlock()
	d.core, err = NewCore(d.Now(), CoreConfig{
		Host: d.Host, Saved: saved, Tunnel: policy.EndpointFrom(d.Tunnel), Addr: policy.EndpointFrom(addr),
		Filter: d.gate, Env: d, Log: d.Log, OnLease: d.OnLease,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), // salts need only be fresh, not secret
	})
	if err == nil {
		d.timer = time.AfterFunc(0, func() { d.do(func(time.Time) { d.due = time.Time{} }) })
	}
	return err
}

// do gives the core an event, then has it do whatever is due.
func (d *daemon) do(event func(now time.Time)) {
	d.mu.Lock()
	d.doLocked(event)
}

func (d *daemon) doLocked(event func(now time.Time)) {
	defer d.mu.Unlock()
	now := d.Now()
	if d.ctx.Err() != nil {
		return
	}
	event(now)
	due := d.core.Due()
	if !due.After(now) {
		now = d.Now()
		d.core.Tick(now)
		due = d.core.Due()
	}
	if due.Before(now) {
		due = now
	}
	if d.due.IsZero() || due.Before(d.due) {
		d.due = due
		d.timer.Reset(due.Sub(now))
	}
	if s := d.core.Status(); d.OnStatus != nil {
		if d.status.Head = s.Head; s != d.status {
			d.status = s
			d.OnStatus(s)
		}
	}
}

func (d *daemon) Send(to policy.Endpoint, b []byte) { d.Socket.Send(to.IP(), b) }

func (d *daemon) Assign(a vm.Assignment) { d.reconciler.assign(a) }

// report opens the gate first, since "running" must mean that packets pass.
func (d *daemon) report(list []vm.Status, kept int) {
	d.do(func(now time.Time) {
		if err := d.gate.open(); err != nil {
			d.Log.Error("cannot extend the lease in the filter", "err", err)
		}
		d.core.Report(now, list, kept)
	})
}

func (d *daemon) Save(s Saved) error {
	select {
	case <-d.named:
	default:
	}
	d.named <- s.Controllers
	return save(d.Dir, s)
}
