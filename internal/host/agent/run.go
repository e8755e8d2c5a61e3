package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/core/witness"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// Link is a connection to a controller, in whole messages. Send may be called from several goroutines.
type Link interface {
	Send(*wire.Up) error
	Receive() (*wire.Down, error)
	Close() error
}

// Config sets up an agent. Dial, Now, WrapLink and OnStatus are optional.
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
	// Witness must have the same address at every start. If it is bound to no
	// IP address, the tunnel's is given out. Run leaves it open, with a past read deadline.
	Witness net.PacketConn
	Log     *slog.Logger

	// Dial must give a syscall.Conn.
	Dial     func(ctx context.Context, addr string) (net.Conn, error)
	Now      func() time.Time
	WrapLink func(Link) Link
	// OnStatus is told of each change of Status.Session or Status.Served. It must not block.
	OnStatus func(Status)
}

// daemon is a Core's Env in the real world.
type daemon struct {
	Config
	ctx    context.Context // Env's methods start goroutines that end with the agent
	tasks  sync.WaitGroup
	keeper *keeper

	// mu guards the core and all below. Whichever goroutine has an event runs the core.
	mu      sync.Mutex
	core    *Core
	gate    *leaseGate
	status  Status
	timer   *time.Timer
	due     time.Time
	link    Link
	backlog *backlog // of the latest connection
	hangup  context.CancelFunc
}

// Run is the agent. It returns when ctx ends, and leaves the filter and the VMs running.
func Run(ctx context.Context, cfg Config) error {
	d := newDaemon(ctx, cfg)
	if err := d.start(); err != nil {
		return err
	}
	return d.run()
}

func newDaemon(ctx context.Context, cfg Config) *daemon {
	d := &daemon{Config: cfg.withDefaults(), ctx: ctx, hangup: func() {}, timer: time.NewTimer(0)}
	d.keeper = newKeeper(d.Driver, d.Dir, d.report, d.Log)
	return d
}

func (d *daemon) run() error {
	defer d.timer.Stop()
	d.tasks.Go(func() { d.keeper.run(d.ctx) })
	d.tasks.Go(d.hearWitnesses)
	for {
		select {
		case <-d.timer.C:
			d.do(func(time.Time) { d.due = time.Time{} })
		case <-d.ctx.Done():
			err := d.Witness.SetReadDeadline(time.Unix(1, 0))
			d.tasks.Wait()
			if errors.Is(err, net.ErrClosed) {
				return nil
			}
			return err
		}
	}
}

func (cfg Config) withDefaults() Config {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	if cfg.Now == nil {
		cfg.Now = boottime.Now
	}
	if cfg.Dial == nil {
		cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	return cfg
}

func (d *daemon) start() error {
	if len(d.Controllers) == 0 {
		return errors.New("the agent has no controller's address")
	}
	bound, err := netip.ParseAddrPort(d.Witness.LocalAddr().String())
	if err != nil {
		return fmt.Errorf("the witness socket's address: %w", err)
	}
	if bound.Addr().IsUnspecified() {
		bound = netip.AddrPortFrom(d.Tunnel.Addr(), bound.Port())
	}
	if err := d.Witness.SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	if udp, ok := d.Witness.(interface{ SetReadBuffer(int) error }); ok {
		// Room for a request from each of thousands of hosts. The kernel may give less, and hosts then ask again.
		_ = udp.SetReadBuffer(4 << 20)
	}
	saved, err := load(d.Dir)
	if err != nil {
		d.Log.Warn("starting without the saved state", "err", err)
	}
	if d.gate, err = newLeaseGate(d.Filter, d.Driver); err != nil {
		return err
	}
	d.keeper.booting = d.gate.shut
	d.core, err = NewCore(d.Now(), CoreConfig{
		Host: d.Host, Controllers: d.Controllers, Pinned: d.Pinned, Saved: saved,
		Tunnel: policy.EndpointFrom(d.Tunnel), Witness: policy.EndpointFrom(bound),
		Filter: d.gate, Env: d, Log: d.Log, Prepare: d.preparer(),
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), // nonces need only be fresh: a key authenticates them
	})
	return err
}

func (d *daemon) preparer() func(LinkID, id.Tenant, []byte) {
	slow, ok := d.Filter.(filter.Preparer)
	if !ok {
		return nil
	}
	return func(l LinkID, tenant id.Tenant, snapshot []byte) {
		d.tasks.Go(func() {
			// A bad snapshot is reported when it is loaded for good.
			if table, err := policy.LoadTable(snapshot, 0); err == nil {
				slow.Prepare(tenant, table)
			}
			d.do(func(time.Time) { d.core.Prepared(l, tenant) })
		})
	}
}

// do gives the core an event, then has it do whatever is due.
func (d *daemon) do(event func(now time.Time)) {
	d.mu.Lock()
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
	if d.due.IsZero() || due.Before(d.due) {
		d.due = due
		d.timer.Reset(due.Sub(now))
	}
	if s := d.core.Status(); d.OnStatus != nil && (s.Session != d.status.Session || s.Served != d.status.Served) {
		d.status = s
		d.OnStatus(s)
	}
}

func (d *daemon) hearWitnesses() {
	b := make([]byte, witness.MessageSize+1)
	for d.ctx.Err() == nil {
		n, from, err := d.Witness.ReadFrom(b)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if udp, ok := from.(*net.UDPAddr); ok && err == nil {
			d.do(func(now time.Time) { d.core.Datagram(now, policy.EndpointFrom(udp.AddrPort()), b[:n]) })
		}
	}
}

// SendDatagram ignores errors, as it must a loss on the way.
func (d *daemon) SendDatagram(to policy.Endpoint, b []byte) {
	_, _ = d.Witness.WriteTo(b, net.UDPAddrFromAddrPort(to.IP()))
}

func (d *daemon) Assign(specs []vm.Spec) { d.keeper.assign(d.core.epoch, specs) }

// report opens the gate first, since "running" must mean that packets pass.
func (d *daemon) report(list []vm.Status) {
	d.do(func(time.Time) {
		if err := d.gate.open(); err != nil {
			d.Log.Error("cannot extend the lease in the filter", "err", err)
		}
		d.core.Report(list)
	})
}

func (d *daemon) Save(s Saved) error { return save(d.Dir, s) }
