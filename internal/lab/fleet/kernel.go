package fleet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// kernelPath is the nftables filter of the network namespace that the worker has to itself.
// Each agent opens it anew, and takes over what the kernel has. Guests are the far ends of veth pairs.
//
// The kernel does not report drops. So every probe is noted as dropped as it is handed
// to the filter, and again as it arrives, and the checker takes the furthest that it got.
type kernelPath struct {
	host   *packedHost
	boot   *boot
	guests *namespace.Net
	conn   *nft.Conn
	taps   []*namespace.Wire
	filter atomic.Pointer[nftables.Filter] // the latest agent's
	ports  atomic.Int64
}

func newKernelPath(h *packedHost, b *boot) (_ *kernelPath, err error) {
	h.Tunnel = netip.AddrPortFrom(h.Tunnel.Addr(), node.TunnelPort)
	k := &kernelPath{host: h, boot: b}
	if k.guests, err = namespace.New(); err != nil {
		return nil, err
	}
	if k.conn, err = nft.Dial(); err != nil {
		return nil, err
	}
	for _, device := range []string{namespace.Uplink, "lo"} {
		tap, err := namespace.Tap(device)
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
	f, err := nftables.Open(nftables.Config{Host: k.host.ID, Tunnel: k.host.Tunnel, Log: k.host.worker.log})
	if err != nil {
		return nil, nil, err
	}
	k.filter.Store(f)
	return f, func() { f.Close() }, nil
}

func (k *kernelPath) leaseLeft() time.Duration {
	if f := k.filter.Load(); f != nil {
		return f.LeaseLeft()
	}
	return 0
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
	err := nftables.Plug(spec.ID, spec.Addr, k.guests, device, func() error {
		return k.guests.Do(func() (err error) {
			if _, err = namespace.Up(device); err == nil {
				p.wire, err = namespace.Tap(device)
			}
			return err
		})
	})
	if err != nil {
		return nil, errors.Join(err, nftables.Unplug(spec.ID))
	}
	go p.wire.Receive(deliver) //nolint:errcheck // It ends with the port.
	return p, nil
}

func (p *kernelPort) Send(b []byte) {
	mac := p.vm.MAC()
	_ = p.wire.Send(nftables.GatewayMAC, mac[:], unix.ETH_P_IP, b) // which then counts as a drop
	p.path.boot.note(b, record.Fate{Verdict: record.DroppedAtSource})
}

func (p *kernelPort) Close() {
	if err := nftables.Unplug(p.vm); err != nil {
		p.path.host.worker.log.Error("cannot remove a port", "err", err)
	}
	go p.wire.Close() // That waits for the kernel.
}

// impose drops the datagrams that the host sends to other islands, as a fault.Socket would. It delays none.
func (k *kernelPath) impose(c *fault.Conditions) error {
	table := nft.Table{Family: unix.NFPROTO_IPV4, Name: "lab"}
	chain := &nft.Chain{Name: "islands", Hook: &nft.Hook{Type: "filter", Number: unix.NF_INET_POST_ROUTING}}
	dest, destPort := nft.Payload(unix.NFT_PAYLOAD_NETWORK_HEADER, 16, 4), nft.Payload(unix.NFT_PAYLOAD_TRANSPORT_HEADER, 2, 2)
	island := c.Hosts[k.host.number].Island
	for socket, host := range c.Sockets {
		verdict := nft.Drop
		if c.Hosts[host].Island == island {
			verdict = nft.Accept
		}
		chain.Rule(dest.Is(socket.Addr().AsSlice()...), destPort.Is(binary.BigEndian.AppendUint16(nil, socket.Port())...), verdict)
	}
	if island != 0 {
		chain.Rule(nft.Meta(unix.NFT_META_L4PROTO, 1).Is(unix.IPPROTO_UDP), nft.Drop)
	}
	var b nft.Batch
	b.AddTable(table)
	b.AddChains(table, chain)
	b.SetRules(table, chain)
	return k.conn.Commit(&b)
}

// close is a power cut.
func (k *kernelPath) close(ports []port) error {
	err := nftables.Remove()
	for _, p := range ports {
		go p.(*kernelPort).wire.Close()
	}
	for _, tap := range k.taps {
		go tap.Close()
	}
	return errors.Join(err, k.guests.Close(), k.conn.Close())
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
