package kernel

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

var _ filter.Names = (*Filter)(nil)

// roomy makes a socket that holds the whole bursts of several VMs.
var roomy = net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) (err error) {
	const size = 8 << 20
	failed := c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size) })
	return errors.Join(failed, err)
}}

// ListenForQueries opens the sockets that VMs reach at names.Server.
func (f *Filter) ListenForQueries() (udp net.PacketConn, tcp net.Listener, err error) {
	at := policy.Endpoint{Addr: names.Server, Port: policy.DNSPort}.String()
	f.view(func(in *instance) { _, err = in.referee() })
	if err != nil {
		return nil, nil, err
	}
	err = f.wire(func() error {
		if err := f.net.OpenResolver(f.instance.program); err != nil {
			return err
		}
		return f.net.Resolver.Do(func() (err error) {
			if udp, err = roomy.ListenPacket(context.Background(), "udp4", at); err != nil {
				return err
			}
			if tcp, err = net.Listen("tcp4", at); err != nil {
				return errors.Join(err, udp.Close())
			}
			return nil
		})
	})
	return udp, tcp, err
}

// ListenForCalls opens the socket at which VMs call the API.
func (f *Filter) ListenForCalls() (l net.Listener, err error) {
	err = f.wire(func() error {
		if err := f.net.OpenResolver(f.instance.program); err != nil {
			return err
		}
		return f.net.Resolver.Do(func() (err error) {
			l, err = net.Listen("tcp4", policy.Endpoint{Addr: policy.ServiceAddr, Port: policy.ServicePort}.String())
			return err
		})
	})
	return l, err
}

// asker spares each query the reading of its room's header.
type asker struct {
	mapID uint32
	layout.Identity
}

// Asker gives the VM that those sockets see at an address, or zeros if it has gone.
func (f *Filter) Asker(alias policy.Addr) (t id.Tenant, v id.VM) {
	f.view(func(in *instance) {
		slot := uint32(alias) % layout.MaxRooms
		known, _ := in.askers.Load(slot)
		a, _ := known.(asker)
		if mapID := atomic.LoadUint32(&in.roomIDs[slot]); a.mapID != mapID {
			header, err := in.rooms.header(slot)
			if err != nil || atomic.LoadUint32(&in.roomIDs[slot]) != mapID {
				return
			}
			a = asker{mapID, header.Identity}
			in.askers.Store(slot, a)
		}
		if layout.Alias(slot, a.mapID) == alias {
			t, v = a.Tenant, a.VM
		}
	})
	return t, v
}

// Mute drops a VM's queries for some time.
func (f *Filter) Mute(v id.VM, d time.Duration) {
	f.view(func(in *instance) {
		if _, slot, err := in.rooms.find(v); err == nil {
			_ = in.rooms.sweeper.Mute(slot, v, d) // The resolver refuses its next query too, and so tries again.
		}
	})
}

// VMAt implements names.Directory. It reads the lease before the policy, as the program does.
func (f *Filter) VMAt(t id.Tenant, a policy.Addr) (v policy.VM, serves bool) {
	f.view(func(in *instance) {
		if in.hasLease() {
			v, serves = in.tables.VMAt(t, a)
		}
	})
	return v, serves
}

// Members implements names.Directory.
func (f *Filter) Members(t id.Tenant) (members map[id.Group][]policy.Addr) {
	f.view(func(in *instance) { members = in.tables.Members(t) })
	return members
}

// MayQuery implements filter.Names.
func (f *Filter) MayQuery(v id.VM, resolver policy.Addr, proto policy.Proto, name domain.Name) packet.Reason {
	reason := packet.NotRunning
	f.view(func(in *instance) {
		if referee, err := in.referee(); err == nil {
			reason = referee.Judge(v, resolver, proto, name)
		}
		if reason != 0 {
			_ = in.rooms.books.with(v, func(b *book) error { // A VM with no room has no log.
				b.refusals.NoteQuery(resolver, proto, name, reason, in.now())
				return nil
			})
		}
	})
	return reason
}
