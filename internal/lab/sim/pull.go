package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/agent"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

var (
	errRefused  = errors.New("connection refused")
	errNoAnswer = errors.New("it did not answer in time")
)

// pull is one request of an agent, on a connection of its own.
type pull struct {
	*agent.Pull
	agent    *process
	server   *controller
	up, down pipe
	began    record.Time
	// settled says that the agent has had an answer, or has given up.
	settled bool
}

// Pull implements agent.Env.
func (p *process) Pull(request *agent.Pull) {
	if p.ended() {
		return
	}
	p.pulling = cmp.Or(p.pulling, p.now)
	c := p.w.controllerAt(request.From)
	if c == nil || p.refusesStreams {
		p.after(0, func() { p.handle(func(now time.Time) { p.core.Pulled(now, request, nil, errRefused) }) })
		return
	}
	l := &pull{
		Pull: request, agent: p, server: c, began: p.now,
		up: pipe{net: p.w.net, from: p.node, to: c.node}, down: pipe{net: p.w.net, from: c.node, to: p.node},
	}
	p.pulls[request] = l
	p.after(p.until(p.clock().Add(timing.Connect)), func() {
		if !l.down.used {
			l.settle(nil, errNoAnswer)
		}
	})
	// One round trip stands for the handshakes.
	l.toServer(func() { l.down.send(func() { l.toServer(l.serve) }) })
}

// Abandon implements agent.Env.
func (p *process) Abandon(request *agent.Pull) {
	if l := p.pulls[request]; l != nil {
		p.w.saw(PullAbandoned)
		l.settle(nil, errNoAnswer)
	}
}

func (l *pull) toServer(receive func()) {
	l.up.send(func() {
		switch c := l.server; {
		case l.settled:
		case c.raft != nil:
			l.keepAlive(c.life)
			c.do(receive)
		case c.silent:
			l.keepAlive(-1)
		default:
			l.answer(nil, errRefused)
		}
	})
}

// keepAlive resets the connection once the server's machine is up, and the process that had it is gone.
func (l *pull) keepAlive(life int) {
	c := l.server
	c.w.every(func() time.Duration { return timing.Renew }, func() bool {
		if c.life != life && (c.raft != nil || !c.silent) && c.w.net.open(l.agent.node, c.node) {
			l.answer(nil, errRefused)
		}
		return !l.settled && !l.agent.ended()
	})
}

func (l *pull) serve() {
	c, h := l.server, l.agent.host
	request := new(wire.Pull)
	c.w.must(wire.Unmarshal(wire.Marshal(&l.Pull.Pull), request))
	c.read(func() {
		answer, err := c.replica.Pull(c.clock(), h.id, h.key, request)
		if err == nil && answer.Reset && request.Epoch == answer.Epoch {
			c.w.saw(FellBehind)
		} else if err == nil && !request.Tenants {
			c.w.saw(UpdatePulled)
		}
		body := wire.Marshal(answer)
		c.later(l.agent.pullTime, func() { l.answer(body, err) })
	})
}

func (l *pull) answer(body []byte, err error) {
	if l.agent.noStreams {
		l.server.later(timing.Renew, func() { l.answer(body, err) })
		return
	}
	l.down.send(func() { l.settle(body, err) })
}

func (l *pull) settle(body []byte, err error) {
	if l.settled {
		return
	}
	l.settled = true
	delete(l.agent.pulls, l.Pull)
	if w := l.agent.w; errors.Is(err, errNoAnswer) && !w.controlWell() {
		// Only a timeout shows that a controller is silent, so to this host it was a slow one.
		w.rec.Faults = append(w.rec.Faults, record.Fault{Kind: "unanswered-pull", Control: true, From: l.began, To: w.now, Delay: timing.Retry})
	}
	l.agent.finishPull(l.Pull, body, err)
}

// Fetched implements agent.Env. A host whose pulls are kept waiting gains nothing by it.
func (p *process) Fetched(request *agent.Pull, parts [][]byte) {
	p.w.saw(Fetched)
	p.after(p.pullTime, func() { p.finishPull(request, slices.Concat(parts...), nil) })
}

func (p *process) finishPull(request *agent.Pull, body []byte, err error) {
	var takes time.Duration
	var pulled *agent.Pulled
	if err == nil {
		answer := new(wire.Pulled)
		p.w.must(wire.Unmarshal(body, answer))
		pulled, err = agent.Decode(answer, p.host.id)
		p.w.must(err)
		if len(pulled.Loads) > 0 && !pulled.Reset {
			p.w.saw(Loading)
		}
		if len(pulled.Loads) > 0 {
			takes = cmp.Or(p.loadTime, p.spread(10*time.Microsecond, 30*time.Millisecond))
		}
	}
	p.after(takes, func() {
		p.handle(func(now time.Time) {
			if err == nil && len(p.pulls) == 0 {
				p.pulling = 0
			}
			p.core.Pulled(now, request, pulled, err)
		})
	})
}
