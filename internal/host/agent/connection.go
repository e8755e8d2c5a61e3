package agent

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// sendTimeout bounds how long a controller that has stopped reading can keep the agent from its witnesses.
const sendTimeout = time.Second

// timedConn gives every write a deadline, and closes without TLS's farewell, which could block.
type timedConn struct {
	*tls.Conn
	movedAt atomic.Int64 // when the deadline was last moved, in Unix nanoseconds
}

func (c *timedConn) Write(b []byte) (int, error) {
	// Moving it costs a tenth of a small write, so it is done only when it has come close.
	if now := time.Now(); time.Duration(now.UnixNano()-c.movedAt.Load()).Abs() > sendTimeout/2 {
		if err := c.SetWriteDeadline(now.Add(sendTimeout)); err != nil {
			return 0, err
		}
		c.movedAt.Store(now.UnixNano()) // not before, or another writer could meet the old deadline
	}
	return c.Conn.Write(b)
}

func (c *timedConn) Close() error { return c.NetConn().Close() }

func (d *daemon) Connect(l LinkID, addr string) {
	var ctx context.Context
	ctx, d.hangup = context.WithCancel(d.ctx)
	b := new(backlog)
	d.backlog = b
	d.tasks.Go(func() {
		err := d.converse(ctx, l, addr, b)
		d.do(func(now time.Time) { d.core.Disconnected(now, l, err) })
	})
}

func (d *daemon) Hangup() {
	d.hangup()
	d.link = nil
}

func (d *daemon) Behind() bool { return d.backlog.waits() }

// Send closes a link that fails, which the goroutine that reads it then reports.
func (d *daemon) Send(m *wire.Up) {
	if d.link != nil && d.link.Send(m) != nil {
		d.Hangup()
	}
}

func (d *daemon) open(ctx context.Context, addr string, b *backlog) (Link, error) {
	b.idle.Store(true)
	raw, err := d.Dial(ctx, addr)
	b.idle.Store(false)
	if err != nil {
		return nil, err
	}
	if raw, err = b.watch(raw); err != nil {
		return nil, err
	}
	cfg := d.TLS
	if cfg.ServerName == "" {
		cfg = cfg.Clone()
		cfg.ServerName, _, _ = net.SplitHostPort(addr)
	}
	conn := &timedConn{Conn: tls.Client(raw, cfg)}
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	var link Link = wire.NewAgentConn(conn)
	if d.WrapLink != nil {
		link = d.WrapLink(link)
	}
	return link, nil
}

// converse runs one connection until it fails or ctx ends.
func (d *daemon) converse(ctx context.Context, l LinkID, addr string, b *backlog) error {
	link, err := d.open(ctx, addr, b)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = link.Close() })
	d.do(func(now time.Time) {
		b.idle.Store(true)
		if ctx.Err() == nil {
			d.link = link
			d.core.Connected(now, l)
		}
	})
	for {
		m, err := link.Receive()
		if err != nil {
			return err
		}
		if m.Call != nil {
			d.tasks.Go(func() { d.answer(ctx, link, m.Call) })
			continue
		}
		d.do(func(now time.Time) {
			b.idle.Store(true)
			d.core.Receive(now, l, m)
		})
	}
}

func (d *daemon) answer(ctx context.Context, link Link, call *wire.Call) {
	result, err := d.Driver.Call(ctx, call.Call)
	answer := &wire.Answer{Nonce: call.Nonce, Answer: result}
	if err != nil {
		answer.Error = err.Error()
	}
	if link.Send(&wire.Up{Answer: answer}) != nil {
		_ = link.Close()
	}
}
