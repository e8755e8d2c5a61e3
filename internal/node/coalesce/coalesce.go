// Package coalesce joins a connection's small writes. net/http sends the header and the body of each HTTP/2
// message apart, and each write costs both ends a system call and the wake-up of a thread.
package coalesce

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// most is how many bytes may wait.
	most = 4 << 10
	// lastChance is how long they get when the writing ends.
	lastChance = 100 * time.Millisecond
)

// Conn holds a small write back only until the scheduler has a turn for it, so it gathers more when busier.
// The failure of such a write is returned by the next.
type Conn struct {
	net.Conn
	mu      sync.Mutex
	waiting []byte
	err     error
}

func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting)+len(p) > most {
		c.flush()
	}
	switch {
	case c.err != nil:
		return 0, c.err
	case len(p) > most:
		return c.Conn.Write(p)
	case len(c.waiting) == 0:
		go c.flushLater()
	}
	c.waiting = append(c.waiting, p...)
	return len(p), nil
}

func (c *Conn) flushLater() {
	c.mu.Lock()
	defer c.mu.Unlock()
	// After a deadline, Close still sends what waits.
	c.flush()
	if c.err != nil && !errors.Is(c.err, os.ErrDeadlineExceeded) {
		_ = c.Conn.Close() // so that the reader hears of it
	}
}

func (c *Conn) flush() {
	if len(c.waiting) > 0 {
		n, err := c.Conn.Write(c.waiting)
		c.waiting = append(c.waiting[:0], c.waiting[n:]...)
		if err != nil {
			c.err = err
		}
	}
}

// SetWriteDeadline first sends what waits, if the time has passed. TLS ends its writing so, and may close much later.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	if now := time.Now(); !t.IsZero() && !t.After(now) {
		_ = c.Conn.SetWriteDeadline(now.Add(lastChance))
		c.mu.Lock()
		defer c.mu.Unlock()
		c.flush()
	}
	return c.Conn.SetWriteDeadline(t)
}

// Close sends what waits, unless the peer has stopped reading.
func (c *Conn) Close() error {
	_ = c.SetWriteDeadline(time.Now().Add(lastChance))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flush()
	c.waiting, c.err = nil, net.ErrClosed
	return c.Conn.Close()
}
