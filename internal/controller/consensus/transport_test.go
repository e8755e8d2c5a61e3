package consensus

import (
	"net"
	"sync"
	"testing"
)

// narrowConn stops reading after a megabyte, until it is widened.
type narrowConn struct {
	net.Conn
	read    int
	full    *sync.WaitGroup
	widened <-chan struct{}
}

func (c *narrowConn) Read(p []byte) (int, error) {
	const room = 1 << 20
	n, err := c.Conn.Read(p)
	if c.read += n; c.read >= room && c.read-n < room {
		c.full.Done()
		<-c.widened
	}
	return n, err
}

func TestHeartbeatsWaitForNoEntry(t *testing.T) {
	t.Parallel()
	c, full := newCluster(t, 3), new(sync.WaitGroup)
	full.Add(2)
	for _, r := range c.replicas {
		r.wrap = func(conn net.Conn) net.Conn { return &narrowConn{Conn: conn, full: full, widened: t.Context().Done()} }
	}
	leader := c.replicas[c.start(1, 2, 3).settle(1, 2, 3)]
	check(t, leader.Propose(make([]byte, 2<<20)))
	full.Wait()
	if _, err := leader.LeaderRead(c.ctx()); err != nil {
		t.Errorf("with an entry on its way to both followers, the leader cannot prove that it leads: %v", err)
	}
}
