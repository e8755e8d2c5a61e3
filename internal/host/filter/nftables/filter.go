// Package nftables has the Linux kernel enforce a host's policy.
//
// The rules are fixed, and the policy is elements of hash sets, so an edit costs
// the elements that it changes. Everything, the lease included, lives in the kernel
// and outlives the agent. docs/kernel-filter.md follows a packet through it.
package nftables

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// Config sets up a Filter.
type Config struct {
	Host id.Host
	// Tunnel is an IPv4 address of this host, and the UDP port for VXLAN.
	Tunnel netip.AddrPort
	Log    *slog.Logger // optional
}

// flowShares is how many VMs it takes to fill the kernel's table of tracked flows.
const flowShares = 32

// Filter drives the kernel's tables in one network namespace.
type Filter struct {
	cfg       Config
	tunnel    policy.Endpoint
	flowLimit uint32
	boot      string
	conn      *nft.Conn
	owned     []io.Closer
	stop      chan struct{}
	sweeper   sync.WaitGroup

	// mu guards all below, for Prepare's sake.
	mu       sync.Mutex
	record   record
	memo     []byte
	zones    zoneTable
	compiler *compiler

	// generation and rules are what the ruleset is like if no other program has touched it.
	generation uint32
	rules      []byte
	// unsure says that the fields above may be ahead of the kernel.
	unsure bool
}

var (
	_ filter.Filter   = (*Filter)(nil)
	_ filter.Preparer = (*Filter)(nil)
)

// Open takes over the filter of the calling thread's network namespace, or makes
// one that passes nothing. Traffic that an earlier agent allowed goes on undisturbed.
func Open(cfg Config) (*Filter, error) {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	f := &Filter{cfg: cfg, tunnel: policy.EndpointFrom(cfg.Tunnel), stop: make(chan struct{})}
	if err := f.open(); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *Filter) open() (err error) {
	if addr := f.cfg.Tunnel.Addr().Unmap(); !addr.Is4() || !addr.IsGlobalUnicast() || f.tunnel.Port == 0 {
		return fmt.Errorf("the nftables filter cannot tunnel from %s: it needs a port, and an IPv4 address of this host that other hosts reach", f.cfg.Tunnel)
	}
	if nft.U32(1)[0] != 1 {
		return errors.New("the nftables filter needs a little-endian machine")
	}
	lock, err := lockHost()
	if err != nil {
		return err
	}
	f.owned = append(f.owned, lock)
	var sweeping *nft.Conn
	for _, conn := range []**nft.Conn{&f.conn, &sweeping} {
		if *conn, err = nft.Dial(); err != nil {
			return lacking("NETFILTER_NETLINK", err)
		}
		f.owned = append(f.owned, *conn)
	}
	if _, err := f.conn.Generation(); err != nil {
		return lacking("NF_TABLES", err)
	}
	// Asking loads the conntrack module, whose settings are read next.
	if err := sweeping.ForgetFlows(func(uint16) bool { return false }); err != nil {
		return lacking("NF_CT_NETLINK", err)
	}
	flows, err := readSetting("netfilter/nf_conntrack_max")
	if err != nil {
		return err
	}
	f.flowLimit = max(flows/flowShares, 1)
	if f.boot, err = namespace.Life(); err != nil {
		return err
	}
	if err := plumb(f.tunnel); err != nil {
		return err
	}
	guard, err := startGuard(f.cfg.Log, sweepEvery)
	if err != nil {
		return err
	}
	f.owned = append(f.owned, guard)
	if err := f.adopt(); err != nil {
		if !errors.Is(err, unix.ENOENT) {
			f.cfg.Log.Warn("replacing the nftables tables that were left", "err", err)
		}
		if err := f.begin(); err != nil {
			return err
		}
	}
	f.sweeper.Go(func() { f.zones.sweep(sweeping, f.cfg.Log, f.stop) })
	return nil
}

// lockHost takes an abstract socket's name, which belongs to the network namespace and is free again when its process ends.
// It waits a little, since a child that the last holder was starting has a copy of the socket until it runs its program.
func lockHost() (net.PacketConn, error) {
	for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if lock, err := net.ListenPacket("unixgram", "@palisade-nftables"); !errors.Is(err, unix.EADDRINUSE) {
			return lock, err
		}
	}
	return nil, errors.New("another agent is driving this host's nftables filter")
}

// Close lets go of the filter. The kernel goes on enforcing the policy until the lease ends.
func (f *Filter) Close() error {
	close(f.stop)
	f.sweeper.Wait()
	var errs []error
	for _, c := range slices.Backward(f.owned) {
		errs = append(errs, c.Close())
	}
	return errors.Join(errs...)
}

// State implements filter.Filter.
func (f *Filter) State() (filter.State, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.check()
	if errors.Is(err, errTampered) {
		f.cfg.Log.Warn("replacing the nftables tables", "err", err)
		err = f.begin()
	}
	if err == nil {
		f.compiler.tidy(time.Now())
		err = f.commitInert()
	}
	if err != nil {
		return filter.State{}, err
	}
	s := filter.State{Token: f.record.token, Epoch: f.record.epoch, Head: f.record.head, Memo: bytes.Clone(f.memo), Tenants: f.compiler.policy.Tenants()}
	if f.record.deadline != 0 {
		s.LeasedUntil = time.Unix(0, int64(f.record.deadline))
	}
	return s, nil
}

// Apply implements filter.Filter, in one transaction.
func (f *Filter) Apply(u *policy.Update) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.check(); err != nil {
		return err
	}
	if !u.Reset && f.compiler.tenants == nil {
		return fmt.Errorf("%w: the filter needs a snapshot first", policy.ErrOutOfOrder)
	}
	if err := f.compiler.policy.Check(u); err != nil {
		return err
	}
	pools := f.compiler.policy.Fleet.Pools
	if err := f.compiler.update(u); err != nil {
		f.unsure = true
		return err
	}
	var b nft.Batch
	newPools := u.Reset || !slices.Equal(pools, f.compiler.policy.Fleet.Pools)
	if newPools {
		b.SetRules(table, poolChains(f.compiler.policy.Fleet.Pools)...)
	}
	if forgot := f.compiler.forget(&b); f.compiler.flush(&b) || forgot {
		f.restamp(&b)
	}
	f.record.epoch, f.record.head = u.Epoch, u.To
	if err := f.commit(&b); err != nil || !newPools {
		return err
	}
	return f.describe()
}

// Prepare implements filter.Preparer. It writes the tenant's part of the directory, which
// no packet can use yet, in steps of a millisecond or two. Apply makes up for any that fail.
func (f *Filter) Prepare(tenant id.Tenant, t *policy.Table) {
	const step = 100
	var vms []policy.VM
	for addr := range t.Addrs() {
		vms = append(vms, t.Member(addr))
	}
	for vms := range slices.Chunk(vms, step) {
		f.mu.Lock()
		err := f.check()
		if err == nil {
			f.compiler.prepare(tenant, vms, time.Now())
			err = f.commitInert()
		}
		f.mu.Unlock()
		if err != nil {
			return
		}
	}
}

// commitInert commits staged changes on which no verdict depends.
func (f *Filter) commitInert() error {
	var b nft.Batch
	if !f.compiler.flush(&b) {
		return nil
	}
	return f.commit(&b)
}

// Remember implements filter.Filter.
func (f *Filter) Remember(memo []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(memo) > filter.MaxMemo {
		return fmt.Errorf("a memo of %d bytes is over the limit of %d", len(memo), filter.MaxMemo)
	}
	if err := f.check(); err != nil {
		return err
	}
	var b nft.Batch
	for i := range memoNotes(f.memo) {
		b.Delete(table, notes, nft.U32(uint32(noteMemo+i)))
	}
	f.memo = bytes.Clone(memo)
	for i, text := range memoNotes(memo) {
		note(&b, noteMemo+i, text)
	}
	return f.commit(&b)
}
