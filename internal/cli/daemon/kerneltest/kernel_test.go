package kerneltest

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/cli/daemon"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

const webServer = "be-a-web-server"

// The test binary doubles as the program, as a web server for curl, and as a client of ESP.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-test.") {
		// The race detector would otherwise add a second to every command, and to every restart of an agent.
		if err := os.Setenv("GORACE", "atexit_sleep_ms=0"); err != nil {
			panic(err)
		}
		namespacetest.Main(m)
	}
	var err error
	switch os.Args[1] {
	case webServer:
		err = serveWebInVM()
	case espClient:
		err = callGateway(os.Args[2], os.Args[3])
	default:
		root := cli.New(daemon.AddCommands)
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		err = root.ExecuteContext(ctx)
		stop()
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func sayHello(w http.ResponseWriter, r *http.Request) {
	fmt.Fprintln(w, "hello", r.RemoteAddr, "from", r.Context().Value(http.LocalAddrContextKey))
}

// serveWebInVM lasts as long as its process.
func serveWebInVM() error {
	listener, err := net.Listen("tcp", ":80")
	if err != nil {
		return err
	}
	fmt.Println("listening")
	return http.Serve(listener, http.HandlerFunc(sayHello))
}

// serveWeb listens in the calling thread's network namespace, until the test ends.
func serveWeb(t testing.TB, addr string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	t.Cleanup(func() { listener.Close() })
	go http.Serve(listener, http.HandlerFunc(sayHello)) //nolint:errcheck // It ends with its listener.
	return nil
}

var self, _ = os.Executable()

type user struct {
	testing.TB
	ctx context.Context
	dir string
}

func newUser(t testing.TB) user {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return user{t, ctx, t.TempDir()}
}

func (u user) ok(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}

func (u user) command(line string, args ...any) *exec.Cmd {
	cmd := exec.CommandContext(u.ctx, self, strings.Fields(fmt.Sprintf(line, args...))...)
	cmd.Env = append(os.Environ(), "PALISADE_CONFIG="+local.AccessPath(u.dir), "PALISADE_TENANT=acme", "PALISADE_TOKEN=", "PALISADE_ENDPOINT=")
	return cmd
}

func (u user) run(line string, args ...any) string {
	u.Helper()
	out, err := u.command(line, args...).CombinedOutput()
	if err != nil {
		u.Fatalf("%s: %v: %s", fmt.Sprintf(line, args...), err, out)
	}
	return string(out)
}

// fails runs a command that must fail and say this.
func (u user) fails(saying, line string, args ...any) {
	u.Helper()
	if out, err := u.command(line, args...).CombinedOutput(); err == nil || !strings.Contains(string(out), saying) {
		u.Errorf("%s: %v: %s", fmt.Sprintf(line, args...), err, out)
	}
}

// running is a command whose output is read as it comes.
type running struct {
	user
	*exec.Cmd
	lines *bufio.Scanner
}

func (u user) start(line string, args ...any) running {
	cmd := u.command(line, args...)
	out, w, err := os.Pipe()
	u.ok(err)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = w, w, &syscall.SysProcAttr{Setpgid: true}
	// A program in a VM is the command's child. Left running, it would keep this test's mounts, and so every VM.
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	u.ok(cmd.Start())
	w.Close()
	context.AfterFunc(u.ctx, func() { out.Close() })
	u.Cleanup(func() {
		if cmd.ProcessState == nil {
			_, _ = cmd.Cancel(), cmd.Wait()
		}
	})
	return running{u, cmd, bufio.NewScanner(out)}
}

// await returns the next line that has the text.
func (r running) await(text string) string {
	r.Helper()
	var all []string
	for r.lines.Scan() {
		all = append(all, r.lines.Text())
		if strings.Contains(r.lines.Text(), text) {
			return r.lines.Text()
		}
	}
	r.Fatalf("%q ended without %q: %q", r.Args[1:], text, all)
	return ""
}

// answeredUpTo ends a ping whose first answer has been read, and which must lose none of so many echoes.
// Answers may overtake each other. Ping's own count is of no use, since it waits only one interval for the last.
func (r running) answeredUpTo(last int) {
	r.Helper()
	const patience = 1000 // later echoes
	answered := map[int]bool{}
	for next := 2; next <= last; {
		_, rest, _ := strings.Cut(r.await("bytes from"), "icmp_seq=")
		var seq int
		_, err := fmt.Sscan(rest, &seq)
		r.ok(err)
		for answered[seq] = true; answered[next]; {
			next++
		}
		if seq > next+patience {
			r.Fatalf("echo %d was lost", next)
		}
	}
	r.ok(r.Cancel())
}

func (u user) create(tenant, name, host string) (address string) {
	u.Helper()
	out, err := u.command("-t %s vm create %s --host %s", tenant, name, host).Output()
	u.ok(err)
	return strings.Fields(string(out))[1]
}

const (
	oneEcho = "vm exec %s ping -n -c 1 -W 20 %s"
	noEcho  = "vm exec %s ping -n -c 2 -i 0.05 -W 0.3 %s"
	allLost = "100% packet loss"
	// curl has several wordings for this code.
	curlTimeout = "curl: (28)"
)

func TestCluster(t *testing.T) {
	namespacetest.Needs(t, "nsenter", "ping", "curl", "iperf3", "awk", "nft", "ip")
	t.Parallel()
	u := newUser(t)
	cluster, err := local.Start(u.ctx, local.Config{Dir: u.dir, Binary: self, Voters: 1, Hosts: 3, Pool: "10.64.0.0/24", Kernel: true})
	u.ok(err)
	t.Cleanup(func() { u.ok(cluster.Stop()) })
	u.run("tenant create acme")
	u.run("tenant create rival")
	web, db, spy := u.create("acme", "web", "host-1"), u.create("acme", "db", "host-2"), u.create("rival", "spy", "host-2")
	step := func(name string, f func(u user)) {
		if !t.Run(name, func(t *testing.T) { f(user{t, u.ctx, u.dir}) }) {
			t.FailNow()
		}
	}

	step("AConfigFileElsewhere", func(u user) {
		config, err := os.ReadFile(local.AccessPath(u.dir))
		u.ok(err)
		elsewhere := user{u.TB, u.ctx, u.TempDir()}
		u.ok(os.WriteFile(local.AccessPath(elsewhere.dir), config, 0o600))
		elsewhere.fails("--dir", "vm exec web true")
		elsewhere.run("vm exec --dir %s/host-1 web true", u.dir)
	})

	step("DenyThenAllow", func(u user) {
		u.start("vm exec db %s %s", self, webServer).await("listening")
		u.pingIsDropped("acme", "web", db, "db")
		u.countsDrops("acme", "db", 1, u.call("acme", "web", db))
		u.run("rule add default ingress icmp from default")
		u.run("rule add default ingress tcp/80 from default")
		u.run(oneEcho, "web", db)
		u.run("vm exec web ping -n -c 1 -W 20 -s 5000 %s", db)
		if out := u.run("vm exec web curl -sS --noproxy * http://%s", db); !strings.Contains(out, "hello "+web) {
			u.Errorf("curl got %q", out)
		}
		u.run("vm probe web db tcp/80")
	})

	step("Outside", func(u user) {
		outside := namespace.HubAddr(200).String() + ":8080"
		u.ok(serveWeb(t, outside))
		if out := u.run("vm exec web curl -sS --noproxy * http://%s", outside); !strings.Contains(out, "hello "+cluster.Hosts[0].Address.String()) {
			u.Errorf("curl got %q", out)
		}
		for _, addr := range []any{cluster.Hosts[0].Address, cluster.Hosts[1].Address, namespace.HubAddr(1)} {
			u.pingIsDropped("acme", "web", addr, "web")
		}
	})

	ip := func(format string, args ...any) func() error {
		return exec.Command("ip", strings.Fields(fmt.Sprintf(format, args...))...).Run
	}

	step("APrivateNetwork", func(u user) {
		const server = "192.168.7.1"
		u.ok(ip("address replace %s dev lo", server)())
		u.pingIsDropped("acme", "web", server, "web")
		if out := u.run("vm drops web") + u.run("explain web %s icmp", server); !strings.Contains(out, "closed_network") || !strings.Contains(out, "closed to VMs") {
			u.Errorf("the drops and explain say %q", out)
		}
		u.run("network open 192.168.7.0/24")
		u.run(oneEcho, "web", server)
		u.ok(cluster.Hosts[0].Net.Do(func() error {
			dir := filepath.Join(u.dir, "host-1")
			u.run("upgrade-check --dir %s", dir) // An upgrade leaves an opened network open.
			return nil
		}))
		u.run("network close 192.168.0.0/16")
		u.pingIsDropped("acme", "web", server, "web")
	})

	step("AHostsFurtherAddresses", func(u user) {
		const forVMs = "198.51.100.53"
		host := cluster.Hosts[1]
		for i := range 9 {
			u.ok(host.Net.Do(ip("address add 10.9.0.%d dev lo", i)))
		}
		u.ok(errors.Join(ip("route add 10.9.0.0/24 via %s", host.Address)(), ip("route add 198.51.100.0/24 via %s", host.Address)()))
		u.pingIsDropped("acme", "web", "10.9.0.8", "web")
		// Each later report must leave this address out.
		u.ok(host.Net.Do(ip("address add %s dev lo scope host", forVMs)))
		for device, public := range map[string]string{"lo": "198.51.100.9", namespace.Uplink: "198.51.100.10"} {
			u.ok(host.Net.Do(ip("address add %s dev %s", public, device)))
			u.awaitOutput("closed to VMs", "explain web "+public+" icmp")
			u.run("status --wait 30s")
			u.pingIsDropped("acme", "web", public, "web")
			u.run("network open %s/32", public)
			u.fails("host-2 ("+public+")", "status")
			u.run(oneEcho, "web", public)
			u.run("network close %s/32", public)
			u.pingIsDropped("acme", "web", public, "web")
			if out := u.run("explain web %s icmp", public); !strings.Contains(out, "closed to VMs") {
				u.Errorf("explain says %q", out)
			}
			u.run("status")
		}
		u.run(oneEcho, "web", forVMs)
	})

	step("TheWall", func(u user) {
		for _, tenant := range []string{"acme", "rival"} {
			u.run("-t %s rule add default ingress any from 0.0.0.0/0", tenant)
		}
		u.pingIsDropped("acme", "web", spy, "web")
		u.pingIsDropped("rival", "spy", db, "spy")
		u.countsDrops("rival", "spy", 1, u.call("rival", "spy", db))
		u.run("rule remove default ingress any from 0.0.0.0/0")
	})

	step("RevocationInMidStream", func(u user) {
		const rule = "default ingress tcp/5201 from default"
		u.run("rule add " + rule)
		server := u.start("vm exec db iperf3 --server --one-off --forceflush --interval 0.2")
		server.await("listening")
		u.start("vm exec web iperf3 --client %s --time 120 --bitrate 100M --bidir", db)
		for strings.Contains(server.await("[RX-S]"), " 0.00 Bytes") {
		}
		// This is InSegs, the TCP segments that the VM has received.
		arrived := func() string { return u.run("vm exec web awk /^Tcp:.[0-9]/{print($11)} /proc/net/snmp") }
		var before string
		u.countsDrops("acme", "db", 1, func() {
			u.run("rule remove " + rule)
			before = arrived()
		})
		for range 3 {
			for !strings.Contains(server.await("[RX-S]"), " 0.00 Bytes") {
			}
		}
		if after := arrived(); after != before || strings.TrimSpace(before) == "0" {
			u.Errorf("the client had %s segments at the revocation, and later %s", before, after)
		}
	})

	step("AgentRestart", func(u user) {
		// The count outlasts a lease, so the new agents must have renewed it.
		ping := u.start("vm exec web ping -n -i 0.01 %s", db)
		ping.await("icmp_seq=1 ttl=")
		cluster.Hosts[0].Kill()
		u.ok(cluster.Hosts[0].Start())
		u.ok(cluster.Hosts[1].Stop())
		u.ok(cluster.Hosts[1].Start())
		ping.answeredUpTo(600)
	})

	step("AnotherKindOfVM", func(u user) {
		u.ok(cluster.Hosts[1].Stop())
		u.ok(cluster.Hosts[1].Net.Do(func() error {
			u.fails("--vms netns", "agent --vms qemu --dir %s", filepath.Join(u.dir, "host-2"))
			return nil
		}))
		u.ok(cluster.Hosts[1].Start())
		u.run("vm exec web ping -n -c 1 -i 0.1 -w 60 %s", db)
	})

	step("AnotherFirewallIsReloaded", func(u user) {
		u.ok(cluster.Hosts[1].Freeze())
		u.ok(cluster.Hosts[1].Net.Do(exec.Command("nft", "flush", "ruleset").Run))
		u.run(oneEcho, "web", db)
		u.fails(allLost, noEcho, "db", cluster.Hosts[1].Address)
		u.ok(cluster.Hosts[1].Signal(syscall.SIGCONT))
		u.expectDropped("db", "reserved")
	})

	step("LeaseOutlivesNoAgent", func(u user) {
		cache, queue := u.create("acme", "cache", "host-1"), u.create("acme", "queue", "host-2")
		cluster.Hosts[0].Kill()
		u.ok(cluster.Hosts[1].Freeze())
		deadline := time.Now().Add(timing.Lease)
		u.run(oneEcho, "web", cache)
		u.run(oneEcho, "db", queue)
		time.Sleep(time.Until(deadline))
		u.fails(allLost, noEcho, "web", cache)
		u.fails(allLost, noEcho, "db", queue)

		u.ok(cluster.Hosts[0].Start())
		u.ok(cluster.Hosts[1].Signal(syscall.SIGCONT))
		u.ok(cluster.Await(u.ctx, "new leases", func(s *client.Status) bool { return s.Hosts[client.LeaseHeld] == 3 }))
		u.run("vm exec web ping -n -c 1 -i 0.1 -w 60 %s", db)
		u.expectDropped("web", "no_lease")
		u.expectDropped("db", "no_lease")
	})
}

func TestUpLeavesNothingBehind(t *testing.T) {
	namespacetest.Needs(t, "nsenter")
	t.Parallel()
	u := newUser(t)
	for life := range 2 {
		up := u.start("up --filter kernel --controllers 1 --hosts 1 --dir %s", u.dir)
		up.await("Palisade is up")
		if life == 0 {
			u.run("tenant create acme")
			u.run("vm create web")
		}
		// After a restart the agent starts the VM again, in its own time.
		for u.command("vm exec web true").Run() != nil {
			u.ok(u.ctx.Err())
		}
		program := u.start("vm exec web %s %s", self, webServer)
		program.await("listening")
		u.ok(up.Process.Signal(syscall.SIGTERM))
		u.ok(up.Wait())
		_ = program.Wait() // It is killed.
		if u.ctx.Err() != nil {
			t.Fatal("a program in a VM outlives the cluster")
		}
	}
	u.fails("the other filter", "up --filter userspace --dir %s", u.dir)
}
