package main

import (
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A helper holds the sockets of one host's guests. It knows nothing of policy.
type helper struct {
	mu      sync.Mutex
	out     *gob.Encoder
	guests  map[handle]*inmate
	streams map[streamEnd]net.Conn
}

type streamEnd struct {
	guest  handle
	stream int
}

// An inmate is one guest's sockets.
type inmate struct {
	ns   *os.File
	udp  map[uint16]*net.UDPConn
	raw  *net.IPConn
	open []io.Closer
}

// help serves the audit until it hangs up.
func help() error {
	conn, err := net.Dial("tcp", *driver)
	for ; errors.Is(err, unix.ECONNREFUSED); conn, err = net.Dial("tcp", *driver) {
		time.Sleep(200 * time.Millisecond)
	}
	if err != nil {
		return err
	}
	h := &helper{out: gob.NewEncoder(conn), guests: map[handle]*inmate{}, streams: map[streamEnd]net.Conn{}}
	if err := h.out.Encode(*hostName); err != nil {
		return err
	}
	for in := gob.NewDecoder(conn); ; {
		var o order
		if err := in.Decode(&o); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		h.obey(o)
	}
}

func (h *helper) tell(e event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	_ = h.out.Encode(e) // The reader notices a broken link.
}

func (o order) payload() []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(o.Tag)), make([]byte, max(0, o.Size-tagSize))...)
}

// obey ignores errors in sending: the checker judges what did not arrive.
func (h *helper) obey(o order) {
	h.mu.Lock()
	g, stream := h.guests[o.Guest], h.streams[streamEnd{o.Guest, o.Stream}]
	switch o.Verb {
	case leaveVM:
		delete(h.guests, o.Guest)
	case closeStream:
		delete(h.streams, streamEnd{o.Guest, o.Stream})
	default:
	}
	h.mu.Unlock()
	switch {
	case o.Verb == enterVM:
		go h.enter(o, func() (*os.File, error) { return namespaceOf(o.Tenant, o.VM) })
	case o.Verb == enterOutside:
		go h.enter(o, makeOutside)
	case o.Verb == closeStream && stream != nil:
		stream.Close()
	case g == nil:
	case o.Verb == leaveVM:
		go g.close()
	case o.Verb == spray:
		go g.spray(o.To)
	case o.Verb == resolveName:
		go func() { h.tell(event{What: resolved, Tag: o.Tag, Got: g.resolve(o.Name)}) }()
	case o.Verb == openStream:
		go h.call(g, o)
	case o.Verb == sendDatagram:
		_, _ = g.udp[o.From.Port()].WriteToUDPAddrPort(o.payload(), o.To)
		h.tell(event{What: left, Tag: o.Tag})
	case o.Verb == sendRaw:
		_, _ = g.raw.WriteToIP(o.Raw, &net.IPAddr{IP: o.To.Addr().AsSlice()})
		h.tell(event{What: left, Tag: o.Tag})
	case o.Verb == writeStream && stream != nil:
		_, _ = stream.Write(o.payload()) // A stream's messages together are far less than its buffer.
		h.tell(event{What: left, Tag: o.Tag})
	}
}

func (g *inmate) close() {
	for _, c := range g.open {
		c.Close()
	}
}

// handOver runs inside a VM, and passes its network namespace to the helper over standard input.
func handOver() error {
	ns, err := unix.Open("/proc/self/ns/net", unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return unix.Sendmsg(0, []byte{0}, unix.UnixRights(ns), nil, 0)
}

// namespaceOf gets a VM's network namespace through `palisade vm exec`.
func namespaceOf(tenant, vm string) (*os.File, error) {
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
	cmd := exec.Command(*palisade, "--tenant", tenant, "vm", "exec", "--dir", *hostDir, vm, self, "hand-over")
	cmd.Stdin = theirs
	if _, err := output(cmd); err != nil {
		return nil, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	if _, _, _, _, err := unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])), vm), nil
}

// enter opens a guest's sockets, and serves them until the audit leaves it.
func (h *helper) enter(o order, namespace func() (*os.File, error)) {
	ns, err := namespace()
	g := &inmate{ns: ns, udp: map[uint16]*net.UDPConn{}, open: []io.Closer{ns}}
	var servers []func()
	if err == nil {
		err = within(func() (err error) {
			servers, err = h.listen(g, o.Guest, o.From.Addr())
			return err
		}, ns)
	}
	if err != nil {
		g.close()
		h.tell(event{What: entered, Guest: o.Guest, Error: err.Error()})
		return
	}
	h.mu.Lock()
	h.guests[o.Guest] = g
	h.mu.Unlock()
	h.tell(event{What: entered, Guest: o.Guest})
	for _, serve := range servers {
		go serve()
	}
}

// listen runs in the guest's namespace.
func (h *helper) listen(g *inmate, guest handle, addr netip.Addr) (servers []func(), err error) {
	// The audit answers echoes itself, so that each answer has its own tag.
	if err := os.WriteFile("/proc/sys/net/ipv4/icmp_echo_ignore_all", []byte("1"), 0); err != nil {
		return nil, err
	}
	receive := func(network, at string, tagOf func([]byte) []byte) (net.PacketConn, error) {
		conn, err := net.ListenPacket(network, at)
		if err == nil {
			g.open, servers = append(g.open, conn), append(servers, func() { h.receive(guest, conn, tagOf) })
		}
		return conn, err
	}
	for _, port := range []uint16{clientPort, timedPort, steadyPort, steadyPort + 1, steadyPort + 2} {
		at := netip.AddrPortFrom(addr, port).String()
		conn, err := receive("udp4", at, func(b []byte) []byte { return b })
		if err != nil {
			return nil, err
		}
		g.udp[port] = conn.(*net.UDPConn)
		l, err := net.Listen("tcp4", at)
		if err != nil {
			return nil, err
		}
		g.open, servers = append(g.open, l), append(servers, func() { h.accept(guest, l) })
	}
	_, err1 := receive("ip4:icmp", addr.String(), icmpTag)
	_, err2 := receive("ip4:tcp", addr.String(), segmentTag)
	g.raw, err = net.ListenIP(fmt.Sprint("ip4:", unix.IPPROTO_RAW), nil)
	g.open = append(g.open, g.raw)
	return servers, errors.Join(err, err1, err2)
}

func (h *helper) receive(guest handle, conn net.PacketConn, tagOf func([]byte) []byte) {
	for b := make([]byte, 2*fragmented); ; {
		n, from, err := conn.ReadFrom(b)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if tag := tagOf(b[:n]); len(tag) >= tagSize {
			h.tell(event{What: arrived, Guest: guest, Tag: int(binary.BigEndian.Uint64(tag)), Source: addrPort(from)})
		}
	}
}

func addrPort(a net.Addr) netip.AddrPort {
	if ip, raw := a.(*net.IPAddr); raw {
		return netip.AddrPortFrom(netip.MustParseAddr(ip.String()), 0)
	}
	return netip.MustParseAddrPort(a.String())
}

// call opens a connection, and sends its first message.
func (h *helper) call(g *inmate, o order) {
	var conn net.Conn
	h.tell(event{What: left, Tag: o.Tag})
	if within(func() (err error) {
		conn, err = net.DialTimeout("tcp4", o.To.String(), flight)
		return err
	}, g.ns) != nil {
		return
	}
	h.keep(streamEnd{o.Guest, o.Tag}, conn)
	_, _ = conn.Write(o.payload())
	h.readStream(o.Guest, conn, false)
}

func (h *helper) keep(end streamEnd, conn net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.streams[end] = conn
}

func (h *helper) accept(guest handle, l net.Listener) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go h.readStream(guest, conn, true)
	}
}

// readStream reports a connection's messages. It leaves the connection open, so that the audit goes on writing to a broken one.
func (h *helper) readStream(guest handle, conn net.Conn, accepted bool) {
	time.AfterFunc(2*long, func() { conn.Close() }) // if the audit never heard of it
	for b := make([]byte, tagSize); ; accepted = false {
		if _, err := io.ReadFull(conn, b); err != nil {
			return
		}
		tag := int(binary.BigEndian.Uint64(b))
		if accepted {
			h.keep(streamEnd{guest, tag}, conn)
		}
		h.tell(event{What: arrived, Guest: guest, Tag: tag, Source: addrPort(conn.RemoteAddr())})
	}
}

// spray opens flows as fast as one thread can, to fill whatever room its host and its peer's have for them.
func (g *inmate) spray(to netip.AddrPort) {
	from := g.udp[clientPort].LocalAddr().(*net.UDPAddr).AddrPort().Addr()
	for n, until := 0, time.Now().Add(long); time.Now().Before(until); n++ {
		b := udpPacket(netip.AddrPortFrom(from, uint16(1024+n%60000)), netip.AddrPortFrom(to.Addr(), to.Port()+uint16(n/60000)), nil)
		if _, _ = g.raw.WriteToIP(b, &net.IPAddr{IP: to.Addr().AsSlice()}); n%50 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
}
