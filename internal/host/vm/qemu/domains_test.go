package qemu

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// serveEcho starts a machine outside that sends back what it gets on port 5000.
func serveEcho(t *testing.T, at netip.Addr) {
	hub, err := namespace.OwnHub()
	must(t, err)
	machine, err := hub.Add(at)
	must(t, err)
	var listener net.Listener
	must(t, machine.Do(func() (err error) { listener, err = net.Listen("tcp", ":5000"); return err }))
	t.Cleanup(func() { listener.Close(); machine.Close(); hub.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn) // It ends with the guest's connection.
			}()
		}
	}()
}

func TestAGuestCallsANameAndKeepsItsAddressThroughALiveMove(t *testing.T) {
	resolver, site := namespace.HubAddr(205), namespace.MachineAddr(320)
	c := startMachines(t, 1, 2, "--guest-dns", resolver.String())
	serveEcho(t, site)
	queries, err := net.ListenPacket("udp", netip.AddrPortFrom(resolver, 53).String())
	must(t, err)
	defer queries.Close()
	go dns.ActivateAndServe(nil, queries, dns.HandlerFunc(func(w dns.ResponseWriter, q *dns.Msg) { //nolint:errcheck // It ends with its socket.
		m := new(dns.Msg).SetReply(q)
		m.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Question[0].Name, Rrtype: dns.TypeA, Class: dns.ClassINET, Ttl: 600}, A: site.AsSlice()}}
		_ = w.WriteMsg(m) // The guest fails without it.
	}))
	c.run("", "tenant create red")
	c.run("", "-t red rule replace default egress any to 0.0.0.0/0 egress tcp/5000 to dns:*.pypi.test egress tcp/443 to service:api")
	g := c.create("red", "ci", "host-1", `
		lookup() { nslookup -type=a "$1" 169.254.1.1 | awk '/^Address: 198/ { print $2 }'; }
		echo "other name: [$(lookup evil.test)]"
		echo "too soon: [$(echo hello | nc -w 1 %s 5000)]"
		site=$(lookup files.pypi.test)
		api() { while sleep 0.5; do echo "api $((j += 1)): [$(printf 'GET / HTTP/1.0\r\n\r\n' | timeout 5 nc 169.254.1.1 443 | grep -o 'HTTPS server')]"; done; }
		api &
		echo finished
		i=0; while sleep 0.2; do echo "call $((i += 1)): [$(echo $i | timeout 2 nc $site 5000)]"; done`, site)
	const answered, unanswered = `call \d+: \[(\d+)\]`, `call (\d+): \[\]`
	g.says("other name: []", "too soon: []")
	// The guest has no TLS, but only a controller tells it so.
	const apiAnswered, apiUnanswered = `api (\d+): \[HTTPS server\]`, `api (\d+): \[\]`
	g.awaitMore(answered, 2)
	g.awaitMore(apiAnswered, 1)
	c.run("", "-t red vm move ci host-2")
	g.awaitMore(answered, 3)
	g.awaitMore(apiAnswered, 2)
	c.run("", "-t red rule remove default egress tcp/443 to service:api")
	c.run("", "-t red rule remove default egress tcp/5000 to dns:*.pypi.test")
	g.awaitMore(unanswered, 2)
	g.awaitMore(apiUnanswered, 1)
}
