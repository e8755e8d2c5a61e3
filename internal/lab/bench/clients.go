package bench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/lean"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// Real tenants do not share one connection, and HTTP/2 serves each from a single
// goroutine at either end. The first tenants, which are the largest, get a client
// each, and the rest share a few.
const ownClients, sharedClients = 16, 48

func clientIndex(t workload.TenantIx) int {
	if t >= ownClients {
		t = ownClients + t%sharedClients
	}
	return int(t)
}

func (r *run) clientOf(t workload.TenantIx) *client.Client { return r.clients[clientIndex(t)] }

// ClientSpec is how a run's API clients are made.
type ClientSpec struct {
	Access      access.Access
	RetryFor    time.Duration
	IgnoreHolds bool
}

// config has connections obey the faults on a board.
func (s *ClientSpec) config(board *fault.Board) client.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(s.Access.CA))
	return client.Config{
		Endpoints: s.Access.Endpoints, Token: s.Access.Token, TLS: &tls.Config{RootCAs: roots}, RetryFor: s.RetryFor, IgnoreHolds: s.IgnoreHolds,
		Dial: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return board.Dial(ctx, fault.ClientToController(slices.Index(s.Access.Endpoints, addr)), addr)
		},
	}
}

func (r *run) clientSpec() *ClientSpec {
	// A change is retried through any outage, so that its outcome becomes known.
	return &ClientSpec{Access: r.access, RetryFor: r.spec.Length() + patience, IgnoreHolds: r.IgnoreHolds}
}

// newTenantClients makes the real client, with all its retries, over a transport that costs less.
func newTenantClients(config client.Config) (clients []*client.Client, err error) {
	config.NewTransport = func() http.RoundTripper {
		return &lean.Transport{TLS: config.TLS, Dial: config.Dial, Silence: 5 * time.Second}
	}
	clients = make([]*client.Client, ownClients+sharedClients)
	for i := 0; i < len(clients) && err == nil; i++ {
		clients[i], err = client.New(config)
	}
	return clients, err
}

// connect makes the driver's clients.
func (r *run) connect() (err error) {
	config := r.clientSpec().config(r.board)
	if r.operator, err = client.New(config); err != nil {
		return err
	}
	if r.clients, err = newTenantClients(config); err != nil {
		return err
	}
	r.replicas = make([]*client.Client, len(r.keepers))
	for i := range r.replicas {
		config.Endpoints = r.access.Endpoints[i : i+1]
		if r.replicas[i], err = client.New(config); err != nil {
			return err
		}
	}
	return nil
}
