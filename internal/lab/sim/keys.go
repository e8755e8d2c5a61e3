package sim

import (
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	agent "github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

var (
	errRefused  = errors.New("connection refused")
	errNoAnswer = errors.New("it did not answer in time")
)

// keyRequest is one of an agent, on a connection of its own.
type keyRequest struct {
	*agent.KeyRequest
	agent    *process
	server   *controller
	up, down pipe
	began    record.Time
	// settled says that the agent has had an answer, or has given up.
	settled bool
}

// AskForKeys implements agent.Env.
func (p *process) AskForKeys(request *agent.KeyRequest) {
	if p.ended() {
		return
	}
	c := p.w.controllerAt(request.From)
	if c == nil || p.refusesStreams {
		p.after(0, func() { p.handle(func(time.Time) { p.core.Keyed(request, wire.EpochKeys{}, errRefused) }) })
		return
	}
	l := &keyRequest{
		KeyRequest: request, agent: p, server: c, began: p.now,
		up: pipe{net: p.w.net, from: p.node, to: c.node}, down: pipe{net: p.w.net, from: c.node, to: p.node},
	}
	p.keyRequest = l
	p.after(p.until(p.clock().Add(timing.Connect)), func() {
		if !l.down.used {
			l.settle(wire.EpochKeys{}, errNoAnswer)
		}
	})
	// One round trip stands for the handshakes.
	l.toServer(func() { l.down.send(func() { l.toServer(l.serve) }) })
}

// Abandon implements agent.Env.
func (p *process) Abandon(*agent.KeyRequest) {
	p.w.saw(KeysAskedElsewhere)
	p.keyRequest.settle(wire.EpochKeys{}, errNoAnswer)
}

func (l *keyRequest) toServer(receive func()) {
	l.up.send(func() {
		switch c := l.server; {
		case l.settled:
		case c.raft != nil:
			l.keepAlive(c.life)
			c.do(receive)
		case c.silent:
			l.keepAlive(-1)
		default:
			l.answer(wire.EpochKeys{}, errRefused)
		}
	})
}

// keepAlive resets the connection once the server's machine is up, and the process that had it is gone.
func (l *keyRequest) keepAlive(life int) {
	c := l.server
	c.w.every(func() time.Duration { return timing.Renew }, func() bool {
		if c.life != life && (c.raft != nil || !c.silent) && c.w.net.open(l.agent.node, c.node) {
			l.answer(wire.EpochKeys{}, errRefused)
		}
		return !l.settled && !l.agent.ended()
	})
}

func (l *keyRequest) serve() {
	c, h := l.server, l.agent.host
	c.read(func() { l.answer(c.replica.Keys(h.id, h.key)) })
}

func (l *keyRequest) answer(keys wire.EpochKeys, err error) {
	if l.agent.noStreams {
		l.server.later(timing.Renew, func() { l.answer(keys, err) })
		return
	}
	l.down.send(func() { l.settle(keys, err) })
}

func (l *keyRequest) settle(keys wire.EpochKeys, err error) {
	if l.settled {
		return
	}
	l.settled = true
	if w := l.agent.w; errors.Is(err, errNoAnswer) && !w.controlWell() {
		// Only a timeout shows that a controller is silent, so to this host it was a slow one.
		w.rec.Faults = append(w.rec.Faults, record.Fault{Kind: "unanswered-request", Control: true, From: l.began, To: w.now, Delay: timing.Retry})
	}
	l.agent.after(0, func() { l.agent.handle(func(time.Time) { l.agent.core.Keyed(l.KeyRequest, keys, err) }) })
}
