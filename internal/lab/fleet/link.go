package fleet

import (
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/agent"
)

// link is an agent's connection in whole messages. It notes the grants of
// leases, and scrambles updates.
type link struct {
	agent.Link
	agent      *agentLife
	controller int

	// inbox is nil until the link first meets a scramble. From then on a
	// goroutine reads ahead, and timers put what it reads here.
	inbox  chan received
	closed chan struct{}
	once   sync.Once
}

type received struct {
	message *wire.Down
	err     error
}

// doubledShare is the share of a scrambled host's updates that come twice.
const doubledShare = 0.2

func (a *agentLife) wrapLink(l agent.Link) agent.Link {
	return &link{Link: l, agent: a, controller: int(a.controller.Load()), closed: make(chan struct{})}
}

func (l *link) scramble() time.Duration {
	now := l.agent.host.worker.board.Now()
	return max(now.Hosts[l.agent.host.number].Scramble, now.Controllers[l.controller].Scramble)
}

func (l *link) Receive() (*wire.Down, error) {
	m, err := l.next()
	if err != nil || m.Update == nil {
		return m, err
	}
	l.agent.host.worker.updates.Add(1)
	if m.Update.Renewed != 0 {
		l.agent.renewed.Store(true)
	}
	return m, nil
}

func (l *link) next() (*wire.Down, error) {
	if l.inbox == nil {
		m, err := l.Link.Receive()
		if err != nil || l.scramble() == 0 {
			return m, err
		}
		l.inbox = make(chan received)
		go l.readAhead(m)
	}
	select {
	case r := <-l.inbox:
		return r.message, r.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// readAhead delays each copy of an update by its own random time. A controller
// waits for each update's acknowledgement, so it is the second copies that
// arrive out of order.
func (l *link) readAhead(m *wire.Down) {
	var err error
	for ; err == nil; m, err = l.Link.Receive() {
		r, most := received{message: m}, l.scramble()
		if m.Update == nil || most == 0 {
			l.deliver(r)
			continue
		}
		time.AfterFunc(rand.N(most), func() { l.deliver(r) })
		if rand.Float64() < doubledShare {
			time.AfterFunc(rand.N(most), func() { l.deliver(r) })
		}
	}
	l.deliver(received{err: err})
}

func (l *link) deliver(r received) {
	select {
	case l.inbox <- r:
	case <-l.closed:
	}
}

func (l *link) Close() error {
	l.once.Do(func() { close(l.closed) })
	return l.Link.Close()
}
