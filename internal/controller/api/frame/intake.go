package frame

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/node/coalesce"
)

const (
	maxConnections = 2048
	intakeBytes    = 2 << 10
	// connectionCost stands for its buffers, and for headers that have yet to end. The collector must not take those for the state.
	connectionCost = 64 << 10
	// A turn lasts until all else has run, and often takes in one request. With too few, a backlog would stand unseen in the sockets.
	turnsPerProcessor = 8
)

// Listen bounds the connections that the API's clients may hold, and what they move at a time.
func (s *Server) Listen(l net.Listener) net.Listener {
	processors := max(2, runtime.GOMAXPROCS(0))
	return &intake{Listener: share.Listen(l, maxConnections, 4), server: s, turns: share.NewTurns(turnsPerProcessor * processors)}
}

type intake struct {
	net.Listener
	server *Server
	turns  *share.Turns
}

func (l *intake) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.server.Memory.NoteBeside(connectionCost)
	conn.(*share.Conn).AfterClose(func() { l.server.Memory.NoteBeside(-connectionCost) })
	return &intakeConn{Conn: coalesce.Conn{Conn: conn}, shared: conn.(*share.Conn), intake: l}, nil
}

type intakeConn struct {
	coalesce.Conn
	shared *share.Conn
	intake *intake
	// uploading is set while all that the connection brings is one disk, which is only passed on.
	uploading atomic.Bool
}

func (c *intakeConn) Read(p []byte) (int, error) {
	if !c.uploading.Load() {
		p = p[:min(len(p), intakeBytes)]
	}
	n, err := c.Conn.Read(p)
	if err != nil {
		return n, err
	}
	waited, err := c.shared.InTurn(c.intake.turns, c.intake.server.Yield)
	if err != nil {
		return 0, err
	}
	c.intake.server.Writes.NoteRunQueue(waited)
	return n, nil
}

func (c *intakeConn) Write(p []byte) (int, error) {
	if len(p) > smallAnswer {
		if _, err := c.shared.InTurn(c.intake.turns, c.intake.server.Yield); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(p)
}

// WidenIntake lets an upload take larger reads in its turns, until the function that it returns is called.
// Only HTTP/1 gets that, since an HTTP/2 connection could bring a flood of other requests beside it.
func (c *Caller) WidenIntake() (narrow func()) {
	if conn, ok := c.Request.Context().Value(connKey{}).(*tls.Conn); ok && c.Request.ProtoMajor == 1 {
		if accepted, ok := conn.NetConn().(*intakeConn); ok {
			accepted.uploading.Store(true)
			return func() { accepted.uploading.Store(false) }
		}
	}
	return func() {}
}
