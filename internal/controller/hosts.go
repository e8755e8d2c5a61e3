package controller

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/pki"
	"github.com/palisade-cloud/palisade/internal/replica"
	"github.com/palisade-cloud/palisade/internal/state"
	"github.com/palisade-cloud/palisade/internal/wire"
)

const (
	handshakeTimeout = 10 * time.Second
	// silenceTimeout ends the connection of a host that has said nothing, or taken nothing, for this long.
	silenceTimeout = 30 * time.Second
)

// hosts are the agents connected to this controller.
type hosts struct {
	mu    sync.Mutex
	conns map[id.Host][]*hostConn // oldest first
}

type hostConn struct {
	*wire.Conn[wire.Up, wire.Down]
	raw   net.Conn // closing it does not wait, as closing the TLS may
	host  id.Host
	link  *replica.Link
	since time.Time
	calls atomic.Int32 // carried, and not yet answered

	// Its sender's lock guards these.
	due    time.Time
	listed bool
}

func (h *hosts) add(conn *hostConn) (remove func()) {
	host := conn.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.conns == nil {
		h.conns = map[id.Host][]*hostConn{}
	}
	h.conns[host] = append(h.conns[host], conn)
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.conns[host] = slices.DeleteFunc(h.conns[host], func(c *hostConn) bool { return c == conn }); len(h.conns[host]) == 0 {
			delete(h.conns, host)
		}
	}
}

// newest returns a host's latest connection, or nil.
func (h *hosts) newest(host id.Host) *hostConn {
	h.mu.Lock()
	defer h.mu.Unlock()
	if conns := h.conns[host]; len(conns) > 0 {
		return conns[len(conns)-1]
	}
	return nil
}

func (c *controller) serveHosts(ctx context.Context, l net.Listener) error {
	var conns sync.WaitGroup
	defer conns.Wait()
	context.AfterFunc(ctx, func() { _ = l.Close() })
	config := c.Node.HostsTLS()
	for {
		raw, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			// Such as too many open files, which passes.
			c.Log.Error("cannot accept a host", "err", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		conns.Go(func() {
			ctx, end := context.WithCancel(ctx)
			defer end()
			context.AfterFunc(ctx, func() { _ = raw.Close() })
			err := c.serveHost(ctx, tls.Server(raw, config))
			c.Log.Debug("a host's connection ended", "from", raw.RemoteAddr(), "err", err)
		})
	}
}

func (c *controller) serveHost(ctx context.Context, conn *tls.Conn) error {
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	host, key, err := pki.PeerHost(conn.ConnectionState())
	if err != nil {
		return err
	}
	if pki.IsRenewal(conn.ConnectionState()) {
		return c.renewCertificate(ctx, conn, host, key)
	}
	h := &hostConn{Conn: wire.NewControllerConn(conn), host: host, since: time.Now(), raw: conn.NetConn()}
	sender := c.senders[int(host)%len(c.senders)]
	h.link = c.replica.Connect(host, key, func(at time.Time) { sender.schedule(h, at) })
	defer h.link.Close()
	defer c.hosts.add(h)()
	err = c.receive(h)
	c.end(h, err)
	return err
}

// end closes a connection, first telling the agent if the cause is one that it should know.
func (c *controller) end(h *hostConn, cause error) {
	if refusal, ok := errors.AsType[replica.Refusal](cause); ok {
		c.Log.Warn("refused a host", "host", h.host, "from", h.RemoteAddr(), "reason", refusal)
		_ = h.Send(&wire.Down{Refusal: string(refusal)})
	}
	_ = h.raw.Close()
}

func (c *controller) renewCertificate(ctx context.Context, conn *tls.Conn, host id.Host, key [32]byte) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	admitted := false
	if err := c.Read(ctx, func(s *state.State) { admitted = s.Admits(host, key) }); err != nil || !admitted {
		return err
	}
	return c.Node.CA.Renew(conn)
}

func (c *controller) receive(h *hostConn) error {
	var movedAt time.Time
	for {
		m, err := h.Receive()
		if err != nil {
			return err
		}
		// Messages are too many to move the deadline for each.
		now := c.Now()
		if now.Sub(movedAt) >= time.Second {
			movedAt, err = now, h.SetDeadline(time.Now().Add(silenceTimeout))
		}
		if m.Answer != nil {
			c.answered(h, m.Answer)
		} else if err == nil {
			err = h.link.Receive(now, m)
		}
		if err != nil {
			return err
		}
	}
}
