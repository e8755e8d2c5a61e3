package controller

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/poller"
)

// hosts are the agents connected to this controller.
type hosts struct {
	mu    sync.Mutex
	conns map[id.Host][]*hostConn // oldest first
}

// hostConn is an agent's connection. Its Send never blocks.
type hostConn struct {
	*wire.Conn[wire.Up, wire.Down]
	raw   *poller.Conn
	host  id.Host
	link  *replica.Link
	since time.Time
	heard time.Time    // only its pump uses this
	calls atomic.Int32 // carried, and not yet answered
	turn  appointment
}

func (h *hosts) add(conn *hostConn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.conns == nil {
		h.conns = map[id.Host][]*hostConn{}
	}
	h.conns[conn.host] = append(h.conns[conn.host], conn)
}

func (h *hosts) remove(conn *hostConn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.conns[conn.host] = slices.DeleteFunc(h.conns[conn.host], func(c *hostConn) bool { return c == conn }); len(h.conns[conn.host]) == 0 {
		delete(h.conns, conn.host)
	}
}

// newest returns a host's latest connection, or nil.
func (h *hosts) newest(host id.Host) *hostConn {
	h.mu.Lock()
	defer h.mu.Unlock()
	if conns := h.conns[host]; len(conns) > 0 {
		return conns[len(conns)-1]
	}
	return nil
}

func (h *hosts) count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.conns)
}

// pick picks up to n connections of at least an age.
func (h *hosts) pick(n int, age time.Duration) []*hostConn {
	h.mu.Lock()
	defer h.mu.Unlock()
	var picked []*hostConn
	for _, conns := range h.conns {
		if len(picked) == n {
			break
		}
		if conn := conns[len(conns)-1]; time.Since(conn.since) >= age {
			picked = append(picked, conn)
		}
	}
	return picked
}
