package kerneltest

import (
	"encoding/json"
	"net"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
	"github.com/palisade-cloud/palisade/internal/host/vm/netns"
)

// upstream is the operator's resolver, which gives one address for every name.
type upstream struct{ asked sync.Map }

const upstreamsAnswer = "192.0.2.80"

func (r *upstream) ServeDNS(w dns.ResponseWriter, q *dns.Msg) {
	r.asked.Store(q.Question[0].Name, true)
	m := new(dns.Msg).SetReply(q)
	m.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Question[0].Name, Rrtype: dns.TypeA, Class: dns.ClassINET, Ttl: 60}, A: net.ParseIP(upstreamsAnswer)}}
	_ = w.WriteMsg(m) // The step fails without it.
}

func (u user) startUpstream(at netip.Addr) *upstream {
	r := new(upstream)
	u.serveDNS(at, r)
	return r
}

func (u user) serveDNS(at netip.Addr, r dns.Handler) {
	addr := netip.AddrPortFrom(at, 53).String()
	udp, err := net.ListenPacket("udp", addr)
	u.ok(err)
	tcp, err := net.Listen("tcp", addr)
	u.ok(err)
	u.Cleanup(func() { _, _ = udp.Close(), tcp.Close() })
	go dns.ActivateAndServe(nil, udp, r) //nolint:errcheck // It ends with its socket.
	go dns.ActivateAndServe(tcp, nil, r) //nolint:errcheck // So does this.
}

// netOf is a way into one of acme's VMs that needs no controller later.
func (u user) netOf(host *local.Host, vm string) *namespace.Net {
	var shown client.VM
	u.ok(json.Unmarshal([]byte(u.run("vm show %s -o json", vm)), &shown))
	key, _ := id.ParseVM(string(shown.ID))
	pid, err := netns.PID(filepath.Join(host.Dir, "namespaces"), key)
	u.ok(err)
	n, err := namespace.Of(pid)
	u.ok(err)
	u.Cleanup(func() { n.Close() })
	return n
}

// digs requires that dig prints each of some texts.
func (u user) digs(vm *namespace.Net, query string, texts ...string) {
	u.Helper()
	var printed []byte
	u.ok(vm.Do(func() (err error) {
		printed, err = exec.CommandContext(u.ctx, "dig", strings.Fields("@169.254.1.1 +timeout=1 +tries=60 "+query)...).Output()
		return err
	}))
	out := strings.Join(strings.Fields(string(printed)), " ")
	for _, text := range texts {
		if !strings.Contains(out+" ", text) {
			u.Errorf("dig %s does not say %q: %s", query, text, out)
		}
	}
}

// getent returns the addresses that glibc finds.
func (u user) getent(vm, name string) []string {
	u.Helper()
	var found []string
	for line := range strings.Lines(u.run("vm exec %s getent ahosts %s", vm, name)) {
		found = append(found, strings.Fields(line)[0])
	}
	return slices.Compact(slices.Sorted(slices.Values(found)))
}

func TestNames(t *testing.T) {
	namespacetest.Needs(t, "nsenter", "dig", "getent")
	u := newUser(t)
	cluster, err := local.Start(u.ctx, local.Config{Dir: u.dir, Binary: self, Voters: 1, Hosts: 3, Pool: "10.64.0.0/26", Kernel: true})
	u.ok(err)
	t.Cleanup(func() { u.ok(cluster.Stop()) })
	step := func(name string, f func(u user)) {
		if !t.Run(name, func(t *testing.T) { f(user{t, u.ctx, u.dir}) }) {
			t.FailNow()
		}
	}
	u.run("tenant create acme")
	u.run("tenant create rival")
	u.create("acme", "app", "host-1")
	db, odd := u.create("acme", "db-1", "host-2"), u.create("acme", "Mail_2.EU", "host-2")
	u.create("rival", "secret", "host-1")
	payroll := u.create("acme", "payroll.corp", "host-2")
	u.run("network set --dns-zones corp.internal")
	// The VMs are older than this agent.
	host, resolverAddr := cluster.Hosts[0], namespace.HubAddr(201)
	resolver := u.startUpstream(resolverAddr)
	u.ok(host.Stop())
	host.Args = append(host.Args, "--guest-dns", namespace.HubAddr(202).String()+","+resolverAddr.String())
	u.ok(host.Start())
	u.run("status --wait 30s")
	app := u.netOf(host, "app")
	has := func(address string) string { return " 0 IN A " + address + " " }

	step("OfOneTenant", func(u user) {
		u.digs(app, "db-1.internal", has(db))
		u.digs(app, "+tcp mail_2.eu.INTERNAL", has(odd))
		u.digs(app, "db-1.internal AAAA", "NOERROR", "ANSWER: 0")
		u.digs(app, "eu.internal", "NOERROR", "ANSWER: 0")
		u.digs(app, "secret.internal", "NXDOMAIN", " 0 IN SOA ")
		if got := u.getent("app", "db-1.internal"); !slices.Equal(got, []string{db}) {
			u.Errorf("glibc finds %v", got)
		}
	})

	step("FollowRenamesAndDeletions", func(u user) {
		u.digs(app, "db-2.internal", "NXDOMAIN")
		next := u.create("acme", "db-2", "host-2")
		u.digs(app, "db-2.internal", has(next))
		u.run("vm update db-1 --name db-old")
		u.digs(app, "db-1.internal", "NXDOMAIN")
		u.run("vm update db-2 --name db-1")
		u.digs(app, "db-1.internal db-old.internal", has(next), has(db))
		u.run("vm delete db-old")
		u.digs(app, "db-old.internal", "NXDOMAIN")
		db = next
	})

	const members = 36 // A datagram of 512 bytes holds 29.
	step("OfAGroupTooLargeForADatagram", func(u user) {
		u.run("group create web")
		u.digs(app, "web.group.internal", "NXDOMAIN")
		u.run("vm create web --count %d --group web --memory 16", members)
		if got := u.getent("app", "web.group.internal"); len(got) != members {
			u.Errorf("glibc finds %v", got)
		}
	})

	step("OthersGoWhereTheRulesAllow", func(u user) {
		const resolvers = "198.18.0.200/29"
		u.digs(app, "example.com", upstreamsAnswer)
		u.digs(app, "corp.internal", upstreamsAnswer)
		u.digs(app, "+tcp mirror.corp.internal", upstreamsAnswer)
		u.digs(app, "payroll.corp.internal", has(payroll))
		u.digs(app, "+dnssec mirror.other.internal", "NXDOMAIN", "flags: do;")
		for shut, open := range map[string]string{
			"block add " + resolvers:                      "block remove " + resolvers,
			"vm quarantine app":                           "vm unquarantine app",
			"rule remove default egress any to 0.0.0.0/0": "rule add default egress any to 0.0.0.0/0",
		} {
			u.run("%s", shut)
			for _, query := range []string{"leak.example.com", "+tcp leak.example.com", "leak.corp.internal"} {
				u.digs(app, query, "REFUSED", "may not call the resolver")
			}
			u.digs(app, "db-1.internal", has(db))
			u.run("%s", open)
		}
		resolver.asked.Range(func(name, _ any) bool {
			if name != "example.com." && name != "corp.internal." && name != "mirror.corp.internal." {
				u.Errorf("the operator's resolver was asked for %s", name)
			}
			return true
		})
	})

	// The other two hosts are a majority of the witnesses, so it does not matter how long this machine takes to start an agent.
	step("OutlastAnOutageAndARestart", func(u user) {
		namesHold := func() {
			u.digs(app, "db-1.internal web.group.internal", has(db), "ANSWER: 36")
			u.digs(app, "unused.internal", "SERVFAIL", "no controller answers")
			u.digs(app, "corp.internal", upstreamsAnswer)
			u.digs(app, "unused.corp.internal", upstreamsAnswer)
			u.digs(app, "payroll.corp.internal", has(payroll))
		}
		u.ok(cluster.Await(u.ctx, "three witnesses", func(s *client.Status) bool { return len(s.Witnesses) == 3 }))
		u.ok(cluster.Controllers[0].Stop())
		namesHold()
		for _, away := range []time.Duration{0, timing.Lease} {
			u.ok(host.Stop())
			time.Sleep(away)
			u.ok(host.Start())
			namesHold()
		}
		u.ok(cluster.Controllers[0].Start())
	})
}
