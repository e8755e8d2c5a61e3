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

// sendQueue sends items in order over one connection, which it dials as needed. It never waits for the peer,
// and drops what it cannot send.
type sendQueue[T any] struct {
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
func (q *sendQueue[T]) add(item T, size int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if weight := q.weight + itemWeight + size; weight <= maxQueued {
		q.items, q.weight = append(q.items, item), weight
	}
}

func (q *sendQueue[T]) flush() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.sending || len(q.items) == 0 {
		return
	}
	q.sending = true
	if q.connected() && q.weight <= inlineWeight {
		q.sendAll(true)
	}
	q.sending = len(q.items) > 0
	if q.sending {
		q.spawn(func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			for len(q.items) > 0 {
				q.sendAll(q.connected())
			}
			q.sending = false
		})
	}
}

func (q *sendQueue[T]) connected() bool { return q.conn != nil && q.conn.ctx.Err() == nil }

// sendAll gives up the lock while it works.
func (q *sendQueue[T]) sendAll(connected bool) {
	items := q.items
	q.items, q.weight = nil, 0
	q.mu.Unlock()
	defer q.mu.Lock()
	if !connected && !q.redial() {
		return
	}
	for _, item := range items {
		q.buffer = q.encode(q.buffer[:0], item)
		q.conn.write(q.buffer)
	}
	if q.conn.w.Flush() != nil {
		q.conn.close()
	}
}

func (q *sendQueue[T]) redial() bool {
	var err error
	if q.conn, err = q.dial(q.to, q.purpose); err != nil {
		if !q.complained && q.purpose == beatLane && q.Err() == nil {
			q.cfg.Log.Warn("cannot reach a replica", "replica", q.to, "error", err)
		}
		_ = pause.For(q.ctx, redialAfter)
	}
	q.complained = err != nil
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
	c.spilled = append(c.spilled, p[written:]...)
	if len(c.spilled) > 0 && !c.draining {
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
