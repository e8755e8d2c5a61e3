package frame

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/meter"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/arrival"
	"github.com/palisade-cloud/palisade/internal/node/coalesce"
)

const (
	maxConnections = 2048
	// connectionCost stands for its buffers, and for headers that have yet to end. The collector must not take those for the state.
	connectionCost = 64 << 10

	// A turn takes in intakeBytes, and rankedBytes from a connection that brings revocations.
	intakeBytes, rankedBytes = 2 << 10, 16 << 10
	outputBytes              = 1 << 20
	// If other work makes turns long, each takes in more: a byte for each processor and byteTime, among all connections.
	byteTime = 2 * time.Microsecond
	// A turn lasts until all else has run, and often takes in one request. With too few, a backlog would stand in the sockets.
	turnsPerProcessor = 8
	// prompt is how soon input is read if a processor is free for it. It then needs no turn.
	prompt = 500 * time.Microsecond
)

// Listen bounds the connections that the API's clients may hold, and what they move at a time.
func (s *Server) Listen(l net.Listener) net.Listener {
	processors := max(2, s.processors)
	return &intake{
		Listener: share.Listen(arrival.Listen(l), maxConnections, 4), server: s,
		processors: processors, turns: share.NewTurns(turnsPerProcessor * processors),
	}
}

type intake struct {
	net.Listener
	server     *Server
	processors int
	turns      *share.Turns
	yielding   atomic.Int64 // connections that are in a turn, or wait for one
}

func (l *intake) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	shared := conn.(*share.Conn)
	l.server.Memory.NoteBeside(connectionCost)
	shared.AfterClose(func() { l.server.Memory.NoteBeside(-connectionCost) })
	c := &intakeConn{Conn: coalesce.Conn{Conn: conn}, shared: shared, arrivals: shared.Conn.(*arrival.Conn), intake: l}
	if fromVM, is := c.arrivals.Conn.(*vmConn); is {
		c.vmsTenant = fromVM.tenant
		shared.Claim(share.Holder{Tenant: fromVM.tenant})
	}
	c.waste(handshakeTime)
	return c, nil
}

// intakeConn is a client's connection. Its methods for requests do nothing on nil, which stands for a local or a test's one.
type intakeConn struct {
	coalesce.Conn
	shared   *share.Conn
	arrivals *arrival.Conn
	intake   *intake
	// vmsTenant is zero unless the connection is one of VMCalls.
	vmsTenant id.Tenant
	// uploading is set while all that the connection brings is one disk, which is only passed on.
	uploading atomic.Bool
	// urgent says that its last request, but for waits, took access away.
	urgent  atomic.Bool
	wasted  atomic.Int64 // a time.Duration that the meter has yet to be told of
	written atomic.Int64 // since it last yielded
	extra   int          // bytes for its next turn
}

func intakeIn(ctx context.Context) *intakeConn {
	if conn, ok := ctx.Value(connKey{}).(*tls.Conn); ok {
		accepted, _ := conn.NetConn().(*intakeConn)
		return accepted
	}
	return nil
}

// Read lets all else run before it hands input on, since Go has no priorities for goroutines.
func (c *intakeConn) Read(p []byte) (int, error) {
	l, ranked := c.intake, c.ranked()
	switch {
	case c.uploading.Load():
	case ranked:
		p = p[:min(len(p), rankedBytes+c.extra)]
	default:
		p = p[:min(len(p), intakeBytes+c.extra)]
	}
	n, err := c.Conn.Read(p)
	if err != nil {
		return n, err
	}
	if err := c.payForWaste(time.Duration(n) * readByte); err != nil {
		return 0, err
	}
	waited := c.arrivals.Age(time.Now())
	if c.extra = 0; n == len(p) || waited > prompt {
		rivals := l.yielding.Add(1)
		waited, err = c.takeTurn(ranked)
		l.yielding.Add(-1)
		if err != nil {
			return 0, err
		}
		c.extra = min(l.processors*int(waited/byteTime)/int(rivals), rankedBytes)
	}
	l.server.Writes.NoteRunQueue(waited)
	return n, nil
}

// takeTurn returns how long all else ran. A ranked connection does not wait for others' turns.
func (c *intakeConn) takeTurn(ranked bool) (time.Duration, error) {
	if !ranked {
		return c.shared.InTurn(c.intake.turns, c.intake.server.Yield)
	}
	began := time.Now()
	c.intake.server.Yield()
	return time.Since(began), nil
}

// payForWaste stops the reading of a connection whose owner has wasted too much. One that several tenants use is never stopped.
func (c *intakeConn) payForWaste(more time.Duration) error {
	if time.Duration(c.wasted.Add(int64(more))) < meter.Request {
		return nil
	}
	wasted := time.Duration(c.wasted.Swap(0))
	owner, alone := c.shared.Owner()
	if !alone {
		return nil
	}
	return c.shared.Pause(c.intake.server.meter.Waste(time.Now(), owner, wasted))
}

// Write yields only in a long download. Answers that waited for turns would form a queue that the meter cannot see.
func (c *intakeConn) Write(p []byte) (int, error) {
	if c.written.Add(int64(len(p))) > outputBytes {
		c.written.Store(0)
		c.intake.server.Yield()
	}
	return c.Conn.Write(p)
}

// unread is how long ago the input that was last read reached this machine. A request's handler starts as soon as it has been read.
func (c *intakeConn) unread(now time.Time) time.Duration {
	if c == nil {
		return 0
	}
	return c.arrivals.Age(now)
}

func (c *intakeConn) waste(cost time.Duration) {
	if c != nil {
		c.wasted.Add(int64(cost))
	}
}

func (c *intakeConn) rank(urgent bool) {
	if c != nil && c.urgent.Load() != urgent {
		c.urgent.Store(urgent)
	}
}

func (c *intakeConn) ranked() bool { return c != nil && c.urgent.Load() }

// WidenIntake lets an upload take larger reads in its turns, until the function that it returns is called.
// Only HTTP/1 gets that, since an HTTP/2 connection could bring a flood of other requests beside it.
func (c *Caller) WidenIntake() (narrow func()) {
	if c.intake == nil || c.Request.ProtoMajor != 1 {
		return func() {}
	}
	c.intake.uploading.Store(true)
	return func() { c.intake.uploading.Store(false) }
}
