package fault

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

var (
	controllerAddr = netip.MustParseAddrPort("127.0.0.1:100")
	hostAddrs      = map[record.Host]netip.AddrPort{1: netip.MustParseAddrPort("127.0.0.1:1"), 2: netip.MustParseAddrPort("127.0.0.1:2")}
)

func boardWith(c Conditions) *Board {
	b := NewBoard()
	c.ControllerAddrs, c.Sockets = []netip.AddrPort{controllerAddr}, map[netip.AddrPort]record.Host{hostAddrs[1]: 1}
	b.Post(c)
	return b
}

func TestEachFaultReachesDatagrams(t *testing.T) {
	const d = time.Second
	lost, late, mixed := Passage{lost: true}, Passage{delay: d}, Passage{scramble: d}
	onController := func(c Condition) Conditions { return Conditions{Controllers: map[int]Condition{0: c}} }
	zones := func(host2, controller Zone) Conditions {
		return Conditions{Zones: &Zones{
			RTT: 2 * d, OfHost: map[record.Host]Zone{1: 1, 2: host2}, OfController: map[int]Zone{0: controller},
			OfSocket: map[netip.AddrPort]Zone{hostAddrs[1]: 1, hostAddrs[2]: host2},
		}}
	}
	// To the controller, from it, to host 2, and from host 2 at its end and at this one.
	for name, c := range map[string]struct {
		Conditions
		want [5]Passage
	}{
		"none":                       {},
		"rtt":                        {Conditions{RTT: 2 * d}, [5]Passage{late, late, late, late}},
		"partition":                  {on(1, Condition{Partitioned: true}), [5]Passage{lost, lost}},
		"cut":                        {on(1, Condition{Cut: true}), [5]Passage{lost, lost, lost, lost, lost}},
		"isolate":                    {on(1, Condition{Island: 1}), [5]Passage{lost, lost, lost, lost}},
		"mute":                       {on(1, Condition{Island: 1, Hears: true}), [5]Passage{0: lost, 2: lost}},
		"deaf":                       {on(1, Condition{Island: 1, Heard: true}), [5]Passage{1: lost, 3: lost}},
		"controller in another zone": {zones(1, 2), [5]Passage{late, late}},
		"host in another zone":       {zones(2, 1), [5]Passage{2: late, 3: late}},
		"slow":                       {on(1, Condition{Delay: d}), [5]Passage{late, late, late, late}},
		"scramble":                   {on(1, Condition{Scramble: d}), [5]Passage{1: mixed, 4: mixed}},
		"controller partitioned":     {onController(Condition{Partitioned: true}), [5]Passage{}},
		"controller isolated":        {onController(Condition{Island: 1}), [5]Passage{lost, lost}},
		"controller slow":            {onController(Condition{Delay: d}), [5]Passage{late, late}},
		"controller scrambled":       {onController(Condition{Scramble: d}), [5]Passage{1: mixed}},
		"loss":                       {Conditions{PacketLoss: 1}, [5]Passage{{loss: 1}, {loss: 1}, {loss: 1}, {loss: 1}}},
	} {
		b := boardWith(c.Conditions)
		got := [5]Passage{b.Outbound(1, controllerAddr), b.Inbound(1, controllerAddr), b.Outbound(1, hostAddrs[2]), b.Outbound(2, hostAddrs[1]), b.Inbound(1, hostAddrs[2])}
		if got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAScrambleReordersAndDoubles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var got []byte
		datagram := make([]byte, 1)
		for datagram[0] = range byte(200) {
			Passage{scramble: time.Second}.Carry(datagram, func(p []byte) {
				mu.Lock()
				defer mu.Unlock()
				got = append(got, p...)
			})
		}
		time.Sleep(time.Second + 1)
		mu.Lock()
		defer mu.Unlock()
		if distinct := slices.Compact(slices.Sorted(slices.Values(got))); len(distinct) != 200 || len(got) == 200 || slices.IsSorted(got) {
			t.Errorf("got %v", got)
		}
	})
}

func TestALargeDatagramIsLostWithAnyOfItsFragments(t *testing.T) {
	for size, want := range map[int]int{packetRoom: 90_000, 3*packetRoom + 1: 65_610} {
		arrived, datagram := 0, make([]byte, size)
		for range 100_000 {
			Passage{loss: 0.1}.Carry(datagram, func([]byte) { arrived++ })
		}
		if arrived < want-2000 || arrived > want+2000 {
			t.Errorf("%d bytes: %d arrived, want about %d", size, arrived, want)
		}
	}
}

func TestNoFaultAllocatesNothing(t *testing.T) {
	b := boardWith(Conditions{})
	if n := testing.AllocsPerRun(100, func() { _ = b.Inbound(1, controllerAddr).Direct() && b.Outbound(1, controllerAddr).Direct() }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestLossMakesAStreamRetransmitEachWay(t *testing.T) {
	var plain net.ListenConfig
	plain.SetMultipathTCP(false)
	listener := must(plain.Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	b, addr := NewBoard(), listener.Addr().(*net.TCPAddr).AddrPort()
	b.Post(Conditions{PacketLoss: 0.02, ControllerAddrs: []netip.AddrPort{addr}})
	if err := LoseAtServer(t.Context(), os.Getpid(), addr.Port(), 0.02); errors.Is(err, unix.EPERM) && os.Geteuid() != 0 {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	host := must(b.Dial(t.Context(), HostToController(1, 0), addr.String()))
	defer host.Close()
	controller := must(listener.Accept())
	defer controller.Close()
	resent := func(c net.Conn) (n uint32) {
		_ = must(c.(syscall.Conn).SyscallConn()).Control(func(fd uintptr) {
			n = must(unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)).Total_retrans
		})
		return n
	}
	go io.Copy(controller, struct{ io.Reader }{controller}) //nolint:errcheck // It ends with the connection.
	for i := 0; resent(host) == 0 || resent(controller) == 0; i++ {
		if i == 5000 {
			t.Fatalf("%d and %d packets were sent again", resent(host), resent(controller))
		}
		must(host.Write([]byte("a")))
		expect(t, host, "a")
	}
}
