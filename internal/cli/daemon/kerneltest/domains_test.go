package kerneltest

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

// directory is an operator's resolver with a few names, all behind one alias and with no TTL.
type directory struct {
	addrs map[string]netip.Addr
	asked sync.Map
}

func (d *directory) ServeDNS(w dns.ResponseWriter, q *dns.Msg) {
	name := q.Question[0].Name
	d.asked.Store(name, true)
	m := new(dns.Msg).SetReply(q)
	if addr, known := d.addrs[name]; !known {
		m.Rcode = dns.RcodeServerFailure
	} else if q.Question[0].Qtype == dns.TypeA {
		m.Answer = []dns.RR{
			&dns.CNAME{Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeCNAME, Class: dns.ClassINET}, Target: "edge.cdn.test."},
			&dns.A{Hdr: dns.RR_Header{Name: "edge.cdn.test.", Rrtype: dns.TypeA, Class: dns.ClassINET}, A: addr.AsSlice()},
		}
	}
	_ = w.WriteMsg(m) // The step fails without it.
}

// webSite starts a machine outside that serves the web.
func (u user) webSite(hub *namespace.Hub, n int) netip.Addr {
	machine, err := hub.Add(namespace.MachineAddr(n))
	u.ok(err)
	u.Cleanup(func() { machine.Close() })
	u.ok(machine.Do(func() error { return serveWeb(u, ":80") }))
	return namespace.MachineAddr(n)
}

// keptOpen returns a function that makes one more request on a VM's connection, and reports whether it was answered.
func (u user) keptOpen(vm *namespace.Net, to netip.Addr) func(patience time.Duration) bool {
	var conn net.Conn
	u.ok(vm.Do(func() (err error) { conn, err = net.Dial("tcp", netip.AddrPortFrom(to, 80).String()); return err }))
	u.Cleanup(func() { conn.Close() })
	replies := bufio.NewReader(conn)
	return func(patience time.Duration) bool {
		u.ok(conn.SetDeadline(time.Now().Add(patience)))
		fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: site\r\n\r\n")
		reply, err := http.ReadResponse(replies, nil)
		return err == nil && reply.Body.Close() == nil
	}
}

// It is not parallel, since the hub has one place for each host.
func TestAVMReachesOnlyTheNamesOfItsRules(t *testing.T) {
	namespacetest.Needs(t, "nsenter", "dig", "curl", "nft")
	u, resolverAddr := newUser(t), namespace.HubAddr(203)
	cluster := u.startCluster(local.Config{Voters: 1, Hosts: 2, Kernel: true, AgentArgs: []string{"--guest-dns", resolverAddr.String()}})
	hub, err := namespace.OwnHub()
	u.ok(err)
	defer hub.Close()
	api, files, evil := u.webSite(hub, 310), u.webSite(hub, 311), u.webSite(hub, 312)
	u.run("tenant create acme")
	u.run("tenant create rival")
	u.run("rule replace default egress any to 0.0.0.0/0 egress tcp/80 to dns:api.github.test egress tcp/80 to dns:*.pypi.test")
	u.run("-t rival rule add default ingress tcp/80 from 0.0.0.0/0")
	u.create("acme", "ci", "host-1")
	rival := u.create("rival", "web", "host-1")
	u.start("-t rival vm exec web %s %s", self, webServer).await("listening")
	resolver := &directory{addrs: map[string]netip.Addr{
		"api.github.test.": api, "a.files.pypi.test.": files, "evil.test.": evil, "pypi.test.": evil,
		"rival.pypi.test.": netip.MustParseAddr(rival), "host.pypi.test.": cluster.Hosts[1].Address,
	}}
	u.serveDNS(resolverAddr, resolver)
	host := cluster.Hosts[0]
	ci := u.netOf(host, "ci")
	fetches := func(site string, want bool) {
		t.Helper()
		patience := map[bool]int{true: 60, false: 1}[want]
		if out, _ := u.command("vm exec ci curl -s --noproxy * -m %d http://%s", patience, site).CombinedOutput(); strings.Contains(string(out), "hello") != want {
			t.Errorf("a call of %s gives %q", site, out)
		}
	}
	shows := func(command string, patterns ...string) {
		t.Helper()
		out := u.run("%s", command)
		for _, p := range patterns {
			if !regexp.MustCompile(p).MatchString(out) {
				t.Errorf("%s does not show %q:\n%s", command, p, out)
			}
		}
	}

	fetches("api.github.test", true)
	fetches("a.files.pypi.test", true)
	if out := u.run("vm drops ci"); !strings.Contains(out, "dropped nothing") {
		t.Errorf("some packet came too soon:\n%s", out)
	}
	for _, site := range []string{"evil.test", evil.String(), "rival.pypi.test", "host.pypi.test"} {
		fetches(site, false)
	}
	u.digs(ci, "+tcp pypi.test", "REFUSED", "no rule allows this name")
	u.digs(ci, "edge.cdn.test", "REFUSED")
	u.digs(ci, "broken.pypi.test", "SERVFAIL")
	for _, name := range []string{"evil.test.", "pypi.test.", "edge.cdn.test."} {
		if _, asked := resolver.asked.Load(name); asked {
			t.Errorf("the operator's resolver was asked for %s", name)
		}
	}
	kept, cut := u.keptOpen(ci, api), u.keptOpen(ci, files)
	shows("vm drops ci", `evil.test +\d+ .* no_egress_rule`)
	shows("vm flows ci", `api.github.test \(`+api.String()+`\).* established .*default: egress tcp/80 to dns:api.github.test`,
		`a.files.pypi.test .*dns:\*.pypi.test`, `udp/53 +evil.test `, `host.pypi.test .* reserved`)

	t.Log("flows outlive an agent and an outage, and a VM looks up its names meanwhile")
	host.Kill()
	u.ok(host.Start())
	u.run("rule add default ingress tcp/22 from default")
	u.run("status --wait 30s") // Only a host that has a lease keeps one in an outage.
	u.ok(cluster.Controllers[0].Stop())
	u.digs(ci, "api.github.test", api.String())
	if !kept(time.Minute) || !cut(time.Minute) || !u.keptOpen(ci, files)(time.Minute) {
		t.Error("a flow has ended")
	}
	u.ok(cluster.Controllers[0].Start())

	t.Log("one change hands a flow to another name, and cuts the other")
	u.run("rule replace default egress tcp/80 to dns:api.github.test egress tcp/80 to dns:*.github.test")
	u.run("rule remove default egress tcp/80 to dns:*.pypi.test")
	if !kept(time.Minute) || cut(time.Second) {
		t.Error("the wrong flow goes on")
	}
	u.digs(ci, "a.files.pypi.test", "REFUSED")
	shows("vm flows ci", `a.files.pypi.test .* cut `)
	u.run("vm quarantine ci")
	u.digs(ci, "api.github.test", "REFUSED")
}

// BenchmarkLookup times a VM's queries from end to end. Each has a new name, whose address the filter must learn.
func BenchmarkLookup(b *testing.B) {
	namespacetest.Needs(b, "nsenter")
	u, resolverAddr := newUser(b), namespace.HubAddr(204)
	cluster := u.startCluster(local.Config{Voters: 1, Hosts: 1, Kernel: true, AgentArgs: []string{"--guest-dns", resolverAddr.String()}})
	u.serveDNS(resolverAddr, new(upstream))
	u.run("tenant create acme")
	u.run("rule replace default egress any to 0.0.0.0/0 egress tcp/443 to dns:*.pypi.test")
	u.create("acme", "ci", "host-1")
	var conn *dns.Conn
	u.ok(u.netOf(cluster.Hosts[0], "ci").Do(func() (err error) { conn, err = dns.Dial("udp", "169.254.1.1:53"); return err }))
	defer conn.Close()
	var took []time.Duration
	for tick := time.Tick(2 * time.Millisecond); b.Loop(); {
		<-tick
		m, rtt, err := new(dns.Client).ExchangeWithConn(new(dns.Msg).SetQuestion(fmt.Sprintf("n%d.files.pypi.test.", len(took)), dns.TypeA), conn)
		if err != nil || len(m.Answer) != 1 {
			b.Fatal(m, err)
		}
		took = append(took, rtt)
	}
	b.ReportMetric(float64(took[0].Microseconds()), "first-µs")
	slices.Sort(took)
	for unit, permille := range map[string]int{"p50-µs": 500, "p99-µs": 990, "max-µs": 1000} {
		b.ReportMetric(float64(took[(len(took)-1)*permille/1000].Microseconds()), unit)
	}
}
