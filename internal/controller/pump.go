package controller

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/poller"
)

const (
	// silenceTimeout ends the connection of a host that has said nothing for this long.
	silenceTimeout = 30 * time.Second
	sweepEvery     = time.Second
	// updatesPerRound is how many updates are built in one hold of the state's lock, and sent before acknowledgements are read.
	updatesPerRound = 128
)

var errSilent = errors.New("the host has gone silent")

// pump is the one goroutine that reads and writes the connections of a share of the hosts.
type pump struct {
	*controller
	poller *poller.Poller

	// Only run uses these.
	conns   map[*hostConn]struct{}
	sweptAt time.Time
	ready   []*hostConn
	links   []*replica.Link
	next    []replica.Outgoing

	mu      sync.Mutex
	arrived []*hostConn
	// waiting names a connection once at most, so that a busy one cannot crowd the others out of their turns.
	waiting []*hostConn
	wakeAt  time.Time // when run will next look, unless it is woken
}

// appointment is a connection's place in its pump's queue. The pump's lock guards it.
type appointment struct {
	queued bool
	at     time.Time // the earliest that was asked for: the link knows whether it is really due
}

// pumpCount leaves most cores to the log and the API, since a pump keeps its core while it waits.
func pumpCount() int { return min((runtime.GOMAXPROCS(0)+2)/3, 8) }

func newPump(c *controller) (*pump, error) {
	p, err := poller.New()
	return &pump{controller: c, poller: p, conns: map[*hostConn]struct{}{}}, err
}

// change edits the pump's lists, and has it look at them by a time.
func (p *pump) change(by time.Time, edit func()) {
	p.mu.Lock()
	edit()
	wake := by.Before(p.wakeAt)
	if wake {
		p.wakeAt = time.Time{}
	}
	p.mu.Unlock()
	if wake {
		p.poller.Wake()
	}
}

func (p *pump) adopt(h *hostConn) {
	p.change(time.Time{}, func() { p.arrived = append(p.arrived, h) })
}

func (p *pump) schedule(h *hostConn, at time.Time) {
	p.change(at, func() {
		if !h.turn.queued {
			h.turn, p.waiting = appointment{true, at}, append(p.waiting, h)
		} else if at.Before(h.turn.at) {
			h.turn.at = at
		}
	})
}

func (p *pump) run(ctx context.Context) error {
	context.AfterFunc(ctx, p.poller.Wake)
	for ctx.Err() == nil {
		now := p.Now()
		p.takeArrivals()
		p.sweep(now)
		p.send(now)
		if err := p.poller.Wait(p.rest()); err != nil {
			return err
		}
	}
	return nil
}

// stop ends every connection, once run has returned and no more can arrive.
func (p *pump) stop() {
	p.takeArrivals()
	for h := range p.conns {
		p.end(h, net.ErrClosed)
	}
	p.poller.Close()
}

func (p *pump) takeArrivals() {
	p.mu.Lock()
	arrived := p.arrived
	p.arrived = nil
	p.mu.Unlock()
	for _, h := range arrived {
		if err := p.poller.Add(h.raw, func() { p.receive(h) }); err != nil {
			p.Log.Error("cannot serve a host", "host", h.host, "err", err)
			continue
		}
		p.conns[h], h.heard = struct{}{}, p.Now()
		p.hosts.add(h)
		p.receive(h) // the handshake may have read the first message too
	}
}

func (p *pump) sweep(now time.Time) {
	if now.Sub(p.sweptAt) < sweepEvery {
		return
	}
	p.sweptAt = now
	for h := range p.conns {
		if now.Sub(h.heard) > silenceTimeout {
			p.end(h, errSilent)
		}
	}
}

// rest returns how long the pump has nothing to send.
func (p *pump) rest() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.Now()
	if p.wakeAt = now.Add(sweepEvery); len(p.arrived) > 0 {
		p.wakeAt = now
	}
	for _, h := range p.waiting {
		if h.turn.at.Before(p.wakeAt) {
			p.wakeAt = h.turn.at
		}
	}
	return p.wakeAt.Sub(now)
}

// takeDue moves one round's connections from waiting to ready, those that have waited longest first.
func (p *pump) takeDue(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wakeAt = time.Time{}
	p.waiting = slices.DeleteFunc(p.waiting, func(h *hostConn) bool {
		due := !h.turn.at.After(now) && len(p.ready) < updatesPerRound
		if due {
			h.turn.queued, p.ready, p.links = false, append(p.ready, h), append(p.links, h.link)
		}
		return due
	})
}

func (p *pump) send(now time.Time) {
	if p.takeDue(now); len(p.ready) == 0 {
		return
	}
	p.next = p.replica.Next(now, p.links, p.next)
	for i, h := range p.ready {
		err := p.next[i].Err
		if u := p.next[i].Update; u != nil {
			err = h.Send(&wire.Down{Update: u})
		}
		if err != nil {
			p.end(h, err)
		}
	}
	clear(p.ready)
	clear(p.links)
	clear(p.next)
	p.ready, p.links, p.next = p.ready[:0], p.links[:0], p.next[:0]
}

func (p *pump) receive(h *hostConn) {
	for {
		m, err := h.Receive()
		switch {
		case errors.Is(err, poller.ErrDrained):
			return
		case err != nil:
		case m.Answer != nil:
			p.answered(h, m.Answer)
		default:
			h.heard = p.Now()
			err = h.link.Receive(h.heard, m)
		}
		if err != nil {
			p.end(h, err)
			return
		}
	}
}

// end closes a connection, first telling the agent if the cause is one that it should know.
func (p *pump) end(h *hostConn, cause error) {
	if _, open := p.conns[h]; !open {
		return
	}
	if refusal, ok := errors.AsType[replica.Refusal](cause); ok {
		p.Log.Warn("refused a host", "host", h.host, "from", h.RemoteAddr(), "reason", refusal)
		_ = h.Send(&wire.Down{Refusal: string(refusal)})
	}
	p.Log.Debug("a host's connection ended", "from", h.RemoteAddr(), "err", cause)
	delete(p.conns, h)
	p.hosts.remove(h)
	h.link.Close()
	_ = h.raw.Close()
}
