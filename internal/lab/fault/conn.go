package fault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Dial connects over a path. While the path is blocked it hangs, as a
// handshake whose packets vanish would.
func (b *Board) Dial(ctx context.Context, path Path, addr string) (net.Conn, error) {
	var dialer net.Dialer
	if now := b.Now(); now.PacketLoss > 0 && slices.ContainsFunc(now.ControllerAddrs, func(a netip.AddrPort) bool { return a.String() == addr }) {
		dialer.Control = func(_, _ string, socket syscall.RawConn) (err error) {
			closed := socket.Control(func(fd uintptr) { err = loseArrivals(int(fd), now.PacketLoss) })
			return errors.Join(closed, err)
		}
	}
	if err := b.Await(ctx, path.open); err != nil {
		return nil, err
	}
	_, delay := path(b.Now())
	time.Sleep(2 * delay)
	c, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &conn{Conn: c, socket: c.(syscall.Conn), board: b, path: path, closed: make(chan struct{})}, nil
}

// A conn obeys a path. A blocked path holds bytes and the end
// of the stream until it opens, as TCP's retries do.
//
// Each direction goes straight to the socket until it first meets a fault, so
// that healthy links gain no goroutine, copy or wake-up.
type conn struct {
	net.Conn
	socket syscall.Conn
	board  *Board
	path   Path
	closed chan struct{}

	mu           sync.Mutex
	out          chan piece // nil while writes go straight to the socket
	in           net.Conn   // nil while reads come straight from it
	readDeadline time.Time
}

// A piece is some bytes on their way. One with none ends the stream.
type piece struct {
	due   time.Time
	bytes []byte
}

// piecesInFlight stands for the socket's buffers: past it, the sender waits.
const piecesInFlight = 1024

func (c *conn) piece(p []byte) piece {
	_, delay := c.path(c.board.Now())
	return piece{time.Now().Add(delay), bytes.Clone(p)}
}

// carry delivers pieces when they are due and the path is open, then closes to.
func (c *conn) carry(pieces <-chan piece, to io.WriteCloser) {
	defer to.Close()
	for p := range pieces {
		time.Sleep(time.Until(p.due))
		_ = c.board.Await(context.Background(), c.path.open) // that context never ends
		if len(p.bytes) == 0 {
			return
		}
		_, _ = to.Write(p.bytes) // on a broken connection, the reader reports it
	}
}

// outbound returns the queue for writes, or nil if they need none.
func (c *conn) outbound() chan<- piece {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.out == nil && !c.path.clear(c.board.Now()) {
		c.out = make(chan piece, piecesInFlight)
		_ = c.Conn.SetWriteDeadline(time.Time{}) // fails only once it is closed
		go c.carry(c.out, c.Conn)
	}
	return c.out
}

func (c *conn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *conn) Write(p []byte) (int, error) {
	if c.isClosed() {
		return 0, net.ErrClosed
	}
	out := c.outbound()
	if out == nil || len(p) == 0 {
		return c.Conn.Write(p)
	}
	select {
	case out <- c.piece(p):
		return len(p), nil
	case <-c.closed:
		return 0, net.ErrClosed
	}
}

func (c *conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	in := c.in
	c.mu.Unlock()
	if in != nil {
		return in.Read(p)
	}
	n, err := c.Conn.Read(p)
	if c.path.clear(c.board.Now()) {
		return n, err
	}
	if in = c.divertReads(p[:n]); in == nil {
		return 0, net.ErrClosed
	}
	return in.Read(p)
}

// divertReads sends all further reads through a pipe, which keeps deadlines
// working while bytes are held. An error on the socket will repeat, so only the
// bytes already read need to be passed on.
func (c *conn) divertReads(first []byte) net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed() {
		return nil
	}
	near, far := net.Pipe()
	c.in = near
	_ = near.SetReadDeadline(c.readDeadline) // these fail only once closed
	_ = c.Conn.SetReadDeadline(time.Time{})
	pieces := make(chan piece, piecesInFlight)
	if len(first) > 0 {
		pieces <- c.piece(first)
	}
	go c.carry(pieces, far)
	go func() {
		for buf := make([]byte, 32<<10); ; {
			n, _ := c.Conn.Read(buf) // any error reads as the end of the stream
			pieces <- c.piece(buf[:n])
			if n == 0 {
				return
			}
		}
	}()
	return near
}

// SyscallConn gives the socket, which does not have the bytes that a fault holds.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }

func (c *conn) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed() {
		return net.ErrClosed
	}
	c.readDeadline = t
	if c.in != nil {
		return c.in.SetReadDeadline(t)
	}
	return c.Conn.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.out != nil {
		return nil
	}
	return c.Conn.SetWriteDeadline(t)
}

// Close takes effect here at once, and at the other end when the path lets it.
func (c *conn) Close() error {
	if c.isClosed() {
		return net.ErrClosed
	}
	out := c.outbound()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed() {
		return net.ErrClosed
	}
	close(c.closed)
	if c.in != nil {
		c.in.Close()
	}
	if out == nil {
		return c.Conn.Close()
	}
	go func() { out <- c.piece(nil) }()
	return c.Conn.SetReadDeadline(time.Unix(1, 0))
}
