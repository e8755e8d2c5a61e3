package api

import (
	"net"
	"runtime"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/node/coalesce"
)

// Go has no priorities. If a flood were read as fast as it comes, thousands of requests would stand in the scheduler's
// queue before each step of a commit or a grant. So while writes wait, a few connections at a time
// each take in a few requests, and only after all else that is ready has run.

const (
	maxConnections = 2048
	intakeBytes    = 2 << 10
)

// Listen bounds the connections that the API's clients may hold, and what they bring in at a time.
func (s *Server) Listen(l net.Listener) net.Listener {
	return &intake{Listener: share.Listen(l, maxConnections, 4), server: s, turns: make(chan struct{}, runtime.GOMAXPROCS(0))}
}

type intake struct {
	net.Listener
	server *Server
	turns  chan struct{}
}

func (l *intake) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &intakeConn{Conn: coalesce.Conn{Conn: conn}, intake: l}, nil
}

type intakeConn struct {
	coalesce.Conn
	intake *intake
}

func (c *intakeConn) Read(p []byte) (int, error) {
	writes := c.intake.server.writes
	if !writes.Busy() {
		return c.Conn.Read(p)
	}
	n, err := c.Conn.Read(p[:min(len(p), intakeBytes)])
	came := time.Now()
	c.intake.turns <- struct{}{}
	runtime.Gosched()
	c.intake.server.backend.Peek(func(*state.State) {}) // those that wait for its lock are as good as ready
	<-c.intake.turns
	writes.Scheduled(time.Since(came))
	return n, err
}
