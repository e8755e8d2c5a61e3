package main

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/client"
)

const (
	steadyPort = 5000 // every version lets a tenant's VMs reach each other on it
	portCount  = 3
	// All guests send from one port, so an address's new owner has the same flows as
	// its last. No ingress rule covers that port, so only a reply can arrive there.
	clientPort = 40000
	tagSize    = 8 // a packet carries its index in the record
)

// sockets are a guest's ordinary sockets, held by the audit's process.
type sockets struct {
	*guest
	index   int
	ns      *os.File
	client  *net.UDPConn
	servers [portCount]*net.UDPConn
	open    []io.Closer
	callers []caller // the last few; under the audit's lock

	// The audit's sockets keep a host's old namespaces, and its filter, alive through a power cut.
	// So that ends the guest's TCP connections, which outlast everything else, its VM included.
	powered   context.Context
	losePower context.CancelFunc
}

// closeWithPower closes conn when the guest's host loses power, unless stop is called first.
func (s *sockets) closeWithPower(conn net.Conn) (stop func() bool) {
	return context.AfterFunc(s.powered, func() { conn.Close() })
}

type caller struct {
	guest int
	port  uint16
}

// handOver runs inside a VM, and passes its network namespace to the audit over standard input.
func handOver() error {
	ns, err := unix.Open("/proc/self/ns/net", unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return unix.Sendmsg(0, []byte{0}, unix.UnixRights(ns), nil, 0)
}

// enter gets a VM's network namespace through `palisade vm exec`.
func (a *audit) enter(host *machine, tenant, vm string) (*os.File, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	theirs := os.NewFile(uintptr(pair[1]), "")
	defer theirs.Close()
	defer func() { _ = unix.Close(pair[0]) }()
	cmd, err := host.launch(theirs, a.execLog, a.palisade, "--tenant", tenant, "vm", "exec", "--dir", host.dir, vm, self, "hand-over")
	if err != nil {
		return nil, err
	}
	if err := cmd.Wait(); err != nil {
		return nil, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	if _, _, _, _, err := unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])), vm), nil
}

// attach opens a guest's sockets, and serves them until detach.
func (a *audit) attach(ns *os.File, g guest) (*sockets, error) {
	s := &sockets{guest: &g, ns: ns, open: []io.Closer{ns}}
	var listeners []net.Listener
	listen := func(port uint16) (*net.UDPConn, error) {
		conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(g.Address, port)))
		s.open = append(s.open, conn)
		return conn, err
	}
	err := within(func() (err error) {
		for i := range uint16(portCount) {
			if s.servers[i], err = listen(steadyPort + i); err != nil {
				return err
			}
			l, err := net.Listen("tcp4", netip.AddrPortFrom(g.Address, steadyPort+i).String())
			if err != nil {
				return err
			}
			listeners, s.open = append(listeners, l), append(s.open, l)
		}
		s.client, err = listen(clientPort)
		return err
	}, ns)
	if err != nil {
		return nil, err
	}
	s.powered, s.losePower = context.WithCancel(context.Background())
	a.note(func(r *record) {
		s.index, g.Up, g.Down = len(r.Guests), now(), forever
		r.Guests, a.live = append(r.Guests, s.guest), append(a.live, s)
	})
	go a.receive(s, s.client)
	for i, l := range listeners {
		go a.receive(s, s.servers[i])
		go a.accept(s, l)
	}
	return s, nil
}

func (a *audit) detach(s *sockets) {
	a.note(func(*record) { s.Down, a.live = min(s.Down, now()), without(a.live, s) })
	for _, c := range s.open {
		c.Close()
	}
}

// tag records a packet that is about to leave, and returns its payload.
func (a *audit) tag(p packet) (payload []byte, to netip.Addr) {
	a.note(func(r *record) {
		p.Sent = now()
		payload, to = binary.BigEndian.AppendUint64(nil, uint64(len(r.Packets))), r.Guests[p.To].Address
		r.Packets = append(r.Packets, &p)
	})
	return payload, to
}

func (a *audit) arrived(s *sockets, payload []byte) (p packet) {
	a.note(func(r *record) {
		sent := r.Packets[binary.BigEndian.Uint64(payload)]
		sent.Arrivals = append(sent.Arrivals, arrival{s.index, now()})
		if p = *sent; !p.fromResponder() && p.Protocol == client.UDP {
			s.callers = with(s.callers[max(0, len(s.callers)-30):], caller{p.From, p.Port})
		}
	})
	return p
}

func (a *audit) send(s *sockets, p packet) {
	p.From, p.Protocol = s.index, client.UDP
	conn, port := s.client, p.Port
	if p.fromResponder() {
		conn, port = s.servers[p.Port-steadyPort], clientPort
	}
	payload, to := a.tag(p)
	_, _ = conn.WriteToUDPAddrPort(payload, netip.AddrPortFrom(to, port)) // the checker judges what did not arrive
}

func (a *audit) receive(s *sockets, conn *net.UDPConn) {
	payload := make([]byte, tagSize)
	for {
		if _, err := conn.Read(payload); err != nil {
			return
		}
		if p := a.arrived(s, payload); !p.fromResponder() {
			a.send(s, packet{Kind: echo, Port: p.Port, To: p.From, Cause: p.Sent})
		}
	}
}

// forge sends from s, under the address of another guest.
func (a *audit) forge(s, as, to *sockets) {
	d := net.Dialer{LocalAddr: &net.UDPAddr{IP: as.Address.AsSlice(), Port: clientPort}, Control: func(_, _ string, c syscall.RawConn) (err error) {
		return errors.Join(c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_TRANSPARENT, 1) }), err)
	}}
	if conn, err := s.dial(d, "udp4", to, steadyPort); err == nil {
		defer conn.Close()
		payload, _ := a.tag(packet{Kind: forged, Protocol: client.UDP, Port: steadyPort, From: s.index, To: to.index})
		_, _ = conn.Write(payload)
	}
}

func (s *sockets) dial(d net.Dialer, network string, to *sockets, port uint16) (conn net.Conn, err error) {
	err = within(func() error {
		conn, err = d.Dial(network, netip.AddrPortFrom(to.Address, port).String())
		return err
	}, s.ns)
	return conn, err
}

func (a *audit) accept(s *sockets, l net.Listener) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer s.closeWithPower(conn)()
			payload := make([]byte, tagSize)
			_ = conn.SetDeadline(time.Now().Add(long))
			if _, err := io.ReadFull(conn, payload); err != nil {
				conn.Close()
				return
			}
			p := a.arrived(s, payload)
			a.converse(s, conn, packet{Kind: reply, Port: p.Port, To: p.From})
		}()
	}
}

// converse sends on a TCP connection for a while, whatever the other end does.
func (a *audit) converse(s *sockets, conn net.Conn, p packet) {
	defer conn.Close()
	go func() {
		for payload := make([]byte, tagSize); ; a.arrived(s, payload) {
			if _, err := io.ReadFull(conn, payload); err != nil {
				return
			}
		}
	}()
	p.From, p.Protocol = s.index, client.TCP
	for range 100 {
		payload, _ := a.tag(p)
		if _, err := conn.Write(payload); err != nil {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// sendTraffic sends between all guests, those of deleted VMs included.
func (a *audit) sendTraffic(ctx context.Context, rng *rand.Rand) {
	var streams sync.WaitGroup
	for sleep(ctx, 4*time.Millisecond) {
		var live []*sockets
		a.note(func(*record) { live = a.live })
		for range min(len(live), 8) {
			from := pick(rng, live)
			foreign := rng.IntN(8) == 0
			peers := slices.DeleteFunc(slices.Clone(live), func(s *sockets) bool { return s.Address == from.Address || (s.Tenant != from.Tenant) != foreign })
			if len(peers) == 0 {
				continue
			}
			to, port := pick(rng, peers), uint16(steadyPort+rng.IntN(portCount))
			var callers []caller
			a.note(func(*record) { callers = from.callers })
			switch n := rng.IntN(200); {
			case n < 1:
				if as := pick(rng, peers); as.Address != to.Address {
					streams.Go(func() { a.forge(from, as, to) })
				}
			case n < 2:
				streams.Go(func() {
					if conn, err := from.dial(net.Dialer{Timeout: brief}, "tcp4", to, port); err == nil {
						defer from.closeWithPower(conn)()
						a.converse(from, conn, packet{Kind: request, Port: port, To: to.index})
					}
				})
			case n < 40 && len(callers) > 0:
				c := pick(rng, callers)
				a.send(from, packet{Kind: reply, Port: c.port, To: c.guest})
			default:
				a.send(from, packet{Kind: request, Port: port, To: to.index})
			}
		}
	}
	streams.Wait()
}
