package sim

import (
	"bytes"
	"errors"
	"io"
	"net"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/agent"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// connection is an agent's link to a controller.
type connection struct {
	id       agent.LinkID
	agent    *process
	server   *controller
	up, down pipe
	// served is nil before the controller has accepted the link, and once it has lost it.
	served *replica.Link
	wakes  int
	// unread counts the messages that have reached the host, and wait for its agent.
	unread int
	// continues says that the agent greeted with tables that updates could continue from.
	continues bool
	// pieceAt is when it was last sent pieces of snapshots ahead of a reset.
	pieceAt record.Time
}

// frame is a connection that holds one message.
type frame struct {
	net.Conn
	bytes bytes.Buffer
}

func (f *frame) Read(b []byte) (int, error)  { return f.bytes.Read(b) }
func (f *frame) Write(b []byte) (int, error) { return f.bytes.Write(b) }

// encode takes a message through its real encoding. Each call of decode gives a new copy.
func encode[In, Out any](w *world, m *Out, sender func(net.Conn) *wire.Conn[In, Out], receiver func(net.Conn) *wire.Conn[Out, In]) (decode func() *Out) {
	var sent frame
	w.must(sender(&sent).Send(m))
	return func() *Out {
		decoded, err := receiver(&frame{bytes: sent.bytes}).Receive()
		w.must(err)
		return decoded
	}
}

func dial(p *process, id agent.LinkID, c *controller) *connection {
	l := &connection{id: id, agent: p, server: c, up: pipe{net: c.w.net, from: p.node, to: c.node}, down: pipe{net: c.w.net, from: c.node, to: p.node}}
	accepted := false
	l.toServer(func() {
		if accepted {
			return
		}
		accepted, l.served, c.links = true, c.replica.Connect(p.host.id, p.host.key, l.wake), append(c.links, l)
		greeted := false
		l.toAgent(func(now time.Time) {
			if !greeted {
				greeted = true
				p.core.Connected(now, id)
			}
		})
	})
	return l
}

func (l *connection) toServer(receive func()) {
	l.up.send(func() {
		if l.server.raft == nil {
			l.reset()
		} else {
			l.server.do(receive)
		}
	})
}

func (l *connection) toAgent(receive func(now time.Time)) {
	l.down.send(func() {
		if l.agent.link != l {
			return
		}
		l.unread++
		read := func() { l.agent.handle(func(now time.Time) { l.unread--; receive(now) }) }
		if l.agent.starved > 0 {
			l.agent.after(l.agent.starved, read)
		} else {
			read()
		}
	})
}

// reset tells the agent that the controller's end is gone.
func (l *connection) reset() {
	l.toAgent(func(now time.Time) { l.agent.core.Disconnected(now, l.id, io.EOF) })
}

func (l *connection) sendUp(m *wire.Up) {
	l.continues = l.continues || m.Hello != nil && m.Hello.Epoch != 0
	decode := encode(l.server.w, m, wire.NewAgentConn, wire.NewControllerConn)
	l.toServer(func() {
		if l.served == nil {
			l.reset()
		} else if err := l.served.Receive(l.server.clock(), decode()); err != nil {
			l.end(err)
		}
	})
}

func (l *connection) sendDown(m *wire.Down) {
	decode := encode(l.server.w, m, wire.NewControllerConn, wire.NewAgentConn)
	l.toAgent(func(now time.Time) { l.agent.core.Receive(now, l.id, decode()) })
}

func (l *connection) wake(at time.Time) {
	l.wakes++
	wakes, c := l.wakes, l.server
	c.later(c.until(at), func() {
		if wakes != l.wakes || l.served == nil {
			return
		}
		if next := c.replica.Next(c.clock(), []*replica.Link{l.served}, nil)[0]; next.Err != nil {
			l.end(next.Err)
		} else if next.Update != nil {
			l.count(next.Update)
			l.sendDown(&wire.Down{Update: next.Update})
		}
	})
}

func (l *connection) count(u *wire.Update) {
	if u.To == 0 {
		l.pieceAt = l.server.w.now
	}
	if len(u.Loading) > 0 {
		l.server.w.saw(Loading)
	}
	if u.Reset != 0 && l.continues {
		l.server.w.saw(FellBehind)
	}
}

// end closes the controller's end.
func (l *connection) end(cause error) {
	if l.served == nil {
		return
	}
	if refusal, ok := errors.AsType[replica.Refusal](cause); ok {
		l.server.w.saw(CloneRefused)
		l.sendDown(&wire.Down{Refusal: string(refusal)})
	}
	l.served.Close()
	l.served = nil
	l.reset()
}
