package kerneltest

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

// awaitOutput waits until the output of a command has the text.
func (u user) awaitOutput(text, command string) {
	u.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		out, _ := u.command("%s", command).CombinedOutput() // Status fails while there is a problem.
		if strings.Contains(string(out), text) {
			return
		}
		if time.Since(began) > 30*time.Second {
			u.Fatalf("%s never says %q: %s", command, text, out)
		}
	}
}

func TestAnOperatorSetsUpMasquerading(t *testing.T) {
	namespacetest.Needs(t, "nsenter", "ping", "curl", "ip")
	u := newUser(t)
	cluster, err := local.Start(u.ctx, local.Config{Dir: u.dir, Binary: self, Voters: 1, Hosts: 2, Pool: "10.64.0.0/24", Kernel: true})
	u.ok(err)
	t.Cleanup(func() { u.ok(cluster.Stop()) })
	host, outside := cluster.Hosts[0], netip.AddrPortFrom(namespace.HubAddr(200), 8053)
	u.ok(serveWeb(t, outside.String()))
	u.run("tenant create acme")
	u.create("acme", "web", "host-1")
	u.create("acme", "other", "host-2")
	comesFrom := func(want string) {
		t.Helper()
		u.awaitOutput(fmt.Sprintf(`"nat_address": %q`, want), "host show host-1 -o json")
		u.run("status --wait 30s")
		if got := u.run("vm exec web curl -s --noproxy * -m 20 http://%s", outside); !strings.HasPrefix(got, "hello "+want+":") {
			t.Errorf("the server says %q, want a call from %s", got, want)
		}
	}
	args := host.Args
	restartWith := func(flags ...string) {
		u.ok(host.Stop())
		host.Args = slices.Concat(args, flags)
		u.ok(host.Start())
	}
	comesFrom(host.Address.String())

	var database net.Listener
	u.ok(host.Net.Do(func() (err error) {
		database, err = net.Listen("tcp", ":27017")
		return err
	}))
	defer database.Close()
	u.awaitOutput("--host-ports 27017", "status")
	restartWith("--host-ports", "27017")
	comesFrom(host.Address.String())
	conn, err := net.DialTimeout("tcp", netip.AddrPortFrom(host.Address, 27017).String(), 20*time.Second)
	u.ok(err)
	u.ok(conn.Close())

	restartWith("--nat-address", "10.64.0.99")
	u.awaitOutput("host-1 (10.64.0.99)", "status")

	restartWith("--nat-address", cluster.Hosts[1].Address.String())
	u.awaitOutput("another host has its NAT address", "status")
	if out := u.run("explain web %s tcp/80", outside.Addr()); !strings.Contains(out, "masquerades nothing") {
		t.Errorf("on a host that masquerades nothing, explain says %s", out)
	}

	const second = "192.0.2.77"
	u.ok(exec.Command("ip", "route", "replace", second, "via", host.Address.String()).Run())
	restartWith("--nat-address", second)
	comesFrom(second)
	if out := u.run("explain other %s udp/20000", second); !strings.HasPrefix(out, "denied") {
		t.Errorf("of a call to another host's NAT address, explain says %s", out)
	}
	u.pingIsDropped("acme", "other", second, "other")
	u.expectDropped("other", "reserved")

	restartWith("--host-ports", "27017")
	comesFrom(host.Address.String())
	host, args = cluster.Hosts[1], cluster.Hosts[1].Args
	restartWith("--nat-address", second)
	u.awaitOutput("was another host's", "status")
}
