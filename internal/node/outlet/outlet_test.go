package outlet_test

import (
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/net/ipv4"

	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
	"github.com/palisade-cloud/palisade/internal/node/outlet"
)

func TestMain(m *testing.M) { namespacetest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// deadRack is a link on which no one answers, and the kernel goes on asking for longer than any test runs.
func deadRack(t *testing.T) {
	t.Helper()
	link := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "rack"}, PeerName: "switch"}
	must(t, netlink.LinkAdd(link))
	t.Cleanup(func() { must(t, netlink.LinkDel(link)) })
	must(t, os.WriteFile("/proc/sys/net/ipv4/neigh/rack/retrans_time_ms", []byte("3600000"), 0))
	peer, err := netlink.LinkByName(link.PeerName)
	must(t, err)
	addr, err := netlink.ParseAddr("192.0.2.1/24")
	must(t, err)
	must(t, netlink.AddrAdd(link, addr))
	must(t, netlink.LinkSetUp(peer))
	must(t, netlink.LinkSetUp(link))
}

func listen(t *testing.T, ip net.IP) *net.UDPConn {
	t.Helper()
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: ip})
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	return conn
}

func addr(conn *net.UDPConn) netip.AddrPort { return conn.LocalAddr().(*net.UDPAddr).AddrPort() }

func TestDeadNeighboursHoldUpNoOtherDatagram(t *testing.T) {
	type send func(netip.AddrPort, []byte)
	for name, open := range map[string]func(*net.UDPConn) (send, func()){
		"queued": func(conn *net.UDPConn) (send, func()) {
			q := outlet.NewQueue(conn)
			return q.Send, q.Close
		},
		"posted": func(conn *net.UDPConn) (send, func()) {
			o := outlet.New(conn)
			return func(to netip.AddrPort, b []byte) {
				o.Post([]ipv4.Message{{Buffers: [][]byte{b}, Addr: net.UDPAddrFromAddrPort(to)}})
			}, o.Close
		},
	} {
		t.Run(name, func(t *testing.T) {
			deadRack(t)
			relay, live, b := listen(t, nil), listen(t, net.IPv4(192, 0, 2, 1)), make([]byte, 8)
			must(t, relay.SetWriteBuffer(100<<10))
			send, end := open(relay)
			for n := range byte(40) {
				for range 4 {
					send(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 100 + n}), 1), make([]byte, 30<<10))
				}
				send(addr(live), []byte{n})
				_, from, err := live.ReadFromUDPAddrPort(b)
				if err != nil || b[0] != n || from.Port() != addr(relay).Port() {
					t.Fatalf("behind %d dead neighbours a live one got %d from %v: %v", n+1, b[0], from, err)
				}
				// The kernel would share a port's datagrams out by their senders.
				_, err = listen(t, nil).WriteToUDPAddrPort([]byte{n}, from)
				must(t, err)
				_, err = relay.Read(b)
				must(t, err)
			}
			at := relay.LocalAddr().(*net.UDPAddr)
			if _, err := net.ListenUDP("udp4", at); err == nil {
				t.Error("a second daemon could take the port")
			}
			end()
			relay.Close()
			next, err := net.ListenUDP("udp4", at)
			must(t, err)
			next.Close()
		})
	}
}
