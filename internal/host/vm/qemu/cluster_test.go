package qemu

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// preamble starts every guest's user data. The count of pings received shows
// what reached a guest, even if its answers could not have gone back.
const preamble = `
pinged() { awk '/^Icmp:/ { if (!c) { for (i = 1; i <= NF; i++) if ($i == "InEchos") c = i } else print $c }' /proc/net/snmp; }
while :; do echo "pinged $(pinged) times"; sleep 0.5; done &
nc -ll -p 5000 -e cat &
nc -ll -p 5001 -e cat &
try() { name=$1; shift; echo "$name: $(ping -q -c 2 -i 0.2 -W $wait "$@" | grep transmitted)"; }
reach() { wait=60 try "$@"; }
miss() { wait=1 try "$@"; }
stream() { i=0; while sleep 0.1; do echo $((i += 1)); done | nc "$1" "$2" | while read -r n; do echo "$2:$n."; done; }
pings() { ping -i 0.05 "$1" | while read -r _ _ _ _ seq _; do echo "$seq."; done; }
sleep 0.5; echo listening
`

const (
	allAnswered  = "2 packets transmitted, 2 packets received"
	noneAnswered = "2 packets transmitted, 0 packets received"
)

// cluster is hosts that run guests, driven through the command line.
type cluster struct {
	*local.Cluster
	t   *testing.T
	dir string
}

// oneCluster is held by the test whose cluster has the process's one hub.
var oneCluster sync.Mutex

func startCluster(t *testing.T) *cluster { return startHosts(t, 2) }

func startHosts(t *testing.T, hosts int) *cluster { return startMachines(t, 1, hosts) }

func startMachines(t *testing.T, voters, hosts int, agentArgs ...string) *cluster {
	image := guestImage(t)
	oneCluster.Lock()
	t.Cleanup(oneCluster.Unlock)
	c := &cluster{t: t, dir: t.TempDir()}
	var err error
	c.Cluster, err = local.Start(t.Context(), local.Config{
		Dir: c.dir, Binary: programPath, Voters: voters, Hosts: hosts, Pool: "10.64.0.0/24", Kernel: true, AgentArgs: append(agentArgs, "--vms", "qemu"),
	})
	must(t, err)
	t.Cleanup(func() {
		if err := c.Stop(); err != nil {
			t.Error(err)
		}
		for _, h := range c.Hosts {
			hostIn(t, filepath.Join(h.Dir, "qemu"))
			if log, _ := os.ReadFile(h.LogPath()); t.Failed() {
				t.Logf("%s:\n%s", h.Name, log)
			}
		}
	})

	server := c.serveHosts(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(image))
	})
	c.run("", fmt.Sprintf("image add tiny http://%s/tiny.qcow2 %x", server, sha256.Sum256(image)))
	return c
}

// serveHosts returns an address that every host reaches.
func (c *cluster) serveHosts(handle http.HandlerFunc) string {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(namespace.HubAddr(200), 0).String())
	must(c.t, err)
	server := &http.Server{Handler: handle}
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func (c *cluster) try(input, line string) (string, error) {
	cmd := exec.Command(programPath, strings.Fields(line)...)
	var stderr strings.Builder
	cmd.Env, cmd.Stdin, cmd.Stderr = []string{"PALISADE_CONFIG=" + local.AccessPath(c.dir)}, strings.NewReader(input), &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("palisade %s: %w: %s", line, err, &stderr)
	}
	return string(out), err
}

func (c *cluster) run(input, line string) string {
	c.t.Helper()
	out, err := c.try(input, line)
	must(c.t, err)
	return out
}

// clusterGuest is a VM, seen through the API.
type clusterGuest struct {
	*cluster
	tenant, name, addr string
}

func (c *cluster) create(tenant, name, host, script string, args ...any) clusterGuest {
	c.t.Helper()
	g := clusterGuest{cluster: c, tenant: tenant, name: name}
	c.run(preamble+fmt.Sprintf(script, args...), fmt.Sprintf("-t %s vm create %s --host %s --image tiny --memory 192 --user-data -", tenant, name, host))
	g.addr = g.show().Address
	return g
}

func (g clusterGuest) do(verb string) string {
	g.t.Helper()
	return g.run("", fmt.Sprintf("-t %s vm %s %s", g.tenant, verb, g.name))
}

func (g clusterGuest) show() (v client.VM) {
	g.t.Helper()
	must(g.t, json.Unmarshal([]byte(g.do("show -o json")), &v))
	return v
}

// await returns the console once it holds the text.
func (g clusterGuest) await(text string) (console string) {
	g.t.Helper()
	eventually(g.t, func() (bool, any) {
		var err error
		console, err = g.try("", fmt.Sprintf("-t %s vm console-log %s", g.tenant, g.name))
		return strings.Contains(console, text), fmt.Sprintf("no %q on %s: %v\n%s", text, g.name, err, console)
	})
	return console
}

// numbers returns what the pattern's group matched on the console, in order.
func (g clusterGuest) numbers(pattern string) (all []int) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(g.await(""), -1) {
		n, _ := strconv.Atoi(match[1])
		all = append(all, n)
	}
	return all
}

// awaitMore waits until the pattern has matched n more times, and returns all its numbers.
func (g clusterGuest) awaitMore(pattern string, n int) (all []int) {
	g.t.Helper()
	want := len(g.numbers(pattern)) + n
	eventually(g.t, func() (bool, any) {
		all = g.numbers(pattern)
		return len(all) >= want, fmt.Sprintf("too few of %s on %s:\n%s", pattern, g.name, g.await(""))
	})
	return all
}

func (g clusterGuest) says(lines ...string) {
	g.t.Helper()
	console := g.await("finished")
	for _, line := range lines {
		if !strings.Contains(console, line) {
			g.t.Errorf("%s does not say %q:\n%s", g.name, line, console)
		}
	}
}

func (g clusterGuest) wasPinged(want int) {
	g.t.Helper()
	if counts := g.awaitMore(`pinged (\d+) times`, 2); counts[len(counts)-1] != want {
		g.t.Errorf("%s was pinged %d times, want %d", g.name, counts[len(counts)-1], want)
	}
}

func TestGuestsOfTwoTenantsOnTwoHosts(t *testing.T) {
	c := startCluster(t)
	for _, tenant := range []string{"red", "blue"} {
		c.run("", "tenant create "+tenant)
		for _, rule := range []string{"icmp from 0.0.0.0/0", "tcp/5000 from default", "tcp/5001 from 0.0.0.0/0"} {
			c.run("", "-t "+tenant+" rule add default ingress "+rule)
		}
	}
	server, target, blueFar := c.create("red", "server", "host-2", ""), c.create("red", "target", "host-2", ""), c.create("blue", "far", "host-2", "")
	for _, g := range []clusterGuest{server, target, blueFar} {
		g.await("listening")
	}
	user := c.create("red", "user", "host-1", `stream %[1]s 5000 & stream %[1]s 5001 & pings %[1]s`, server.addr)
	blueNear := c.create("blue", "near", "host-1", `
		reach "own tenant" %[1]s; miss "other tenant" %[2]s; miss "other tenant here" %[3]s
		echo "tcp to own tenant: [$(echo hello | nc -w 60 %[1]s 5001)]"
		echo "tcp to other tenant: [$(echo hello | nc -w 2 %[2]s 5001)]"
		echo finished`, blueFar.addr, target.addr, user.addr)
	// The fixed ARP entry makes sure that the forged packets really leave.
	forger := c.create("red", "forger", "host-1", `
		reach before %[1]s; miss "other tenant" %[2]s
		ip addr add %[3]s/32 dev eth0; miss "new address" -I %[3]s %[1]s
		mac=$(cat /sys/class/net/eth0/address)
		ip link set eth0 address 02:00:00:00:00:99; arp -s %[4]s %[5]s; miss "new MAC" %[1]s
		ip link set eth0 address $mac; reach after %[1]s
		echo finished`, target.addr, blueFar.addr, user.addr, driver.Gateway, driver.GatewayMAC)

	const cut, kept, pings = `5000:(\d+)\.`, `5001:(\d+)\.`, `seq=(\d+)\.`
	t.Log("allowed TCP works")
	user.awaitMore(cut, 3)
	user.awaitMore(kept, 3)

	t.Log("the other tenant is unreachable, and a changed address or MAC reaches nothing")
	blueNear.says("own tenant: "+allAnswered, "other tenant: "+noneAnswered, "other tenant here: "+noneAnswered,
		"tcp to own tenant: [hello]", "tcp to other tenant: []")
	forger.says("before: "+allAnswered, "other tenant: "+noneAnswered, "new address: "+noneAnswered, "new MAC: "+noneAnswered, "after: "+allAnswered)
	target.wasPinged(4)
	blueFar.wasPinged(2)
	user.wasPinged(0)

	t.Log("an agent restart goes unnoticed")
	for _, h := range c.Hosts {
		h.Kill()
		must(t, h.Start())
	}
	user.awaitMore(cut, 70) // longer than a lease
	for i, seq := range user.awaitMore(pings, 5) {
		if seq != i {
			t.Fatalf("ping %d was lost", i)
		}
	}

	t.Log("a revocation cuts one connection in mid-stream, and spares the other")
	c.run("", "-t red rule remove default ingress tcp/5000 from default")
	user.awaitMore(kept, 5) // what had arrived reaches the console
	before := len(user.numbers(cut))
	user.awaitMore(kept, 20)
	if after := len(user.numbers(cut)); after != before {
		t.Errorf("%d lines were echoed after the revocation", after-before)
	}

	t.Log("a reboot keeps the disk, and a delete removes it")
	target.do("reboot")
	if console := target.await("boot 2 is up"); !strings.Contains(console, "guest: shutting down") {
		t.Errorf("the guest was not shut down cleanly:\n%s", console)
	}
	folder := filepath.Join(c.Hosts[1].Dir, "qemu", "guests", string(target.show().ID))
	_, err := os.Stat(filepath.Join(folder, store.LayerFile))
	must(t, err)
	target.do("delete")
	eventually(t, func() (bool, any) {
		_, err := os.Stat(folder)
		return os.IsNotExist(err), folder
	})

	t.Log("a guest that crashes shows as such, and one that powers itself off as stopped")
	job := c.create("blue", "job", "host-2", "poweroff -f")
	doomed := c.create("blue", "doomed", "host-1", "echo c >/proc/sysrq-trigger")
	eventually(t, func() (bool, any) {
		v := doomed.show()
		return v.State == client.VMCrashed && strings.Contains(v.Reason, "kernel panicked"), v
	})
	eventually(t, func() (bool, any) {
		v := job.show()
		return v.State == client.VMStopped && v.Stopped && v.Reason == endings[stateShutdown], v
	})

	t.Log("a guest goes with its disk once its time is up")
	folder = filepath.Join(c.Hosts[1].Dir, "qemu", "guests", string(server.show().ID))
	c.run("", "-t red vm update server --ttl 1s")
	eventually(t, func() (bool, any) {
		_, err := os.Stat(folder)
		return os.IsNotExist(err), folder
	})
}
