package kerneltest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

const espClient = "be-an-esp-client"

// callGateway sends one ESP packet, and waits for it to come back.
func callGateway(gateway, text string) error {
	conn, err := net.Dial("ip4:50", gateway)
	if err != nil {
		return err
	}
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	if _, err := conn.Write([]byte(text)); err != nil {
		return err
	}
	answer := make([]byte, 1500)
	n, _, err := conn.(*net.IPConn).ReadFrom(answer)
	fmt.Printf("%s\n", answer[:n])
	return err
}

// routerConfig is for the hub. It learns the hub's own routes, to find the hosts by.
const routerConfig = `
router id 198.18.0.1;
protocol device {}
protocol kernel { learn; scan time 1; ipv4 { import all; export where source = RTS_BGP; }; }
protocol bgp { local 198.18.0.1 as 64512; neighbor range 198.18.1.0/24 as 64512; error wait time 1, 5; ipv4 { import all; export none; }; }
`

func (u user) startBIRD(in *namespace.Net, name, config string) {
	path := filepath.Join(u.dir, name)
	u.ok(os.WriteFile(path+".conf", []byte(config), 0o600))
	bird := exec.CommandContext(u.ctx, "bird", "-f", "-c", path+".conf", "-s", path+".ctl")
	bird.Stderr = os.Stderr
	u.ok(in.Do(bird.Start))
	u.Cleanup(func() { _, _ = bird.Process.Kill(), bird.Wait() })
}

// awaitRoute waits until the router sends the address to this host alone, or with nil to none.
func (u user) awaitRoute(address string, to *local.Host) {
	u.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		out, err := exec.Command("ip", "route", "show", address).Output()
		u.ok(err)
		if to == nil && len(out) == 0 || to != nil && strings.Contains(string(out), "via "+to.Address.String()+" ") {
			u.Logf("after %v the router has %q", time.Since(began).Round(time.Millisecond), out)
			return
		}
		if time.Since(began) > 30*time.Second {
			u.Fatalf("the router has %q for %s", out, address)
		}
	}
}

// atTheHub gives the router a chain of its own, until the step ends.
func (u user) atTheHub(hook, rules string, args ...any) {
	u.Helper()
	table := "table ip " + filepath.Base(u.Name())
	nft := exec.Command("nft", "-f", "-")
	nft.Stdin = strings.NewReader(fmt.Sprintf("%s { chain c { %s; %s; }; }", table, hook, fmt.Sprintf(rules, args...)))
	u.ok(nft.Run())
	u.Cleanup(func() { u.ok(exec.Command("nft", "delete "+table).Run()) })
}

// It is not parallel, since the hub has one place for each host.
func TestFloatingAddresses(t *testing.T) {
	namespacetest.Needs(t, "nsenter", "ping", "curl", "nft", "bird")
	u := newUser(t)
	cluster, err := local.Start(u.ctx, local.Config{Dir: u.dir, Binary: self, Voters: 1, Hosts: 3, Pool: "10.64.0.0/24", Kernel: true})
	u.ok(err)
	t.Cleanup(func() { u.ok(cluster.Stop()) })
	hub, err := namespace.OwnHub()
	u.ok(err)
	defer hub.Close()
	outsideAddr := namespace.MachineAddr(300)
	outside, err := hub.Add(outsideAddr)
	u.ok(err)
	defer outside.Close()
	u.startBIRD(hub.Net, "router", routerConfig)
	config, err := os.ReadFile("../../../../packaging/bird.conf")
	u.ok(err)
	for i, h := range cluster.Hosts {
		u.startBIRD(h.Net, fmt.Sprint("bird", i), strings.Replace(string(config), "198.18.1.1", h.Address.String(), 1))
	}

	u.run("pool add 203.0.113.0/31 --floating")
	u.run("network set --floating-rest 0s") // Only the barriers then keep two tenants from having one address.
	for _, tenant := range []string{"acme", "rival"} {
		u.run("tenant create %s", tenant)
		u.run("-t %s rule add default ingress tcp/80 from 0.0.0.0/0", tenant)
	}
	own := map[string]string{}
	for _, vm := range [][3]string{{"acme", "blue", "host-1"}, {"acme", "green", "host-2"}, {"acme", "red", "host-3"}, {"rival", "spy", "host-1"}} {
		own[vm[1]] = u.create(vm[0], vm[1], vm[2])
		u.start("-t %s vm exec %s %s %s", vm[0], vm[1], self, webServer).await("listening")
	}
	const site, spySite = "203.0.113.0", "203.0.113.1"
	u.run("floating take blue")
	u.run("-t rival floating take spy")

	// curl returns the VM that answers the outside, and sees the caller's own address.
	curl := func(address, seconds string) (vm string) {
		var out []byte
		_ = outside.Do(func() (err error) {
			out, err = exec.Command("curl", "-s", "--noproxy", "*", "-m", seconds, "http://"+address).Output()
			return err
		})
		for name, addr := range own {
			if strings.HasPrefix(string(out), "hello "+outsideAddr.String()+":") && strings.Contains(string(out), "from "+addr+":") {
				return name
			}
		}
		return string(out)
	}
	curlFinds := func(u user, address, vm string) {
		u.Helper()
		if got := curl(address, "20"); got != vm {
			u.Errorf("curl %s is answered by %q, want %q", address, got, vm)
		}
	}
	blue, green, red, spy := guest{"acme", "blue"}, guest{"acme", "green"}, guest{"acme", "red"}, guest{"rival", "spy"}
	callReaches := func(u user, address, want string) {
		u.Helper()
		u.expectReached("a call to "+address, u.callReaches(outside, outsideAddr, address, blue, green, red, spy), want)
	}
	// hold opens a connection from the outside, which has been answered once.
	hold := func(u user, address string) (conn net.Conn) {
		u.ok(outside.Do(func() (err error) { conn, err = net.Dial("tcp", address+":80"); return err }))
		u.Cleanup(func() { conn.Close() })
		u.ok(conn.SetReadDeadline(time.Now().Add(20 * time.Second)))
		fmt.Fprint(conn, headRequest)
		_, err := conn.Read(make([]byte, 1500))
		u.ok(err)
		return conn
	}
	allLeased := func(u user) {
		u.ok(cluster.Await(u.ctx, "a new lease", func(s *client.Status) bool { return s.Hosts[client.LeaseHeld] == 3 }))
	}
	step := func(name string, f func(u user)) {
		if !t.Run(name, func(t *testing.T) { f(user{t, u.ctx, u.dir}) }) {
			t.FailNow()
		}
	}

	step("BothWays", func(u user) {
		u.awaitRoute(site, cluster.Hosts[0])
		u.awaitRoute(spySite, cluster.Hosts[0])
		curlFinds(u, site, "blue")
		u.ok(outside.Do(func() error { return serveWeb(t, ":80") }))
		if out := u.run("vm exec blue curl -sS --noproxy * http://%s", outsideAddr); !strings.Contains(out, "hello "+site+":") {
			u.Errorf("curl got %q", out)
		}
		u.run("vm exec blue ping -n -c 1 -W 20 -s 5000 %s", outsideAddr)
	})

	// If this failed, the other steps could miss a leak.
	step("TheMarkersOvertakeNoPacket", func(u user) {
		for range 3 {
			callReaches(u, site, "acme/blue")
			u.expectReached("a request", u.request(hold(u, spySite), spy)(), "rival/spy")
		}
	})

	step("ARemovedPoolIsTheOutsideAgain", func(u user) {
		u.run("pool add %s", outsideAddr)
		u.pingIsDropped("acme", "green", outsideAddr, "green")
		u.run("pool remove %s", outsideAddr)
		u.run(oneEcho, "green", outsideAddr)
	})

	step("TwoTenantsSendESPToOneGateway", func(u user) {
		var gateway net.PacketConn
		u.ok(outside.Do(func() (err error) { gateway, err = net.ListenPacket("ip4:50", ""); return err }))
		defer gateway.Close()
		go func() {
			packet := make([]byte, 1500)
			for n, from, err := gateway.ReadFrom(packet); err == nil; n, from, err = gateway.ReadFrom(packet) {
				_, _ = gateway.WriteTo(fmt.Appendf(nil, "%s from %s", packet[:n], from), from)
			}
		}()
		for range 2 {
			for _, c := range [][3]string{{"acme", "blue", site}, {"rival", "spy", spySite}} {
				if out := u.run("-t %s vm exec %s %s %s %s %s", c[0], c[1], self, espClient, outsideAddr, c[0]); out != c[0]+" from "+c[2]+"\n" {
					u.Errorf("%s got %q", c[0], out)
				}
			}
		}
	})

	step("FromInside", func(u user) {
		u.create("rival", "mole", "host-1")
		u.run("rule add default ingress icmp from 0.0.0.0/0")
		hostOf := func(n int) string { return cluster.Hosts[n].Address.String() }
		for caller, seenAs := range map[guest]string{blue: site, spy: spySite, green: hostOf(1), {"rival", "mole"}: hostOf(0)} {
			if out := u.run("-t %s vm exec %s curl -sS -m 20 --noproxy * http://%s", caller.tenant, caller.name, site); !strings.Contains(out, "hello "+seenAs+":") {
				u.Errorf("%v got %q", caller, out)
			}
			u.run("-t %s vm exec %s ping -n -c 1 -W 20 %s", caller.tenant, caller.name, site)
		}
	})

	step("TheWall", func(u user) {
		u.run("rule add default ingress tcp/80 from 198.18.0.0/15")
		u.run("rule remove default ingress tcp/80 from 0.0.0.0/0")
		curlFinds(u, site, "blue")
		u.countsDrops("acme", "blue", 1, u.call("rival", "spy", site))
		u.countsDrops("acme", "blue", 1, u.call("rival", "mole", site))
		u.countsDrops("acme", "blue", 1, u.call("acme", "green", site))
		u.run("rule add default ingress tcp/80 from 0.0.0.0/0")
		u.countsDrops("rival", "spy", 1, u.call("rival", "spy", own["blue"]))
	})

	step("Quarantine", func(u user) {
		for _, whole := range []string{"vm", "tenant"} {
			conn := hold(u, site)
			u.run("%s quarantine %s", whole, site)
			u.countsDrops("acme", "blue", 1, func() { u.expectReached("a request in the "+whole+"'s quarantine", u.request(conn, blue)(), "") })
			u.countsDrops("acme", "blue", 1, func() { callReaches(u, site, "") })
			u.pingIsDropped("acme", "blue", outsideAddr, "blue")
			curlFinds(u, spySite, "spy")
			u.run("%s unquarantine %s", whole, site)
			curlFinds(u, site, "blue")
		}
	})

	step("Block", func(u user) {
		conn := hold(u, site)
		u.run("block add %s", outsideAddr)
		u.countsDrops("acme", "blue", 1, func() { u.expectReached("a request from a blocked address", u.request(conn, blue)(), "") })
		u.pingIsDropped("acme", "blue", outsideAddr, "blue")
		u.pingIsDropped("acme", "green", outsideAddr, "green") // It is masqueraded.
		u.expectDropped("green", "blocked")
		curlFinds(u, spySite, "spy")
		u.run("block remove %s", outsideAddr)
		curlFinds(u, site, "blue")
	})

	step("MoveUnderCurl", func(u user) {
		conn := hold(u, site)
		move := u.command("floating attach %s green", site)
		u.ok(move.Start())
		moved, began := make(chan error, 1), time.Now()
		go func() { moved <- move.Wait() }()
		for greens := 0; greens < 20 && u.ctx.Err() == nil; {
			confirmed := len(moved) > 0
			switch vm := curl(site, "0.1"); {
			case vm == "green":
				greens++
				if greens == 1 {
					u.Logf("green answers %v after the command began", time.Since(began).Round(time.Millisecond))
				}
			case vm != "" && (vm != "blue" || confirmed || greens > 0):
				u.Fatalf("%q answers after %d of green's answers; the move is confirmed: %v", vm, greens, confirmed)
			}
		}
		u.ok(<-moved)
		u.awaitRoute(site, cluster.Hosts[1])
		u.expectReached("a request on a connection from before the move", u.request(conn, blue)(), "")
		if out := u.run("vm exec blue curl -sS --noproxy * http://%s", outsideAddr); !strings.Contains(out, "hello "+cluster.Hosts[0].Address.String()) {
			u.Errorf("once it has lost the address, curl gets %q", out)
		}
	})

	step("AgentRestart", func(u user) {
		// The count outlasts a lease, so the new agent must have renewed the route.
		ping := u.start("vm exec green ping -n -i 0.02 %s", outsideAddr)
		ping.await("icmp_seq=1 ttl=")
		cluster.Hosts[1].Kill()
		u.ok(cluster.Hosts[1].Start())
		ping.answeredUpTo(350)
	})

	step("ReuseWhileItsAgentIsFrozen", func(u user) {
		u.ok(cluster.Hosts[1].Freeze())
		u.run("floating detach %s --no-wait", site)
		u.run("floating release %s --no-wait", site)
		u.run("-t rival floating detach %s", spySite)
		u.fails("waiting for hosts", "-t rival floating take spy")
		u.run("rule add default ingress icmp from default") // a grant returns once the detachment has cleared
		callReaches(u, site, "")
		u.run("-t rival floating take spy")
		u.awaitRoute(site, cluster.Hosts[0])
		curlFinds(u, site, "spy")
		// With no other route in the way, the frozen host's must be seen to go.
		u.run("-t rival floating detach %s", site)
		u.awaitRoute(site, nil)

		u.ok(cluster.Hosts[1].Signal(syscall.SIGCONT))
		allLeased(u)
		u.awaitRoute(site, nil)
	})

	const beforeRouting = "type filter hook prerouting priority -300"
	step("ReuseWhileItsHostReachesOnlyTheOutside", func(u user) {
		u.run("-t rival floating attach %s spy", site)
		u.awaitRoute(site, cluster.Hosts[0])
		conn, host := hold(u, site), cluster.Hosts[0].Address
		u.atTheHub(beforeRouting, "tcp sport 179 accept; tcp dport 179 accept; ip saddr %s drop", host)
		curlFinds(u, site, "spy")
		u.run("-t rival floating detach %s", site)
		u.run("-t rival floating release %s", site)
		u.run("floating take green")
		// A router that has yet to hear of it still sends to the host that is cut off.
		u.ok(exec.Command("ip", "route", "add", site, "via", host.String()).Run())
		reached := u.request(conn, spy)
		u.expectReached("a request on the last tenant's connection", reached(), "")
		callReaches(u, site, "")
		u.ok(exec.Command("ip", "route", "del", site, "via", host.String()).Run())
		u.awaitRoute(site, cluster.Hosts[1])
		curlFinds(u, site, "green")
		u.expectReached("that request, or a repeat of it,", reached(), "")
	})
	allLeased(u)

	// The dead host withdraws nothing, and the router prefers its route, for its lower address.
	step("MoveFromADeadHost", func(u user) {
		u.atTheHub(beforeRouting, "iifname %q drop", namespace.PortOf(cluster.Hosts[1].Address))
		began := time.Now()
		u.run("floating attach %s red", site)
		u.awaitRoute(site, cluster.Hosts[2])
		curlFinds(u, site, "red")
		u.Logf("red answers %v after the cut", time.Since(began).Round(time.Millisecond))
	})
	step("MoveBack", func(u user) {
		allLeased(u)
		u.run("floating attach %s green", site)
		u.awaitRoute(site, cluster.Hosts[1])
		curlFinds(u, site, "green")
	})
}

func TestOnATrialClusterExplainAgreesWithAProbeOfAFloatingAddress(t *testing.T) {
	namespacetest.Needs(t, "nsenter")
	for _, filter := range []string{"kernel", "userspace"} {
		t.Run(filter, func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			up := u.start("up --filter %s --controllers 1 --hosts 3 --dir %s", filter, u.dir)
			up.await("Palisade is up")
			u.run("tenant create acme")
			u.run("pool add 203.0.113.7/32 --floating")
			for i, name := range []string{"caller", "web-1", "web-2"} {
				u.run("vm create %s --host host-%d", name, i+1)
			}
			u.run("rule add default ingress icmp from 0.0.0.0/0")
			u.run("floating take")
			for _, holder := range []string{"web-1", "web-2", "web-1"} {
				u.run("floating attach 203.0.113.7 %s", holder)
				routed := filter == "kernel"
				explained, probed := u.run("explain caller 203.0.113.7 icmp"), u.run("vm probe caller 203.0.113.7 icmp")
				if strings.Contains(explained, "nothing routes") == routed || strings.Contains(probed, ": delivered") != routed {
					t.Fatalf("with the address on %s:\n%s\n%s", holder, explained, probed)
				}
			}
			u.ok(up.Process.Signal(syscall.SIGTERM))
			u.ok(up.Wait())
		})
	}
}
