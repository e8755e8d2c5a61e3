package fleet

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/agent"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// An agentLife is one run of a packed host's agent. It stands between the agent
// and all that the agent can touch, and so does what signals would do to a
// process: a frozen agent stops at its next call, and after a kill none of its
// calls has any effect, so it cannot shut down in good order.
type agentLife struct {
	host *packedHost
	*boot
	filter  leasedFilter
	witness *fault.Socket

	ctx    context.Context
	cancel context.CancelFunc
	// ask is the signal that the agent may handle. Its calls still have their effect afterwards.
	ask  context.CancelFunc
	done chan struct{}
	err  error // set before done is closed

	// vouched says that the next Extend comes from the witnesses.
	vouched atomic.Bool
}

func startAgent(h *packedHost, b *boot, witness *fault.Socket) *agentLife {
	a := &agentLife{host: h, boot: b, witness: witness, done: make(chan struct{})}
	a.ctx, a.cancel = context.WithCancel(h.worker.ctx)
	var running context.Context
	running, a.ask = context.WithCancel(a.ctx)
	go func() {
		defer close(a.done)
		var release func()
		a.filter, release, a.err = b.path.open()
		if a.err != nil {
			return
		}
		defer release()
		var driven filter.Filter = a
		if ahead, ok := a.filter.(filter.Preparer); ok {
			driven = preparingLife{a, ahead}
		}
		config := agent.Config{
			Host: h.ID, Dir: h.dir, Controllers: h.enrolled.Controllers, TLS: h.enrolled.TLS(),
			Filter: driven, Tunnel: h.Tunnel, Socket: controlSocket{agent.NewUDP(witness.UDPConn), h.Witness, a},
			OpenDriver: func() (driver.Driver, func(), error) { return a, func() {}, nil },
			Dial:       a.dial, Now: a.now, OnLease: a.vouched.Store,
			HostStops: func() bool { return a.ctx.Err() == nil }, // or else it is being killed
			Log:       h.worker.log.With("name", fmt.Sprint("host-", h.number)),
		}
		if h.isStub() {
			config.OnPulled = emptySnapshots
		}
		a.err = agent.Run(running, config)
	}()
	return a
}

// shutDown ends the agent as its host's shutdown would.
func (a *agentLife) shutDown() {
	a.ask()
	<-a.done
}

func (a *agentLife) kill() {
	a.cancel()
	a.witness.Close()
	<-a.done
}

func (a *agentLife) ended() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// step returns nil once the agent may take its next step.
func (a *agentLife) step() error {
	return a.host.worker.board.Await(a.ctx, func(c *fault.Conditions) bool { return !c.Hosts[a.host.number].Frozen })
}

func (a *agentLife) now() time.Time {
	_ = a.step() // a dead agent may read the clock
	return a.host.clock.Now()
}

func (a *agentLife) dial(ctx context.Context, addr string) (net.Conn, error) {
	w := a.host.worker
	controller := slices.Index(w.controllers, addr)
	if controller < 0 {
		return nil, fmt.Errorf("%s is not one of the run's controllers", addr)
	}
	return w.board.Dial(ctx, fault.HostToController(a.host.number, controller), addr)
}

// State implements filter.Filter.
func (a *agentLife) State() (filter.State, error) {
	if err := a.step(); err != nil {
		return filter.State{}, err
	}
	return a.filter.State()
}

// Apply implements filter.Filter.
func (a *agentLife) Apply(u *policy.Update) error {
	time.Sleep(a.host.worker.board.Now().Hosts[a.host.number].Delay)
	if err := a.step(); err != nil {
		return err
	}
	a.host.worker.updates.Add(1)
	if u.Reset && a.host.isStub() {
		a.host.worker.stubResets.Add(1)
	}
	if err := a.filter.Apply(u); err != nil {
		return err
	}
	a.host.trace.observe(a.host.number, u, &a.journal.arrivals)
	a.host.shed.Observe(u, func(t id.Tenant, ends bool) {
		a.journal.sheddings.Put(record.Shedding{Host: a.host.number, Tenant: record.Tenant(t), At: Now(), Ends: ends})
	})
	return nil
}

// Remember implements filter.Filter.
func (a *agentLife) Remember(memo []byte) error {
	if err := a.step(); err != nil {
		return err
	}
	return a.filter.Remember(memo)
}

// Extend implements filter.Filter.
func (a *agentLife) Extend(until time.Time) error {
	if err := a.step(); err != nil {
		return err
	}
	lease := Lease{Host: a.host.number, FromReplica: !a.vouched.Load()}
	err := a.filter.Extend(a.path.deadline(until))
	lease.At = Now() // Until the call returns, the kernel may not have it.
	left := a.filter.LeaseLeft()
	lease.Until = Now().Add(a.host.clock.Real(left))
	if left > 0 {
		lease.Asked = Now().Add(a.host.clock.Real(until.Sub(a.host.clock.Now()) - timing.Lease))
		a.journal.leases.Put(lease)
	}
	return err
}

// EndLease implements filter.Filter.
func (a *agentLife) EndLease() error {
	if err := a.step(); err != nil {
		return err
	}
	err := a.filter.EndLease()
	if err == nil {
		a.journal.leases.Put(Lease{Host: a.host.number, At: Now(), Until: Now()})
	}
	return err
}

// Start implements driver.Driver.
func (a *agentLife) Start(ctx context.Context, spec vm.Spec) error {
	if err := a.step(); err != nil {
		return err
	}
	return a.boot.Start(ctx, spec)
}

// Stop implements driver.Driver.
func (a *agentLife) Stop(ctx context.Context, v id.VM) error {
	if err := a.step(); err != nil {
		return err
	}
	return a.boot.Stop(ctx, v)
}

// Destroy implements driver.Driver.
func (a *agentLife) Destroy(ctx context.Context, v id.VM) error {
	if err := a.step(); err != nil {
		return err
	}
	return a.boot.Destroy(ctx, v)
}

// controlSocket is under the board's conditions. It belongs to the agent, not to the kernel, so it freezes with it.
type controlSocket struct {
	*agent.UDP
	addr  netip.AddrPort
	agent *agentLife
}

func (s controlSocket) Send(to netip.AddrPort, datagram []byte) {
	if s.agent.step() != nil {
		return
	}
	if p := s.agent.host.worker.board.Outbound(s.agent.host.number, to); p.Direct() {
		s.emit(to, datagram)
	} else {
		p.Carry(datagram, func(b []byte) { s.emit(to, b) })
	}
}

func (s controlSocket) emit(to netip.AddrPort, datagram []byte) {
	if h := s.agent.host; !h.isStub() || !h.rack.carry(s.addr, to, datagram) {
		s.UDP.Send(to, datagram)
	}
}

func (s controlSocket) Serve(ctx context.Context, handle func(netip.AddrPort, []byte)) {
	h := s.agent.host
	arrive := func(from netip.AddrPort, datagram []byte) {
		if s.agent.step() != nil {
			return
		}
		if p := h.worker.board.Inbound(h.number, from); p.Direct() {
			handle(from, datagram)
		} else {
			p.Carry(datagram, func(b []byte) { handle(from, b) })
		}
	}
	if h.isStub() {
		defer h.rack.plug(s.addr, &switchPort{h.number, arrive})()
	}
	s.UDP.Serve(ctx, arrive)
}
