// Package lean is an HTTP/2 transport for a load generator. net/http's costs its caller about as much as a request costs a controller.
//
// It holds each request whole in memory, never holds an answer up, keeps no table of headers, and never sends a request again by itself.
package lean

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// Transport implements http.RoundTripper.
type Transport struct {
	TLS  *tls.Config
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// Silence is how long a handshake may take. A connection that is silent for so long is pinged, and closed after as long again.
	Silence time.Duration

	mu    sync.Mutex
	conns map[string][]*conn
}

// RoundTrip returns once the whole answer has come, or its headers if they state no length.
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, body := req.Context(), []byte(nil)
	if req.Body != nil && req.Body != http.NoBody {
		var err error
		body, err = io.ReadAll(req.Body)
		if req.Body.Close(); err != nil {
			return nil, err
		}
	}
	trace := httptrace.ContextClientTrace(ctx)
	if trace != nil && trace.GetConn != nil {
		trace.GetConn(req.URL.Host)
	}
	for {
		c := t.connTo(req.URL.Host)
		select {
		case <-c.dialled:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if c.dialErr != nil {
			return nil, c.dialErr
		}
		s := c.open(req, body)
		if s == nil { // it has filled up or ended meanwhile
			continue
		}
		if trace != nil && trace.GotConn != nil {
			trace.GotConn(httptrace.GotConnInfo{Conn: c.socket})
		}
		return s.answer()
	}
}

// connTo returns a connection that has room, or one that is being made.
func (t *Transport) connTo(addr string) *conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.conns[addr] {
		if c.hasRoom.Load() {
			return c
		}
	}
	if t.conns == nil {
		t.conns = map[string][]*conn{}
	}
	c := newConn()
	t.conns[addr] = append(t.conns[addr], c)
	go func() {
		c.run(t.Silence, func() (net.Conn, error) { return t.dial(addr) })
		t.mu.Lock()
		defer t.mu.Unlock()
		t.conns[addr] = slices.DeleteFunc(t.conns[addr], func(other *conn) bool { return other == c })
	}()
	return c
}

func (t *Transport) dial(addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), t.Silence)
	defer cancel()
	raw, err := t.Dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	config := t.TLS.Clone()
	config.NextProtos = []string{http2.NextProtoTLS}
	config.ServerName, _, _ = net.SplitHostPort(addr) // it has just been dialled
	secure := tls.Client(raw, config)
	if err = secure.HandshakeContext(ctx); err == nil && secure.ConnectionState().NegotiatedProtocol != http2.NextProtoTLS {
		err = fmt.Errorf("%s does not speak HTTP/2", addr)
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return secure, nil
}
