// Package client is the Go client of Palisade's API, and defines the API's JSON types.
//
// A Client spreads calls over the controllers, leaves out those that fail or are slow, and
// retries. Every write carries an idempotency key, so a retry never applies
// twice. A write returns once it is enforced on every host, unless NoWait is
// given.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/coalesce"
)

// DefaultPort is that of an endpoint that names none.
const DefaultPort = 7443

// Config says where the controllers are and how to talk to them.
type Config struct {
	// Endpoints are the controllers' API addresses: "https://host:port" or "host:port".
	Endpoints []string
	// Token is an operator's, a tenant's or a join token.
	Token string
	// TLS is from ClusterTLS, to trust the cluster's own authority. Nil trusts the system's, and so needs an APICertificate.
	TLS *tls.Config
	// Dial, if set, makes the TCP connections.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// HTTPClient, if set, is used in place of TLS and Dial. No redirect is followed, and revocations get no connections of their own.
	HTTPClient *http.Client
	// NewTransport, if set, is used in their place too, and is called for each set of connections that the client keeps apart.
	NewTransport func() http.RoundTripper
	// AttemptTimeout is how long a silent controller is given before the next is tried, if
	// none is known to be better. The default, 2.5 s, outlasts its wait for a quorum. One that says it is ready gets up to three times as long.
	AttemptTimeout time.Duration
	// RetryFor is how long a call goes on without any controller serving it, once each has been tried. Default 15 s.
	RetryFor time.Duration
	// NoRetryOverloaded returns a 429 to the caller instead of retrying after
	// Retry-After. A write that is in doubt is retried all the same.
	NoRetryOverloaded bool
	// IgnoreHolds sends even the calls that HoldHeader or PaceHeader says will be refused. That costs an overloaded controller
	// a third or more of what it serves, so set it only to measure other clients' behaviour: see journal/decisions/scheduler.md.
	IgnoreHolds bool
}

// Client is safe for concurrent use. Share one: it holds the connections.
type Client struct {
	cfg           Config
	authorization []string
	retries       *retries // of this token
	*pool
}

// pool is what clients with different tokens share.
type pool struct {
	began time.Time
	http  *http.Client
	// apart has the revocations' own connections, which controllers read first.
	apart      *http.Client
	others     atomic.Int32 // attempts under way on http
	usedApart  atomic.Bool
	endpoints  []*endpoint
	turn       atomic.Uint64
	scouts     chan struct{}
	parked     atomic.Int32 // calls that wait for the scouts. Behind any, a new one does not try first.
	backlog    backlog
	holds      holds
	paces      paces
	comparing  atomic.Bool
	comparedAt atomic.Int64 // as a time.Duration since began
	compareGap atomic.Int64 // the least time.Duration until the next
	// overloadedUntil is a time.Duration since began.
	overloadedUntil atomic.Int64
	// dated holds the VersionHeader of a recent answer.
	dated atomic.Pointer[dating]
}

// New returns a client. It makes no connection yet.
func New(cfg Config) (*Client, error) {
	if len(cfg.Endpoints) == 0 {
		return nil, errors.New("no endpoint given")
	}
	if cfg.AttemptTimeout == 0 {
		cfg.AttemptTimeout = 2500 * time.Millisecond
	}
	if cfg.RetryFor == 0 {
		cfg.RetryFor = 15 * time.Second
	}
	p := &pool{began: time.Now(), scouts: make(chan struct{}, maxScouts)}
	p.paces.began = p.began
	for _, text := range cfg.Endpoints {
		base := strings.TrimRight(strings.TrimSpace(text), "/")
		if !strings.Contains(base, "://") {
			base = "https://" + base
		}
		u, err := url.Parse(base)
		if err != nil || u.Scheme != "https" || u.Host == "" {
			return nil, fmt.Errorf("endpoint %q is not of the form https://host:port", text)
		}
		if u.Port() == "" {
			u.Host = net.JoinHostPort(u.Hostname(), strconv.Itoa(DefaultPort))
		}
		e := &endpoint{base: u.String()}
		e.dropCalls()
		p.endpoints = append(p.endpoints, e)
	}
	if cfg.HTTPClient != nil {
		p.http = new(*cfg.HTTPClient)
		p.apart = p.http
	} else {
		p.http, p.apart = &http.Client{Transport: newTransport(cfg)}, &http.Client{Transport: newTransport(cfg)}
	}
	// To follow one would turn a write into a GET, whose answer could pass for the write's.
	p.http.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	p.apart.CheckRedirect = p.http.CheckRedirect
	return (&Client{cfg: cfg, pool: p}).WithToken(cfg.Token), nil
}

func newTransport(cfg Config) http.RoundTripper {
	if cfg.NewTransport != nil {
		return cfg.NewTransport()
	}
	dial := cfg.Dial
	if dial == nil {
		dial = (&net.Dialer{Timeout: cfg.AttemptTimeout}).DialContext
	}
	return &http.Transport{
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return &coalesce.Conn{Conn: conn}, nil
		},
		TLSClientConfig:     cfg.TLS.Clone(),
		TLSHandshakeTimeout: 2 * cfg.AttemptTimeout,
		DisableCompression:  true,
		// HTTP/2 lets thousands of calls wait on a few connections. Without a cap,
		// each call that finds no connection ready would start a handshake of its own.
		ForceAttemptHTTP2:   true,
		MaxConnsPerHost:     64,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     time.Minute,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 2 * cfg.AttemptTimeout, PingTimeout: 2 * cfg.AttemptTimeout},
	}
}

// WithToken returns a client that acts with another token over the same connections.
func (c *Client) WithToken(token string) *Client {
	d := &Client{cfg: c.cfg, pool: c.pool, retries: new(retries)}
	if token = strings.TrimSpace(token); token != "" {
		d.authorization = []string{"Bearer " + token}
	}
	return d
}

// WithRetryFor returns a client with another Config.RetryFor, over the same connections.
func (c *Client) WithRetryFor(d time.Duration) *Client {
	other := *c
	other.cfg.RetryFor = d
	return &other
}

// WithNoRetryOverloaded returns a client with Config.NoRetryOverloaded, over the same connections.
func (c *Client) WithNoRetryOverloaded() *Client {
	other := *c
	other.cfg.NoRetryOverloaded = true
	return &other
}

// Close drops the idle connections.
func (c *Client) Close() {
	c.http.CloseIdleConnections()
	c.apart.CloseIdleConnections()
}
