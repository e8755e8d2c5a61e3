// Package apitest serves the real API from the real state machine, with the log
// and the hosts played by the test, so that a test decides what is enforced when.
package apitest

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/usage"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// Pool is the cluster's address pool.
const Pool = "10.64.0.0/16"

// Cluster is one controller with three hosts, host-1 to host-3, and a pool.
type Cluster struct {
	*Backend
	API      *api.Server
	Memory   *share.Budget // what the open requests hold
	HTTP     *httptest.Server
	Access   access.Access // the operator's
	Operator *client.Client
}

// Start starts a cluster that ends with the test.
func Start(t testing.TB) *Cluster {
	t.Helper()
	secret := client.NewSecret()
	h := Must(history.Open(t.TempDir(), history.Retention{Bytes: 1 << 18}, nil)) // small files, and nothing prunes them
	t.Cleanup(func() { _ = h.Close() })
	c := &Cluster{Backend: newBackend(secret, openLog(t), h), Memory: frame.NewRequestMemory()}
	for i := range 3 {
		c.AddHost(fmt.Sprint("host-", i+1))
	}
	// Nothing runs the keeper, so it has no records.
	keeper := usage.NewKeeper(usage.Open(t.TempDir(), slog.Default()), usage.Config{
		Time: time.Now, Client: new(http.Client), Secret: client.NewSecret(), Peers: func() ([]usage.Peer, int) { return nil, 0 },
		Term: func() (uint64, bool) { return 1, true },
	})
	c.API = api.New(c.Backend, api.Options{Authority: Must(pki.NewAuthority()), History: h, Usage: keeper, Memory: c.Memory, DiskTLS: func(vm.HostKey) *tls.Config { return &tls.Config{InsecureSkipVerify: true} }})
	c.HTTP = httptest.NewUnstartedServer(nil)
	c.HTTP.Config, c.HTTP.EnableHTTP2 = frame.NewServer(c.API, nil), true
	c.HTTP.Listener = c.API.Listen(c.HTTP.Listener)
	c.HTTP.StartTLS()
	t.Cleanup(func() {
		c.HTTP.CloseClientConnections()
		c.HTTP.Close()
	})
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.HTTP.Certificate().Raw})
	c.Access = access.Access{Endpoints: []string{c.HTTP.URL}, CA: string(ca), Token: secret}
	c.Operator = Must(c.Access.Client())
	Must(c.Operator.AddPool(t.Context(), client.PoolSpec{CIDR: Pool}))
	return c
}

// Tenant is a tenant, as the holder of its token sees it.
type Tenant struct {
	*client.TenantClient
	Client *client.Client
	ID     client.TenantID
	Token  *client.Token
}

// NewTenant makes a tenant and a token for it.
func (c *Cluster) NewTenant(name string) *Tenant {
	ctx := context.Background()
	t := &Tenant{ID: Must(c.Operator.CreateTenant(ctx, client.TenantSpec{Name: name})).ID}
	t.Token = Must(c.Operator.CreateToken(ctx, client.TokenSpec{Name: name + "-admin", Role: client.RoleTenant, Tenant: t.ID}))
	t.Client = c.Operator.WithToken(t.Token.Secret)
	t.TenantClient = t.Client.Tenant(client.Self)
	return t
}

// AddDiskHost adds a host of real guests, whose side of exports and imports the handler plays.
func (c *Cluster) AddDiskHost(t testing.TB, name string, handler http.Handler) {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	c.addHostAt("", "", name, policy.EndpointFrom(server.Listener.Addr().(*net.TCPAddr).AddrPort()))
	c.RunGuests(name)
}

// Must panics on an error, which fails the test with the line that met it.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// openLog starts a log of one member, which only answers questions about the members.
func openLog(t testing.TB) *consensus.Node {
	listener := Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	dir := t.TempDir()
	log := Must(consensus.Open(consensus.Config{
		ID: 1, Cluster: "test", Dir: dir + "/log", MembersFile: dir + "/members", AppliedFile: dir + "/applied", Listener: listener, Machine: noMachine{},
		Members: []consensus.Member{{ID: 1, Addr: listener.Addr().String(), Voter: true}}, ServerTLS: &tls.Config{}, ClientTLS: &tls.Config{},
	}))
	t.Cleanup(func() { _ = log.Close() })
	for !log.Status().Sure { // until then, the status has a problem
		time.Sleep(time.Millisecond)
	}
	return log
}

type noMachine struct{}

func (noMachine) Apply([][]byte)                  {}
func (noMachine) Snapshot() func(io.Writer) error { return state.New().Snapshot() }
func (noMachine) Restore(io.Reader) error         { return nil }
