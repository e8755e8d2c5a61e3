package fault

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// link returns host 1's end of a connection to controller 0, and the other end.
func link(t *testing.T, b *Board) (host, controller net.Conn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	host = must(b.Dial(t.Context(), HostToController(1, 0), listener.Addr().String()))
	controller = must(listener.Accept())
	t.Cleanup(func() { host.Close(); controller.Close() })
	return host, controller
}

func on(host record.Host, c Condition) Conditions {
	return Conditions{Hosts: map[record.Host]Condition{host: c}}
}

func expectSilence(t *testing.T, c net.Conn) {
	t.Helper()
	_ = c.SetReadDeadline(time.Now().Add(30 * time.Millisecond))
	if n, err := c.Read(make([]byte, 8)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes and %v across a cut", n, err)
	}
	_ = c.SetReadDeadline(time.Time{})
}

func expect(t *testing.T, c net.Conn, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		t.Fatalf("read %q and %v, want %q", got, err, want)
	}
}

func TestCutHoldsBytesAndTheCloseUntilHealed(t *testing.T) {
	b := NewBoard()
	host, controller := link(t, b)
	must(host.Write([]byte("a")))
	expect(t, controller, "a")

	b.Post(on(1, Condition{Partitioned: true}))
	must(host.Write([]byte("b")))
	must(controller.Write([]byte("c")))
	expectSilence(t, controller)
	expectSilence(t, host)
	b.Post(on(2, Condition{Cut: true}))
	expect(t, controller, "b")
	expect(t, host, "c")

	b.Post(Conditions{Controllers: map[int]Condition{0: {Island: 1}}})
	host.Close()
	expectSilence(t, controller)
	b.Post(Conditions{})
	if _, err := controller.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("after the heal: %v, want the end of the stream", err)
	}
}

func TestCloseEndsAReadAcrossACut(t *testing.T) {
	b := NewBoard()
	host, _ := link(t, b)
	b.Post(on(1, Condition{Cut: true}))
	defer b.Post(Conditions{})
	time.AfterFunc(10*time.Millisecond, func() { host.Close() })
	if _, err := host.Read(make([]byte, 1)); err == nil {
		t.Fatal("read from a closed connection")
	}
}

func TestDelayIsAddedEachWay(t *testing.T) {
	b := NewBoard()
	host, controller := link(t, b)
	c := on(1, Condition{Delay: 10 * time.Millisecond})
	c.RTT = 20 * time.Millisecond
	b.Post(c)
	start := time.Now()
	must(host.Write([]byte("a")))
	expect(t, controller, "a")
	must(controller.Write([]byte("b")))
	expect(t, host, "b")
	if took := time.Since(start); took < 40*time.Millisecond {
		t.Fatalf("the round trip took only %v", took)
	}
}

func TestIslandsLoseDatagramsBothWays(t *testing.T) {
	b := NewBoard()
	var sockets [3]Socket
	var addrs [3]netip.AddrPort
	for i := range sockets {
		udp := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer udp.Close()
		sockets[i], addrs[i] = Socket{udp, b, record.Host(i + 1)}, udp.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	b.Post(Conditions{
		Hosts:   map[record.Host]Condition{1: {Island: 7}, 2: {Island: 7}},
		Sockets: map[netip.AddrPort]record.Host{addrs[0]: 1, addrs[1]: 2},
	})
	must(sockets[0].WriteToUDPAddrPort([]byte("x"), addrs[2]))
	must(sockets[2].WriteToUDPAddrPort([]byte("x"), addrs[0]))
	must(sockets[1].WriteToUDPAddrPort([]byte("y"), addrs[0]))
	expect(t, sockets[0], "y")
	expectSilence(t, sockets[2])
}

func TestClockChangesRateWithoutStepping(t *testing.T) {
	var c Clock
	c.SetRate(4)
	start := c.Now()
	time.Sleep(10 * time.Millisecond)
	c.SetRate(0)
	if shown := c.Now().Sub(start); shown < 40*time.Millisecond || c.Real(time.Second) != time.Second {
		t.Fatalf("the clock advanced by %v, and a second now takes %v", shown, c.Real(time.Second))
	}
}
