package controller

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/pki"
	"github.com/palisade-cloud/palisade/internal/node/poller"
)

const handshakeTimeout = 10 * time.Second

func (c *controller) serveHosts(ctx context.Context, l net.Listener) error {
	pumps := make([]*pump, pumpCount())
	for i := range pumps {
		var err error
		if pumps[i], err = newPump(c); err != nil {
			return err
		}
		defer pumps[i].stop()
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range pumps {
		group.Go(func() error { return p.run(ctx) })
	}
	context.AfterFunc(ctx, func() { _ = l.Close() })
	config := c.Node.HostsTLS()
	for {
		accepted, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return group.Wait()
		}
		if err != nil {
			// Such as too many open files, which passes.
			c.Log.Error("cannot accept a host", "err", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		group.Go(func() error {
			if err := c.greet(ctx, &poller.Conn{TCPConn: accepted.(*net.TCPConn)}, config, pumps); err != nil {
				c.Log.Debug("a host's handshake failed", "from", accepted.RemoteAddr(), "err", err)
				_ = accepted.Close()
			}
			return nil
		})
	}
}

// greet finds out which host has connected, and hands it to a pump.
func (c *controller) greet(ctx context.Context, raw *poller.Conn, config *tls.Config, pumps []*pump) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = raw.TCPConn.Close() })()
	conn := tls.Server(raw, config)
	if err := conn.Handshake(); err != nil {
		return err
	}
	host, key, err := pki.PeerHost(conn.ConnectionState())
	if err != nil {
		return err
	}
	if pki.IsRenewal(conn.ConnectionState()) {
		defer raw.Close()
		return c.renewCertificate(ctx, conn, host, key)
	}
	h := &hostConn{Conn: wire.NewControllerConn(conn), raw: raw, host: host, since: time.Now()}
	p := pumps[int(host)%len(pumps)]
	h.link = c.replica.Connect(host, key, func(at time.Time) { p.schedule(h, at) })
	p.adopt(h)
	return nil
}

func (c *controller) renewCertificate(ctx context.Context, conn *tls.Conn, host id.Host, key [32]byte) error {
	admitted := false
	if err := c.Read(ctx, func(s *state.State) { admitted = s.Admits(host, key) }); err != nil || !admitted {
		return err
	}
	return c.Node.CA.Renew(conn)
}
