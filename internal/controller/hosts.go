package controller

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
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
	since time.Time
	// Either of these has the sender ask the link for its next update.
	ready signal
	timer *time.Timer
}

func (h *hosts) add(host id.Host, conn *hostConn) (remove func()) {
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
	h := &hostConn{Conn: wire.NewControllerConn(conn), since: time.Now(), ready: newSignal(), timer: time.NewTimer(time.Hour)}
	defer h.timer.Stop()
	link := c.replica.Connect(host, key, func(at time.Time) {
		if wait := at.Sub(c.Now()); wait > 0 {
			h.timer.Reset(wait)
		} else {
			h.timer.Stop()
			h.ready.raise()
		}
	})
	defer link.Close()
	defer c.hosts.add(host, h)()

	received := make(chan error, 1)
	go func() { received <- c.receive(h, link) }()
	err = c.send(h, link, received)
	if refusal, ok := errors.AsType[replica.Refusal](err); ok {
		c.Log.Warn("refused a host", "host", host, "from", conn.RemoteAddr(), "reason", refusal)
		_ = h.Send(&wire.Down{Refusal: string(refusal)})
	}
	return err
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

// send runs until the link or the receiver fails.
func (c *controller) send(h *hostConn, link *replica.Link, received <-chan error) error {
	var m wire.Down
	for {
		select {
		case <-h.ready:
		case <-h.timer.C:
		case err := <-received:
			return err
		}
		var err error
		if m.Update, err = link.Next(c.Now()); err == nil && m.Update != nil {
			err = h.Send(&m)
		}
		if err != nil {
			return err
		}
	}
}

func (c *controller) receive(h *hostConn, link *replica.Link) error {
	for {
		m, err := h.Receive()
		if err != nil {
			return err
		}
		// Acknowledgements are too many to move the deadline for each, and a live agent also renews.
		if m.Ack == 0 {
			err = h.SetDeadline(time.Now().Add(silenceTimeout))
		}
		if m.Answer != nil {
			c.answered(h, m.Answer)
		} else if err == nil {
			err = link.Receive(m)
		}
		if err != nil {
			return err
		}
	}
}
