package consensus

import (
	"errors"
	"net"
	"sync"
	"syscall"

	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	maxQueued = maxFrame // bytes for one peer and lane; more is dropped
	// itemWeight is charged for each queued item besides its payload.
	itemWeight = 1 << 10
	// inlineWeight is the most that a caller sends itself. To wake another goroutine costs as much as a small write.
	inlineWeight = 64 << 10
)

// line sends items in order over one connection, which it dials as needed. It never waits for the peer,
// and drops what it cannot send.
type line[T any] struct {
	*transport
	to      NodeID
	purpose lane
	encode  func(buffer []byte, item T) []byte

	mu      sync.Mutex
	items   []T
	weight  int
	sending bool // whoever set it has the fields below

	conn       *conn
	buffer     []byte
	complained bool
}

// add queues an item of so many bytes. The caller must then call flush, best without a lock.
func (l *line[T]) add(item T, size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if weight := l.weight + itemWeight + size; weight <= maxQueued {
		l.items, l.weight = append(l.items, item), weight
	}
}

func (l *line[T]) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sending || len(l.items) == 0 {
		return
	}
	if l.sending = true; l.connected() && l.weight <= inlineWeight {
		l.sendAll(true)
	}
	if l.sending = len(l.items) > 0; l.sending {
		l.spawn(func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			for len(l.items) > 0 {
				l.sendAll(l.connected())
			}
			l.sending = false
		})
	}
}

func (l *line[T]) connected() bool { return l.conn != nil && l.conn.ctx.Err() == nil }

// sendAll gives up the lock while it works.
func (l *line[T]) sendAll(connected bool) {
	items := l.items
	l.items, l.weight = nil, 0
	l.mu.Unlock()
	defer l.mu.Lock()
	if !connected && !l.redial() {
		return
	}
	for _, item := range items {
		l.buffer = l.encode(l.buffer[:0], item)
		l.conn.write(l.buffer)
	}
	if l.conn.w.Flush() != nil {
		l.conn.close()
	}
}

func (l *line[T]) redial() bool {
	var err error
	if l.conn, err = l.dial(l.to, l.purpose); err != nil {
		if !l.complained && l.purpose == raftLane && l.Err() == nil {
			l.cfg.Log.Warn("cannot reach a replica", "replica", l.to, "error", err)
		}
		_ = pause.For(l.ctx, redialAfter)
	}
	l.complained = err != nil
	return err == nil
}

// spillConn is a connection whose Write does not wait. What the socket does not take is written in the background.
type spillConn struct {
	net.Conn
	raw syscall.RawConn

	mu       sync.Mutex
	spilled  []byte
	draining bool
}

var errBacklog = errors.New("the peer is not reading")

func (c *spillConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	written := 0
	if !c.draining {
		// After any error, the write in the background meets it too, and closes the connection.
		_ = c.raw.Write(func(fd uintptr) bool {
			n, _ := syscall.Write(int(fd), p)
			written = max(n, 0)
			return true
		})
	}
	if len(c.spilled) > maxQueued {
		return 0, errBacklog
	}
	if c.spilled = append(c.spilled, p[written:]...); len(c.spilled) > 0 && !c.draining {
		c.draining = true
		go c.drain()
	}
	return len(p), nil
}

func (c *spillConn) drain() {
	for {
		c.mu.Lock()
		spilled := c.spilled
		c.spilled, c.draining = nil, len(spilled) > 0
		c.mu.Unlock()
		if len(spilled) == 0 {
			return
		}
		if _, err := c.Conn.Write(spilled); err != nil {
			_ = c.Close()
		}
	}
}
