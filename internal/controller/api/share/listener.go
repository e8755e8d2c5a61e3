package share

import (
	"container/list"
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// ownFiles is how many descriptors no listener may count on. They are for the log, the history, and the process's own sockets.
const ownFiles = 64

// Listen bounds a listener's open connections to most, or to one part in some of the process's other descriptors if that
// is less. Each further one closes the oldest of whichever tenant, or unknown address, has the most.
func Listen(l net.Listener, most int, parts uint64) net.Listener {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		most = int(min(uint64(most), (files.Cur-min(files.Cur/2, ownFiles))/parts))
	}
	return &listener{Listener: l, most: most, held: map[Holder]*list.List{}}
}

type listener struct {
	net.Listener
	most int

	mu   sync.Mutex
	open int
	held map[Holder]*list.List // of *Conn, oldest first
}

// Conn is what such a listener accepts.
type Conn struct {
	net.Conn
	listener *listener
	claimed  atomic.Uint64 // one more than the first tenant that used it
	mixed    atomic.Bool   // others have too
	holder   Holder
	place    *list.Element // nil once closed or kept

	open context.Context
	shut context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: raw, listener: l}
	c.open, c.shut = context.WithCancel(context.Background())
	l.mu.Lock()
	surplus := l.surplus()
	c.add(Stranger(raw.RemoteAddr().String()))
	l.mu.Unlock()
	if surplus != nil {
		_ = surplus.Close()
	}
	return c, nil
}

// surplus returns the connection that must make room for another, if any. Strangers lose a tie.
func (l *listener) surplus() (c *Conn) {
	if l.open < l.most {
		return nil
	}
	most := 0
	for holder, conns := range l.held {
		if n := conns.Len(); n > most || n == most && holder.Tenant == strangers {
			most, c = n, conns.Front().Value.(*Conn)
		}
	}
	return c
}

// Claim counts the connection as a tenant's. The first claim stands.
func (c *Conn) Claim(who Holder) {
	if claim := uint64(who.Tenant) + 1; c.claimed.Load() != 0 || !c.claimed.CompareAndSwap(0, claim) {
		if c.claimed.Load() != claim && !c.mixed.Load() {
			c.mixed.Store(true)
		}
		return
	}
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	if c.remove() {
		c.add(Holder{Tenant: who.Tenant})
	}
}

// Owner returns whose the connection counts as, and whether no other tenant has used it.
func (c *Conn) Owner() (_ Holder, alone bool) {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	return c.holder, !c.mixed.Load()
}

// Pause sleeps, unless the connection is closed.
func (c *Conn) Pause(d time.Duration) error {
	if d > 0 && pause.For(c.open, d) != nil {
		return net.ErrClosed
	}
	return nil
}

// Keep takes the connection out of the listener's count, so that no other ever closes it. It is for a proven peer.
func (c *Conn) Keep() {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.remove()
}

// InTurn waits for a turn of its holder's, and does some work in it. It gives up only if the connection is closed.
// It returns how long that took, but for the wait behind the holder's own connections.
func (c *Conn) InTurn(turns *Turns, work func()) (time.Duration, error) {
	who, _ := c.Owner()
	end, behindOthers := turns.take(c.open, who, math.MaxInt64)
	if end == nil {
		return 0, net.ErrClosed
	}
	defer end()
	began := time.Now()
	work()
	return behindOthers + time.Since(began), nil
}

// AfterClose has a function called once the connection is closed, by whomever.
func (c *Conn) AfterClose(f func()) { context.AfterFunc(c.open, f) }

// Close makes room for another.
func (c *Conn) Close() error {
	c.shut()
	c.listener.mu.Lock()
	c.remove()
	c.listener.mu.Unlock()
	return c.Conn.Close()
}

func (c *Conn) add(who Holder) {
	l := c.listener
	if l.held[who] == nil {
		l.held[who] = list.New()
	}
	c.holder, c.place = who, l.held[who].PushBack(c)
	l.open++
}

func (c *Conn) remove() bool {
	if c.place == nil {
		return false
	}
	l := c.listener
	conns := l.held[c.holder]
	conns.Remove(c.place)
	if conns.Len() == 0 {
		delete(l.held, c.holder)
	}
	c.place = nil
	l.open--
	return true
}
