package fleet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// kernelPath is the kernel filter of the network namespace that the worker has to itself.
// Each agent opens it anew, and takes over what the kernel has. Guests are the far ends of veth pairs.
//
// The kernel does not report drops. So every probe is noted as dropped as it is handed
// to the filter, and again as it arrives, and the checker takes the furthest that it got.
type kernelPath struct {
	host   *packedHost
	boot   *boot
	guests *namespace.Net
	taps   []*namespace.Wire
	filter atomic.Pointer[kernel.Filter] // the latest agent's
	ports  atomic.Int64
	until  atomic.Int64 // the lease, which outlasts agents
}

// toTunnelPort keeps the agent's own datagrams from waking a tap.
var toTunnelPort = []bpf.Instruction{
	bpf.LoadMemShift{Off: namespace.EthernetLen},
	bpf.LoadIndirect{Off: namespace.EthernetLen + 2, Size: 2},
	bpf.JumpIf{Val: node.TunnelPort, SkipFalse: 1},
	bpf.RetConstant{Val: packet.MaxLen},
	bpf.RetConstant{},
}

func newKernelPath(h *packedHost, b *boot) (_ *kernelPath, err error) {
	h.Tunnel = netip.AddrPortFrom(h.Tunnel.Addr(), node.TunnelPort)
	k := &kernelPath{host: h, boot: b}
	if k.guests, err = namespace.New(); err != nil {
		return nil, err
	}
	for _, device := range []string{namespace.Uplink, "lo"} {
		tap, err := namespace.Tap(device, toTunnelPort...)
		if err != nil {
			return nil, err
		}
		k.taps = append(k.taps, tap)
		go tap.Receive(k.arrived) //nolint:errcheck // It ends when the tap is closed.
	}
	return k, nil
}

func (k *kernelPath) arrived(b []byte) {
	if p, err := packet.Parse(b); err == nil && p.Proto == packet.UDP && p.DstPort == node.TunnelPort && len(p.Payload) > packet.TunnelLen {
		k.boot.note(p.Payload[packet.TunnelLen:], record.Fate{Verdict: record.DroppedAtDestination})
	}
}

func (k *kernelPath) open() (leasedFilter, func(), error) {
	f, err := kernel.Open(kernel.Config{Host: k.host.ID, Dir: k.host.dir, Tunnel: k.host.Tunnel, Log: k.host.worker.log})
	if err != nil {
		return nil, nil, err
	}
	k.filter.Store(f)
	return leasedKernel{f, k}, func() { f.Close() }, nil
}

func (k *kernelPath) leaseLeft() time.Duration {
	return max(0, time.Unix(0, k.until.Load()).Sub(boottime.Now()))
}

type leasedKernel struct {
	*kernel.Filter
	path *kernelPath
}

func (f leasedKernel) LeaseLeft() time.Duration { return f.path.leaseLeft() }

func (f leasedKernel) Extend(until time.Time) error {
	f.path.until.Store(max(f.path.until.Load(), until.UnixNano()))
	return f.Filter.Extend(until)
}

func (f leasedKernel) EndLease() error {
	f.path.until.Store(0)
	return f.Filter.EndLease()
}

func (k *kernelPath) deadline(t time.Time) time.Time {
	return boottime.Now().Add(k.host.clock.Real(t.Sub(k.host.clock.Now())))
}

type kernelPort struct {
	path *kernelPath
	vm   id.VM
	wire *namespace.Wire
}

func (k *kernelPath) plug(spec vm.Spec, deliver func([]byte)) (port, error) {
	p, device := &kernelPort{path: k, vm: spec.ID}, fmt.Sprint("guest", k.ports.Add(1))
	f := k.filter.Load()
	// An agent may have been killed as it made or removed the VM's last port.
	if err := f.Unplug(spec.ID); err != nil {
		return nil, err
	}
	err := driver.PlugVeth(f, spec, k.guests, device, func() error {
		return k.guests.Do(func() (err error) {
			if _, err = namespace.Up(device); err == nil {
				p.wire, err = namespace.Tap(device)
			}
			return err
		})
	})
	if err != nil {
		return nil, errors.Join(err, f.Unplug(spec.ID))
	}
	go p.wire.Receive(deliver) //nolint:errcheck // It ends with the port.
	return p, nil
}

func (p *kernelPort) Send(b []byte) {
	mac := p.vm.MAC()
	_ = p.wire.Send(driver.GatewayMAC, mac[:], unix.ETH_P_IP, b) // which then counts as a drop
	p.path.boot.note(b, record.Fate{Verdict: record.DroppedAtSource})
}

func (p *kernelPort) Close() {
	if err := p.path.filter.Load().Unplug(p.vm); err != nil {
		p.path.host.worker.log.Error("cannot remove a port", "err", err)
	}
	go p.wire.Close() // That waits for the kernel.
}

// impose drops the datagrams that the host sends to other islands, as a fault.Socket would. It delays none.
func (k *kernelPath) impose(c *fault.Conditions) error {
	var conn nftables.Conn
	table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "lab"})
	chain := conn.AddChain(&nftables.Chain{
		Table: table, Name: "islands", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityFilter,
	})
	conn.FlushChain(chain)
	rule := func(verdict expr.VerdictKind, tests ...expr.Any) {
		conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: append(tests, &expr.Verdict{Kind: verdict})})
	}
	own := c.Hosts[k.host.number]
	for socket, host := range c.Sockets {
		verdict := expr.VerdictDrop
		if own.Reaches(c.Hosts[host]) {
			verdict = expr.VerdictAccept
		}
		rule(verdict,
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: 16, Len: 4}, &expr.Cmp{Register: 1, Data: socket.Addr().AsSlice()},
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2}, &expr.Cmp{Register: 1, Data: binary.BigEndian.AppendUint16(nil, socket.Port())})
	}
	if !own.Reaches(fault.Condition{}) {
		rule(expr.VerdictDrop, &expr.Meta{Register: 1, Key: expr.MetaKeyL4PROTO}, &expr.Cmp{Register: 1, Data: []byte{unix.IPPROTO_UDP}})
	}
	return conn.Flush()
}

// close is a power cut.
func (k *kernelPath) close(ports []port) error {
	err := device.Remove()
	for _, p := range ports {
		go p.(*kernelPort).wire.Close()
	}
	for _, tap := range k.taps {
		go tap.Close()
	}
	return errors.Join(err, k.guests.Close())
}

// preparingLife is an agentLife whose filter loads large tenants ahead.
type preparingLife struct {
	*agentLife
	ahead filter.Preparer
}

// Prepare implements filter.Preparer.
func (p preparingLife) Prepare(tenant id.Tenant, table *policy.Table) {
	if p.step() == nil {
		p.ahead.Prepare(tenant, table)
	}
}

// PrepareEdit implements filter.Preparer.
func (p preparingLife) PrepareEdit(e policy.Edit) {
	if p.step() == nil {
		p.ahead.PrepareEdit(e)
	}
}
