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
protocol bgp { local 198.18.0.1 as 64512; neighbor range 198.18.1.0/24 as 64512; ipv4 { import all; export none; }; }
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

// It is not parallel, since the hub has one place for each host.
func TestFloatingAddresses(t *testing.T) {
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
	for _, tenant := range []string{"acme", "rival"} {
		u.run("tenant create %s", tenant)
		u.run("-t %s rule add default ingress tcp/80 from 0.0.0.0/0", tenant)
	}
	own := map[string]string{}
	for _, vm := range [][3]string{{"acme", "blue", "host-1"}, {"acme", "green", "host-2"}, {"rival", "spy", "host-1"}} {
		own[vm[1]] = u.create(vm[0], vm[1], vm[2])
		u.start("-t %s vm exec %s %s %s", vm[0], vm[1], self, webServer).await("listening")
	}
	const site, spySite = "203.0.113.0", "203.0.113.1"
	u.run("floating take blue")
	u.run("-t rival floating take spy")

	// curlFinds checks which VM answers, and that it sees the caller's own address. With no VM, nothing may answer.
	curlFinds := func(u user, address, vm string) {
		u.Helper()
		limit := map[bool]string{true: "0.5", false: "20"}[vm == ""]
		var out []byte
		err := outside.Do(func() (err error) {
			out, err = exec.Command("curl", "-sS", "--noproxy", "*", "-m", limit, "http://"+address).CombinedOutput()
			return err
		})
		right := strings.Contains(string(out), "hello "+outsideAddr.String()) && strings.Contains(string(out), "from "+own[vm]+":")
		if vm == "" && err == nil || vm != "" && !right {
			u.Errorf("curl %s got %q (%v), want an answer from %q", address, out, err, vm)
		}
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
		ready := make(chan struct{})
		go outside.Do(func() error { return serveWeb(":80", func() { close(ready) }) }) //nolint:errcheck // It lasts as long as the test program.
		<-ready
		if out := u.run("vm exec blue curl -sS --noproxy * http://%s", outsideAddr); !strings.Contains(out, "hello "+site+":") {
			u.Errorf("curl got %q", out)
		}
		u.run("vm exec blue ping -n -c 1 -W 20 -s 5000 %s", outsideAddr)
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

	step("TheWall", func(u user) {
		// The router sends what is meant for two addresses of the outside on to the two tenants.
		const door, spyDoor = "192.0.2.1", "192.0.2.2"
		nft := exec.Command("nft", "-f", "-")
		nft.Stdin = strings.NewReader(fmt.Sprintf(
			"table ip doors { chain in { type nat hook prerouting priority -100; ip daddr %s dnat to %s; ip daddr %s dnat to %s; }; }", door, site, spyDoor, spySite))
		u.ok(nft.Run())
		defer func() { u.ok(exec.Command("nft", "delete table ip doors").Run()) }()
		curlFinds(u, door, "blue")
		curlFinds(u, spyDoor, "spy")
		for _, call := range [][3]string{{"rival", "spy", site}, {"rival", "spy", door}, {"acme", "green", spySite}, {"acme", "green", spyDoor}} {
			u.fails("imed out", "-t %s vm exec %s curl -sS --noproxy * -m 0.3 http://%s", call[0], call[1], call[2])
		}
	})

	step("Quarantine", func(u user) {
		u.run("vm quarantine %s", site)
		curlFinds(u, site, "")
		u.fails(allLost, noEcho, "blue", outsideAddr)
		u.run("vm unquarantine %s", site)
		curlFinds(u, site, "blue")
	})

	step("Move", func(u user) {
		u.run("floating attach %s green", site)
		u.awaitRoute(site, cluster.Hosts[1])
		curlFinds(u, site, "green")
		if out := u.run("vm exec blue curl -sS --noproxy * http://%s", outsideAddr); !strings.Contains(out, "hello "+cluster.Hosts[0].Address.String()) {
			u.Errorf("once it has lost the address, curl gets %q", out)
		}
	})

	step("AgentRestart", func(u user) {
		// The count outlasts a lease, so the new agent must have renewed the route.
		ping := u.start("vm exec green ping -n -c 350 -i 0.02 -W 20 %s", outsideAddr)
		ping.await("icmp_seq=1 ")
		cluster.Hosts[1].Kill()
		u.ok(cluster.Hosts[1].Start())
		if summary := ping.await("packets transmitted"); !strings.Contains(summary, "350 received") {
			u.Error(summary)
		}
	})

	step("ReuseWhileItsAgentIsFrozen", func(u user) {
		u.ok(cluster.Hosts[1].Signal(syscall.SIGSTOP))
		u.run("floating detach %s --no-wait", site)
		u.run("floating release %s --no-wait", site)
		u.run("-t rival floating detach %s", spySite)
		u.fails("waiting for hosts", "-t rival floating take spy")
		u.run("rule add default ingress icmp from default") // a grant returns once the detachment has cleared
		curlFinds(u, site, "")
		u.run("-t rival floating take spy")
		u.awaitRoute(site, cluster.Hosts[0])
		curlFinds(u, site, "spy")
		// With no other route in the way, the frozen host's must be seen to go.
		u.run("-t rival floating detach %s", site)
		u.awaitRoute(site, nil)

		u.ok(cluster.Hosts[1].Signal(syscall.SIGCONT))
		u.ok(cluster.Await(u.ctx, "a new lease", func(s *client.Status) bool { return s.Hosts[client.LeaseHeld] == 3 }))
		u.awaitRoute(site, nil)
	})
}
