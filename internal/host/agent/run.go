// Package agent keeps one host's filter and VMs in step with the controllers. It gives package core its sockets, a clock, a disk and a VM driver.
package agent

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// Config sets up an agent. ControllersFile, Peers, Certificate, Names, Gateway, Flows, Tally, Resolvers, Addresses, Now, HostStops, OnLease, OnPulled and OnStatus are optional.
type Config struct {
	Host id.Host
	Kind vm.Kind
	Dir  string
	// Controllers are tried after those that the cluster names. ControllersFile keeps those, and must not be lost with Dir.
	Controllers     []string
	ControllersFile string
	// Peers are the hosts that were witnesses at enrolment. They are asked, after later ones, if no controller answers.
	Peers       []netip.AddrPort
	TLS         *tls.Config
	Certificate core.Certificate
	Filter      filter.Filter
	// OpenDriver may take long. So may the function that it returns, which closes the driver.
	OpenDriver func() (driver.Driver, func(), error)
	// Tunnel is where other hosts reach the filter.
	Tunnel netip.AddrPort
	// Socket must have the same address at every start. If it is bound to no IP address, the tunnel's is given out.
	Socket Socket
	Log    *slog.Logger

	Names   NameServer
	Gateway Gateway
	Flows   FlowServer
	Tally   Tally
	// Resolvers are those to which Names forwards.
	Resolvers []policy.Addr
	// Addresses lists, in order, all those at which the host may answer other machines.
	Addresses func() ([]policy.Addr, error)
	// ReachableFile goes with Addresses, and keeps those at which it may take calls in the boot that Boot names.
	ReachableFile, Boot string
	// EnrolledAt, if it is known, takes calls in every boot.
	EnrolledAt netip.Addr

	// Dial must make connections that fail soon once their path is dead.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Now is the filter's clock.
	Now     func() time.Time
	OnLease func(vouched bool)
	// OnPulled sees each answer to a pull before it is decoded, and may alter it. The bench's stub hosts empty its snapshots.
	OnPulled func(*wire.Pulled)
	// HostStops is asked once Run's context has ended. It tells the host's shutdown from the end of the agent alone.
	HostStops func() bool
	// OnStatus is told of each change of the status, but for its Head. It must not block.
	OnStatus func(core.Status)
}

// daemon is a Core's Env in the real world.
type daemon struct {
	Config
	// alive is the core's life. transfers is that of pulls and calls, which Env's methods start.
	alive, transfers *stage
	reconciler       *reconciler
	// openDriver opens it once, and waits for that.
	openDriver  func() (driver.Driver, error)
	closeDriver func()
	client      *http.Client
	callFetches sync.Map   // of *callFetch, by replica
	named       chan known // it holds only the newest
	disk        disk
	backlog     backlog
	drained     atomic.Bool

	// mu guards the core and all below. Whichever goroutine has an event runs the core.
	mu     sync.Mutex
	core   *core.Core
	gate   *leaseGate
	known  known
	status core.Status
	timer  *time.Timer
	due    time.Time
	// abandon ends the latest request for keys.
	abandon context.CancelFunc
}

// stage is goroutines that end together.
type stage struct {
	sync.WaitGroup
	ctx  context.Context
	stop context.CancelFunc
}

func newStage(ctx context.Context) *stage {
	s := new(stage)
	s.ctx, s.stop = context.WithCancel(ctx)
	return s
}

// Run is the agent. It returns when ctx ends, and leaves the filter and the VMs running. Only if the host stops too does it give the lease back.
// Renewals begin first and end last, so that no slow work adds to the gap of a restart.
func Run(ctx context.Context, cfg Config) error {
	d := newDaemon(context.WithoutCancel(ctx), cfg)
	defer d.end(d.alive)
	defer d.end(d.transfers)
	defer func() { d.closeDriver() }()
	if err := d.start(); err != nil {
		return err
	}
	d.alive.Go(d.resolve)
	d.alive.Go(func() { d.Socket.Serve(d.alive.ctx, d.receive) })
	d.alive.Go(d.catchUp)
	d.alive.Go(d.watchAddresses)
	d.keepTally()
	d.transfers.Go(d.keepSaved)
	d.serveNames()
	d.serveGateway()
	d.serveFlows()
	err := d.runVMs(ctx)
	if ctx.Err() != nil && d.HostStops != nil && d.HostStops() {
		d.giveBack()
	}
	return err
}

func (d *daemon) runVMs(ctx context.Context) error {
	ctx, stop := d.untilSettled(ctx)
	defer stop()
	if d.Kind == vm.Guests {
		d.reconciler.awaitStore(func() { _, _ = d.openDriver() }) // The next call repeats the outcome.
	}
	opened, err := d.openDriver()
	if err == nil {
		d.signFor(opened)
		d.reconciler.use(opened)
		d.reconciler.run(ctx)
	}
	return err
}

// end takes the lock, so that no event adds to the stage afterwards.
func (d *daemon) end(s *stage) {
	d.mu.Lock()
	s.stop()
	d.mu.Unlock()
	s.Wait()
	d.client.CloseIdleConnections()
}

func newDaemon(ctx context.Context, cfg Config) *daemon {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	if cfg.Now == nil {
		cfg.Now = boottime.Now
	}
	d := &daemon{Config: cfg, alive: newStage(ctx), transfers: newStage(ctx), named: make(chan known, 1), client: newClient(cfg), closeDriver: func() {}}
	d.openDriver = sync.OnceValues(func() (driver.Driver, error) {
		opened, closeDriver, err := cfg.OpenDriver()
		if err == nil {
			d.closeDriver = closeDriver
		}
		return opened, err
	})
	d.backlog.waiting, d.disk.due = make(chan struct{}, 1), make(chan struct{}, 1)
	d.reconciler = newReconciler(nil, d.report, d.Log)
	return d
}

func (d *daemon) start() (err error) {
	if len(d.Controllers) == 0 {
		return errors.New("the agent has no controller's address")
	}
	addr := d.Socket.Addr()
	if addr.Addr().IsUnspecified() {
		addr = netip.AddrPortFrom(d.Tunnel.Addr(), addr.Port())
	}
	saved := d.load()
	d.named <- d.known
	if d.gate, err = newLeaseGate(d.Filter, d.openDriver); err != nil {
		return err
	}
	d.reconciler.booting = d.gate.shut
	var addresses []policy.Addr
	if d.Addresses != nil {
		if addresses, err = d.Addresses(); err != nil {
			return fmt.Errorf("listing the host's addresses: %w", err)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.core, err = core.New(d.Now(), core.Config{
		Host: d.Host, Kind: d.Kind, Saved: saved, Tunnel: policy.EndpointFrom(d.Tunnel), Addr: policy.EndpointFrom(addr),
		Resolvers: d.Resolvers, Wall: time.Now, Filter: d.gate, Env: d, Log: d.Log, OnLease: d.OnLease, Names: d.Names, Certificate: d.Certificate,
		Rand: unpredictable(), LargeEdit: d.largeEdit(),
	})
	if err == nil {
		d.core.SetAddresses(d.Now(), addresses)
		d.timer = time.AfterFunc(0, d.wake)
	}
	return err
}

// wake is the timer's. A renewal waits for nothing.
func (d *daemon) wake() {
	d.mu.Lock()
	if d.core.Status().Session == 0 {
		d.mu.Unlock()
		yieldToReads()
		d.mu.Lock()
	}
	d.doLocked(func(time.Time) { d.due = time.Time{} })
}

// do gives the core an event, then has it do whatever is due.
func (d *daemon) do(event func(now time.Time)) {
	d.mu.Lock()
	d.doLocked(event)
}

func (d *daemon) doLocked(event func(now time.Time)) {
	defer d.mu.Unlock()
	now := d.Now()
	if d.alive.ctx.Err() != nil {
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
		d.status.Head = s.Head
		if s != d.status {
			d.status = s
			d.OnStatus(s)
		}
	}
}

func (d *daemon) Send(to policy.Endpoint, b []byte) { d.Socket.Send(to.IP(), b) }

func (d *daemon) Assign(m *vm.Amendment) { d.reconciler.assign(m) }

// report opens the gate first, since "running" must mean that packets pass.
func (d *daemon) report(r reconcile.Report) {
	d.do(func(now time.Time) {
		if err := d.gate.open(); err != nil {
			d.Log.Error("cannot extend the lease in the filter", "err", err)
		}
		d.core.Report(now, r)
	})
}

// unpredictable returns a source whose public values, such as salts, say nothing of the pulls' ids, which go into the keys of loans.
func unpredictable() *rand.Rand {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // it never fails
	return rand.New(rand.NewChaCha8(seed))
}
