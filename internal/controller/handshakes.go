package controller

import (
	"net"
	"runtime"
	"sync/atomic"
)

// cpuSlots keeps hosts' handshakes to a part of the cores. Go has no priorities, so thousands
// of them at once would stand in the scheduler's queue before every grant, and before Raft's heartbeats.
type cpuSlots chan struct{}

func newCPUSlots() cpuSlots { return make(cpuSlots, max(1, runtime.GOMAXPROCS(0)/3)) }

func (t cpuSlots) take() { t <- struct{}{} }
func (t cpuSlots) give() { <-t }

// turnListener accepts connections whose handshakes take turns.
type turnListener struct {
	net.Listener
	turns cpuSlots
}

func (l turnListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &turnConn{Conn: conn, turns: l.turns}, nil
}

// turnConn has a turn from each read of its handshake to its next call, so none is held while it waits for the peer.
type turnConn struct {
	net.Conn
	turns      cpuSlots
	has, shook atomic.Bool
}

func (c *turnConn) yield() {
	if c.has.Swap(false) {
		c.turns.give()
	}
}

// shaken ends the handshake.
func (c *turnConn) shaken() {
	c.shook.Store(true)
	c.yield()
}

func (c *turnConn) Read(b []byte) (int, error) {
	c.yield()
	n, err := c.Conn.Read(b)
	if err == nil && !c.shook.Load() {
		c.turns.take()
		c.has.Store(true)
	}
	return n, err
}

func (c *turnConn) Write(b []byte) (int, error) {
	c.yield()
	return c.Conn.Write(b)
}

func (c *turnConn) Close() error {
	c.shaken()
	return c.Conn.Close()
}
