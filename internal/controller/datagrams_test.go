package controller

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/outlet"
)

// wildcardPoster sends a batch from a controller that listens everywhere, to a host on the loopback.
func wildcardPoster(t testing.TB, address string, batch int) (post func(), host *net.UDPConn, c *controller) {
	own, host := apitest.Must(listenForDatagrams(t.Context(), "0.0.0.0:0")), apitest.Must(listenForDatagrams(t.Context(), "127.0.0.1:0"))
	socket := apitest.Must(outlet.Beside(own))
	t.Cleanup(func() { socket.Close(); own.Close(); host.Close() })
	c = &controller{Config: Config{Node: new(home.Controller)}}
	c.Node.Listen, c.Node.Advertise = apitest.Must(node.ParseAddresses("0.0.0.0")), apitest.Must(node.ParseAddresses(address))
	p := c.newPoster(socket)
	datagrams := slices.Repeat([]replica.Datagram{{Addr: policy.EndpointFrom(host.LocalAddr().(*net.UDPAddr).AddrPort()), Data: make([]byte, 100)}}, batch)
	return func() { p.post(datagrams) }, host, c
}

func TestAWildcardControllerSendsFromItsOwnAddress(t *testing.T) {
	for address, want := range map[string]string{"127.0.0.2": "127.0.0.2", "203.0.113.77": "127.0.0.1"} { // The latter is a router's.
		post, host, _ := wildcardPoster(t, address, 1)
		post()
		if _, from, err := host.ReadFromUDPAddrPort(make([]byte, 100)); err != nil || from.Addr() != netip.MustParseAddr(want) {
			t.Errorf("with the address %s it sent from %v: %v", address, from, err)
		}
	}
}

// To change a machine's addresses takes root, so the controller's own is changed in their place.
func TestAWildcardControllerFollowsAnAddressThatComesAndGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const absent, present = "203.0.113.77", "127.0.0.2"
		post, host, c := wildcardPoster(t, absent, 1)
		for _, address := range []string{absent, present, absent} {
			c.Node.Advertise = apitest.Must(node.ParseAddresses(address))
			time.Sleep(sourceLife)
			post()
			if _, from, err := host.ReadFromUDPAddrPort(make([]byte, 100)); err != nil || (from.Addr().String() == present) != (address == present) {
				t.Fatalf("with the address %s it sent from %v: %v", address, from, err)
			}
		}
	})
}

func BenchmarkPost(b *testing.B) {
	for name, address := range map[string]string{"with a source": "127.0.0.1", "without": "203.0.113.77"} {
		b.Run(name, func(b *testing.B) {
			post, _, _ := wildcardPoster(b, address, 64)
			for b.Loop() {
				post()
			}
		})
	}
}
