package kerneltest

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

const serviceAt = "169.254.1.1:443"

func dialFrom(vm *namespace.Net, patience time.Duration, to string) (conn net.Conn, err error) {
	err = vm.Do(func() (err error) {
		conn, err = (&net.Dialer{Timeout: patience}).DialContext(context.Background(), "tcp4", to)
		return err
	})
	return conn, err
}

// apiConn is one connection of HTTP/1.1, which a VM keeps open.
type apiConn struct {
	user
	*tls.Conn
	answers *bufio.Reader
}

func (u user) callAPI(vm *namespace.Net, ca string) apiConn {
	u.Helper()
	raw, err := dialFrom(vm, time.Minute, serviceAt)
	u.ok(err)
	u.Cleanup(func() { raw.Close() })
	trust, err := client.ClusterTLS([]byte(ca))
	u.ok(err)
	trust.ServerName = "169.254.1.1"
	conn := tls.Client(raw, trust)
	return apiConn{u, conn, bufio.NewReader(conn)}
}

func (c apiConn) send(route, token string) {
	c.Helper()
	_, err := fmt.Fprintf(c.Conn, "%s HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer %s\r\n\r\n", route, token)
	c.ok(err)
}

func (c apiConn) gets(status int, route, token string) {
	c.Helper()
	c.send(route, token)
	answer, err := http.ReadResponse(c.answers, nil)
	c.ok(err)
	defer answer.Body.Close()
	if answer.StatusCode != status {
		c.Errorf("%s gets %d, want %d", route, answer.StatusCode, status)
	}
}

func TestAVMCallsTheAPI(t *testing.T) {
	namespacetest.Needs(t, "nsenter")
	u := newUser(t)
	cluster, err := local.Start(u.ctx, local.Config{Dir: u.dir, Binary: self, Voters: 3, Hosts: 1, Pool: "10.64.0.0/26", Kernel: true})
	u.ok(err)
	t.Cleanup(func() { u.ok(cluster.Stop()) })
	u.run("tenant create acme")
	u.run("tenant create rival")
	u.create("acme", "app", "host-1")
	u.create("acme", "other", "host-1")
	u.run("group create callers")
	u.run("member add callers app")
	app := u.netOf(cluster.Hosts[0], "app")
	operator, err := access.Load(local.AccessPath(u.dir))
	u.ok(err)
	job := u.newToken("acme", "--allow power")
	shut := func(vm *namespace.Net, to, why string) {
		t.Helper()
		if conn, err := dialFrom(vm, 300*time.Millisecond, to); err == nil {
			conn.Close()
			t.Errorf("a VM reaches %s %s", to, why)
		}
	}

	shut(app, serviceAt, "by its rule for anywhere")
	if drops := u.run("vm drops app"); !strings.Contains(drops, "no_egress_rule") {
		t.Errorf("the drops are %s", drops)
	}
	u.run("rule add callers egress tcp/443 to service:api")
	fromVM := fmt.Sprintf("vm exec app %s --config %s --endpoint %s ", self, job.path, serviceAt)
	u.run("%s vm reboot other", fromVM)
	shut(u.netOf(cluster.Hosts[0], "other"), serviceAt, "by another VM's rule")
	for _, c := range cluster.Controllers {
		at := netip.MustParseAddrPort(c.Advertise.API)
		shut(app, at.String(), "which is a controller's")
		shut(app, fmt.Sprint("169.254.1.1:", at.Port()), "which is no port of the service")
	}

	conn := u.callAPI(app, operator.CA)
	conn.gets(http.StatusOK, "GET /v1/tenants/self/vms", job.Token)
	conn.gets(http.StatusNoContent, "GET /readyz", "")
	conn.gets(http.StatusUnauthorized, "GET /v1/tenants/acme/vms", operator.Token)
	conn.gets(http.StatusUnauthorized, "GET /v1/tenants/self/vms", u.newToken("rival", "").Token)
	for _, route := range []string{"GET /v1/status", "GET /v1/backup", "GET /metrics", "POST /v1/enrol/host", "GET /console/"} {
		conn.gets(http.StatusForbidden, route, operator.Token)
	}
	if names := conn.ConnectionState().PeerCertificates[0].IPAddresses; len(names) != 1 {
		t.Errorf("the certificate tells a VM of %v", names)
	}

	t.Log("a revocation, a block and a quarantine each cut a connection that is open, both ways")
	for _, pair := range [][2]string{
		{"member remove callers app", "member add callers app"},
		{"block add 0.0.0.0/0 --cover-own-vms", "block remove 0.0.0.0/0"},
		{"vm quarantine app", "vm unquarantine app"},
	} {
		conn = u.callAPI(app, operator.CA)
		conn.gets(http.StatusOK, "GET /v1/whoami", job.Token)
		u.run("%s", pair[0])
		conn.send("POST /v1/tenants/self/vms/other/stop", job.Token)
		shut(app, serviceAt, "after "+pair[0])
		if state := u.run("vm show other"); !strings.Contains(state, "running") {
			t.Errorf("after %s, a request got through: %s", pair[0], state)
		}
		u.ok(conn.NetConn().(*net.TCPConn).SetLinger(0))
		conn.NetConn().Close()
		u.run("%s", pair[1])
	}
	conn = u.callAPI(app, operator.CA)
	conn.send("DELETE /v1/tenants/self/groups/callers/members/app", u.newToken("acme", "--allow policy").Token)
	u.ok(cluster.Await(u.ctx, "the VM's own revocation", func(*client.Status) bool { return !strings.Contains(u.run("group show callers"), "app") }))
	u.run("group create later") // It is enforced after the revocation.
	u.ok(conn.SetReadDeadline(time.Now().Add(300 * time.Millisecond)))
	if _, err := conn.answers.Peek(1); !os.IsTimeout(err) {
		t.Errorf("the answer to a revocation has passed that revocation: %v", err)
	}
	u.run("member add callers app")

	t.Log("VMs of two tenants that have one address on one host each call as their own tenant, and by their own rules")
	tenants, tokens := []string{"red", "blue"}, map[string]string{}
	for _, tenant := range tenants {
		u.run("tenant create %s --range 10.64.0.0/24", tenant)
		u.run("-t %s vm create twin --address 10.64.0.1", tenant)
		tokens[tenant] = u.newToken(tenant, "").Token
	}
	for i, tenant := range tenants {
		twin := u.netOf(cluster.Hosts[0], "twin -t "+tenant)
		shut(twin, serviceAt, "by no rule of its own tenant's")
		u.run("-t %s rule add default egress tcp/443 to service:api", tenant)
		conn = u.callAPI(twin, operator.CA)
		conn.gets(http.StatusOK, "GET /v1/tenants/self/vms", tokens[tenant])
		conn.gets(http.StatusUnauthorized, "GET /v1/tenants/self/vms", tokens[tenants[1-i]])
	}

	t.Log("calls go on through the loss of each controller, and an agent's restart")
	for _, c := range cluster.Controllers {
		c.Kill()
		u.eventually("%s vm list", fromVM)
		u.ok(c.Start())
		u.run("status --wait 1m")
	}
	u.ok(cluster.Hosts[0].Stop())
	u.ok(cluster.Hosts[0].Start())
	u.eventually("%s vm list", fromVM)
}

// savedToken is a config file.
type savedToken struct {
	access.Access
	path string
}

func (u user) newToken(tenant, flags string) savedToken {
	path := filepath.Join(u.TempDir(), "config.json")
	u.run("-t %s token create --save %s %s", tenant, path, flags)
	a, err := access.Load(path)
	u.ok(err)
	return savedToken{a, path}
}

// eventually repeats a command until it succeeds, or the test's time is over.
func (u user) eventually(line string, args ...any) {
	u.Helper()
	for u.command(line, args...).Run() != nil {
		u.ok(u.ctx.Err())
	}
}
