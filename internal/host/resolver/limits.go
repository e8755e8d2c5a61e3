package resolver

import (
	"net"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The filter limits each VM's packets. These limits are on what one packet can cost.
const (
	// mostWaits is how many queries may wait for a controller or a resolver, and mostConns how many TCP connections may be open.
	mostWaits, mostConns = 512, 128
	// addrRate is how many addresses a VM is given in a second, and at once.
	addrRate = 40_000
	// writePatience is how long a VM may take to read an answer.
	writePatience = 2 * time.Second
)

type limits struct {
	waits, conns *places
	rates        *lru.Cache[id.VM, *rate.Limiter]
}

func newLimits() limits {
	rates, _ := lru.New[id.VM, *rate.Limiter](1 << 12) // It fails only for a size below 1.
	return limits{newPlaces(mostWaits), newPlaces(mostConns), rates}
}

func (l *limits) mayWork(v id.VM) bool {
	r, known := l.rates.Get(v)
	return !known || r.Tokens() > 0
}

func (l *limits) charge(v id.VM, addrs int) {
	r, known := l.rates.Get(v)
	if !known {
		r = rate.NewLimiter(addrRate, addrRate)
		l.rates.Add(v, r)
	}
	r.ReserveN(time.Now(), addrs)
}

// places are shared so that a tenant gets half of what the others leave, and a VM a third.
type places struct {
	mu   sync.Mutex
	free int
	// held counts each VM's, and with no VM its tenant's.
	held map[asker]int
}

func newPlaces(n int) *places { return &places{free: n, held: map[asker]int{}} }

func (p *places) take(a asker) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held[asker{tenant: a.tenant}] >= p.free || 2*p.held[a] >= p.free {
		return false
	}
	p.count(a, +1)
	return true
}

func (p *places) give(a asker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count(a, -1)
}

func (p *places) count(a asker, by int) {
	p.free -= by
	for _, holder := range [...]asker{a, {tenant: a.tenant}} {
		p.held[holder] += by
		if p.held[holder] == 0 {
			delete(p.held, holder)
		}
	}
}

// sharedListener closes the connections of a VM that has its share.
type sharedListener struct {
	net.Listener
	server *Server
}

func (l sharedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if a := l.server.askerAt(conn.RemoteAddr()); a.vm != 0 && l.server.conns.take(a) {
			return &sharedConn{conn, sync.OnceFunc(func() { l.server.conns.give(a) })}, nil
		}
		conn.Close()
	}
}

type sharedConn struct {
	net.Conn
	leave func()
}

func (c *sharedConn) Write(b []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(writePatience)) // If that fails, so does the write.
	n, err := c.Conn.Write(b)
	if err != nil {
		c.Close()
	}
	return n, err
}

func (c *sharedConn) Close() error {
	c.leave()
	return c.Conn.Close()
}
