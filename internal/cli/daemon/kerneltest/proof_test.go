package kerneltest

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// No VM counts the drop of a packet for an address that no VM has, and a host that is cut off cannot be asked for its counters.
// So these helpers wait for markers that queue behind the packet at every hop, and then ask the VMs whether it has arrived.

// guest names a VM.
type guest struct{ tenant, name string }

// deliver returns once the packets that send sends have arrived or have been dropped.
// The kernel carries a packet on the CPU that sent it, in the order of its arrival, so the markers are sent on that CPU too.
func (u user) deliver(send func() error) {
	u.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, one unix.CPUSet
	u.ok(unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	u.ok(unix.SchedSetaffinity(0, &one))
	defer func() { u.ok(unix.SchedSetaffinity(0, &allowed)) }()

	loopback, err := net.ListenPacket("udp4", "127.0.0.1:0")
	u.ok(err)
	defer loopback.Close()
	u.ok(send())
	const hops = 36 // These allow for the neighbours that may have to be asked for on the way.
	marker := make([]byte, 1)
	for range hops {
		_, err := loopback.WriteTo(marker, loopback.LocalAddr())
		u.ok(err)
		_, _, err = loopback.ReadFrom(marker)
		u.ok(err)
	}
}

// watch has VMs count what comes to their web servers from a port. The function that it returns names those that have got any.
func (u user) watch(port int, guests ...guest) (reached func() string) {
	u.Helper()
	nft := func(g guest, command string) string {
		return u.run("-t %s vm exec %s nft %s", g.tenant, g.name, command)
	}
	table := fmt.Sprint("table ip from", port)
	for _, g := range guests {
		// An earlier watch may have had the port.
		nft(g, fmt.Sprintf("add %[1]s; delete %[1]s; %[1]s { chain c { type filter hook prerouting priority 0; tcp sport %d tcp dport 80 counter; }; }", table, port))
	}
	return func() string {
		var names []string
		for _, g := range guests {
			if !strings.Contains(nft(g, "list "+table), "counter packets 0 ") {
				names = append(names, g.tenant+"/"+g.name)
			}
		}
		return strings.Join(names, " ")
	}
}

// callReaches sends the first packet of one connection to an address, and names those of the VMs that get it.
func (u user) callReaches(in *namespace.Net, from netip.Addr, to string, guests ...guest) string {
	u.Helper()
	var socket int
	u.ok(in.Do(func() (err error) {
		socket, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		return err
	}))
	defer unix.Close(socket)
	u.ok(unix.Bind(socket, &unix.SockaddrInet4{Addr: from.As4()}))
	bound, err := unix.Getsockname(socket)
	u.ok(err)
	reached := u.watch(bound.(*unix.SockaddrInet4).Port, guests...)
	u.deliver(func() error {
		if err := unix.Connect(socket, &unix.SockaddrInet4{Addr: netip.MustParseAddr(to).As4(), Port: 80}); !errors.Is(err, unix.EINPROGRESS) {
			return err
		}
		return nil
	})
	return reached()
}

const headRequest = "HEAD / HTTP/1.1\r\nHost: site\r\n\r\n"

// request sends a request on an open connection. The function that it returns names those of the VMs that have got it.
func (u user) request(conn net.Conn, guests ...guest) (reached func() string) {
	u.Helper()
	reached = u.watch(conn.LocalAddr().(*net.TCPAddr).Port, guests...)
	u.deliver(func() error {
		_, err := fmt.Fprint(conn, headRequest)
		return err
	})
	return reached
}

func (u user) expectReached(what, got, want string) {
	u.Helper()
	if got != want {
		u.Errorf("%s reaches %q, want %q", what, got, want)
	}
}
