// Package kernel has Linux enforce a host's policy, with an eBPF program that it assembles.
//
// The policy, the lease and the records of flows are in pinned maps, and the ports are in a pinned network
// namespace, so all of it outlives the agent. docs/design/kernel-filter.md follows a packet through it.
package kernel

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/announce"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/masquerade"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// Config sets up a Filter.
type Config struct {
	Host id.Host
	// Dir is the host's folder, which outlasts a reboot.
	Dir string
	// Tunnel is an IPv4 address of this host, and the UDP port for VXLAN.
	Tunnel netip.AddrPort
	// NAT is how the host masquerades. Its address is the tunnel's if it is zero, and the tunnel's port always stays the host's.
	NAT nat.Config
	// NATIsNamed says that the operator gave that address. The host need not have it then, since the network may route it here.
	NATIsNamed bool
	Log        *slog.Logger // optional
}

// Filter drives the kernel's filter of one network namespace.
type Filter struct {
	cfg     Config
	lock    net.PacketConn
	net     *device.Switch
	stop    context.CancelFunc
	repairs sync.WaitGroup

	// mu guards instance. Only State and Close replace it, so the methods of filter.Filter read it freely.
	mu       sync.RWMutex
	instance *instance
	// wiring guards the devices, the uplinks and the rooms, and is taken after mu.
	wiring sync.Mutex
	// vmTurn is taken before mu by work for one VM, so that a repair or the agent's end waits for one such at most.
	vmTurn sync.Mutex

	uplinks    masquerade.Uplinks
	gateRoutes *device.Routes

	// portsAwaitPolicy says that the last look left a port whose VM the policy has yet to name.
	portsAwaitPolicy atomic.Bool

	// seconded is for ImportFlows: see followSeconded.
	seconded atomic.Pointer[map[id.VM]policy.Addr]

	// faults is for State, as of the last look.
	faults atomic.Pointer[[]string]

	routes          *announce.Routes
	announcement    atomic.Pointer[announcement]
	announcementDue chan struct{}
	portChanges     filter.PortChanges
}

var (
	_ filter.Filter   = (*Filter)(nil)
	_ filter.Preparer = (*Filter)(nil)
	_ filter.Meter    = (*Filter)(nil)
	_ driver.Network  = (*Filter)(nil)
)

// Open takes over the filter of the calling thread's network namespace, or makes
// one that passes nothing. Traffic that an earlier agent allowed goes on undisturbed.
func Open(cfg Config) (*Filter, error) {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	cfg.NAT.Addr = cmp.Or(cfg.NAT.Addr, policy.AddrFrom(cfg.Tunnel.Addr()))
	cfg.NAT.HostPorts = append(slices.Clip(cfg.NAT.HostPorts), nat.Ports{First: cfg.Tunnel.Port(), Last: cfg.Tunnel.Port()})
	ctx, stop := context.WithCancel(context.Background())
	f := &Filter{cfg: cfg, stop: stop, announcementDue: make(chan struct{}, 1), portChanges: make(filter.PortChanges, 1)}
	f.faults.Store(new([]string))
	if err := f.open(); err != nil {
		f.Close()
		return nil, err
	}
	f.repairs.Go(func() { f.announce(ctx) })
	f.repairs.Go(func() { f.watch(ctx) })
	f.repairs.Go(func() { f.forgetRested(ctx) })
	return f, nil
}

func (f *Filter) open() (err error) {
	if addr := f.cfg.Tunnel.Addr().Unmap(); !addr.Is4() || !addr.IsGlobalUnicast() || f.cfg.Tunnel.Port() == 0 {
		return fmt.Errorf("the kernel filter cannot tunnel from %s: it needs a port, and an IPv4 address of this host that other hosts reach", f.cfg.Tunnel)
	}
	if cpu.IsBigEndian {
		return errors.New("the kernel filter needs a little-endian machine")
	}
	if f.lock, err = lockHost(); err != nil {
		return err
	}
	if f.net, err = device.Open(policy.EndpointFrom(f.cfg.Tunnel), f.cfg.NAT); err != nil {
		return err
	}
	f.gateRoutes = &device.Routes{Host: f.net.Host, NATAddr: f.cfg.NAT.Addr}
	if f.routes, err = announce.Open(); err != nil {
		return err
	}
	return f.begin()
}

// lockHost takes an abstract socket's name, which belongs to the network namespace and is free again when its process ends.
// It waits a little, since a child that the last holder was starting has a copy of the socket until it runs its program.
// Every release takes the same name.
func lockHost() (net.PacketConn, error) {
	for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if lock, err := net.ListenPacket("unixgram", "@palisade-nftables"); !errors.Is(err, unix.EADDRINUSE) {
			return lock, err
		}
	}
	return nil, errors.New("another agent is driving this host's kernel filter")
}

// begin takes over the pinned instance or starts a new one, and puts its program on every device.
func (f *Filter) begin() error {
	dir := filepath.Join(f.net.Dir, device.MapsDir)
	in, err := openInstance(dir, f.cfg)
	if errors.Is(err, errForeign) || errors.Is(err, ebpf.ErrMapIncompatible) {
		f.cfg.Log.Warn("replacing the maps that were left", "err", err)
		if err = unpin(dir); err == nil {
			in, err = openInstance(dir, f.cfg)
		}
	}
	if err != nil {
		return err
	}
	f.instance, in.tables.BeforeCommit = in, f.routeFloating
	f.announceSoon()
	// Until every device has the new program, the old instance's may be passing packets.
	if err := f.repair(); err != nil {
		f.instance = nil
		in.Close()
		return err
	}
	return nil
}

// Close lets go of the filter. The kernel goes on enforcing the policy until the lease ends.
func (f *Filter) Close() error {
	f.stop()
	f.repairs.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.end()
	if f.net != nil {
		f.net.Close()
	}
	if f.routes != nil {
		f.routes.Close()
	}
	if f.lock != nil {
		return f.lock.Close()
	}
	return nil
}

func (f *Filter) end() {
	if f.instance != nil {
		f.instance.Close()
		f.instance = nil
	}
}

var errNoLife = errors.New("the kernel filter is closed, or has lost its maps")

// State implements filter.Filter.
func (f *Filter) State() (filter.State, error) {
	if f.instance == nil || !f.instance.pinned() {
		f.cfg.Log.Warn("another program has removed the filter's maps, so it starts again")
		f.mu.Lock()
		f.end()
		err := f.begin()
		if err == nil {
			f.instance.rooms.notes.lost = errNotesLost
		}
		f.mu.Unlock()
		if err != nil {
			return filter.State{}, err
		}
	}
	in, held := f.instance, &f.instance.tables.Held
	s := filter.State{Token: in.state.Token, Epoch: held.Epoch, Head: held.Head, Behind: slices.Clone(held.Behind), Memo: bytes.Clone(in.memo), Tenants: held.Tenants()}
	s.NATAddr, s.Faults = f.cfg.NAT.Addr, *f.faults.Load()
	s.Expiry = in.tables.Expiry()
	if in.state.Lease != 0 {
		s.LeasedUntil = time.Unix(0, int64(in.state.Lease))
	}
	return s, nil
}

// Apply implements filter.Filter. An agent that is killed within it leaves all of the update or none.
func (f *Filter) Apply(u *policy.Update) error {
	if f.instance == nil {
		return errNoLife
	}
	// The flows of a floating address that leaves end before the commit, in case the agent is killed, and again after it.
	ended := f.instance.tables.Held.Detached(u, slices.Collect(maps.Keys(f.instance.attached)))
	if err := f.instance.endFlows(ended); err != nil {
		return err
	}
	if err := f.instance.tables.Apply(u); err != nil {
		return err
	}
	err := f.instance.endFlows(ended)
	for _, a := range ended {
		delete(f.instance.attached, a)
	}
	f.announceSoon()
	return err
}

// Prepare implements filter.Preparer. The Load must carry this very table, unchanged.
func (f *Filter) Prepare(_ id.Tenant, table *policy.Table) {
	f.view(func(in *instance) { in.tables.Prepare(table) })
}

// PrepareEdit implements filter.Preparer.
func (f *Filter) PrepareEdit(e policy.Edit) {
	f.view(func(in *instance) { in.tables.Stage(e) })
}

// Remember implements filter.Filter.
func (f *Filter) Remember(b []byte) error {
	m := memo{length: uint64(len(b))}
	if copy(m.bytes[:], b) < len(b) {
		return fmt.Errorf("a memo of %d bytes is over the limit of %d", len(b), filter.MaxMemo)
	}
	if f.instance == nil {
		return errNoLife
	}
	f.instance.memo = m.bytes[:len(b)]
	return f.instance.Memo.Put(uint32(0), unsafe.Pointer(&m))
}

// Extend implements filter.Filter.
func (f *Filter) Extend(until time.Time) error {
	if f.instance == nil {
		return errNoLife
	}
	if lease := &f.instance.state.Lease; until.After(time.Unix(0, int64(*lease))) {
		atomic.StoreUint64(lease, uint64(until.UnixNano()))
		f.announceSoon()
	}
	return nil
}

// EndLease implements filter.Filter.
func (f *Filter) EndLease() error {
	if f.instance == nil {
		return errNoLife
	}
	atomic.StoreUint64(&f.instance.state.Lease, 0)
	f.announceSoon()
	return nil
}

// Drops implements filter.Meter.
func (f *Filter) Drops(vm id.VM) (drops packet.Drops, err error) {
	err = f.readRoom(vm, func(r openRoom) error {
		copy(drops.From[:], r.Drops[:])
		copy(drops.To[:], r.Drops[layout.DropReasons:])
		return nil
	})
	return drops, err
}

// withInstance is for work that need not wait for the wiring.
func (f *Filter) withInstance(do func(*instance) error) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.instance == nil {
		return errNoLife
	}
	return do(f.instance)
}

// view does nothing while the filter has no instance.
func (f *Filter) view(read func(*instance)) {
	_ = f.withInstance(func(in *instance) error { // Each caller's zero result says so.
		read(in)
		return nil
	})
}

// wire runs work on the devices or the rooms.
func (f *Filter) wire(work func() error) error {
	return f.withInstance(func(*instance) error {
		f.wiring.Lock()
		defer f.wiring.Unlock()
		return work()
	})
}

// wireVM is wire, for one VM's sake.
func (f *Filter) wireVM(work func() error) error {
	f.vmTurn.Lock()
	defer f.vmTurn.Unlock()
	return f.wire(work)
}
