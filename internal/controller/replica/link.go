package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Refusal is a reason to end a link that the agent should be told, and that trying again will not cure.
type Refusal string

func (r Refusal) Error() string { return string(r) }

const (
	refusedUnknown = Refusal("this host is not enrolled, or has been revoked: enrol it with a new join token")
	refusedClone   = Refusal("another machine has joined as this host: stop one of them, and enrol it under its own name")
)

var (
	// ErrStartOver ends a link that the agent should simply make again.
	ErrStartOver = errors.New("the link must start over")
	errProtocol  = errors.New("the agent broke the protocol")
)

// Link is one agent's connection. One goroutine calls Receive, and one Replica.Next.
// It holds at most one update and a few references, however slow its agent is.
type Link struct {
	// urgency only rises, until Next takes it. Most calls of want need look no further.
	urgency atomic.Int32

	r    *Replica
	host id.Host
	key  [32]byte
	wake func(time.Time)

	mu     sync.Mutex
	stream stream
	err    error
	hello  *wire.Hello
	// record is set once a read has shown that the replica is at least as new as the host.
	record *rollout.Host
	// flight is the Seq of the update that is not yet acknowledged, or zero; its acknowledgement would mean flying.
	flight uint64
	flying rollout.Ack
	sentAt time.Time
	trips  trips
	acked  rollout.Ack
	shared bool // whether every replica has been told of acked
	// A renewal is asked, then covered by a read that began after it, then granted in an update.
	asked, covered wire.Renew
	queued         bool // in the inbox's list for the next read
}

// Connect starts a link for a host that has proved that it holds the key.
// wake asks for Next to be called at a time, in place of any asked before. It must not block.
func (r *Replica) Connect(host id.Host, key [32]byte, wake func(at time.Time)) *Link {
	return &Link{r: r, host: host, key: key, wake: wake}
}

// Close ends the link.
func (l *Link) Close() {
	l.fail(ErrStartOver)
	l.r.links.remove(l)
}

func (l *Link) fail(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = err
		l.wake(time.Time{})
	}
}

func (l *Link) want(u urgency) {
	if l.urgency.Load() >= u {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.urgency.Load() < u {
		l.urgency.Store(u)
		l.schedule()
	}
}

func (l *Link) dueAt(u urgency) time.Time {
	return l.sentAt.Add(l.r.cfg.Pacing.gap(u, l.trips.queueing()))
}

func (l *Link) schedule() {
	if u := l.urgency.Load(); u != idle && l.flight == 0 && l.err == nil {
		l.wake(l.dueAt(u))
	}
}

// Receive handles an agent's message, other than an Answer. After an error the link is of no more use.
func (l *Link) Receive(now time.Time, m *wire.Up) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.err != nil:
	case (m.Hello != nil) != (l.hello == nil):
		return errProtocol
	case m.Hello != nil:
		return l.greet(m.Hello)
	case l.record == nil:
		return errProtocol
	case m.Ack != 0:
		l.acknowledge(now, m.Ack)
	case m.Prepared != 0:
		l.stream.prepared(m.Prepared)
		l.urgency.Store(atOnce)
		l.schedule()
	case m.Renew != nil:
		l.asked = *m.Renew
		l.awaitRead()
	case m.Join != nil:
		l.r.post(func(in *mail) { in.joins = append(in.joins, join{l, m.Join.After}) })
	case m.Reports != nil:
		l.r.post(func(in *mail) { in.addReports(l.host, m.Reports) })
	}
	return nil
}

func (l *Link) greet(h *wire.Hello) error {
	if h.Protocol != wire.Protocol {
		return Refusal(fmt.Sprintf("the agent speaks version %d of the host protocol and this controller version %d: upgrade the older one", h.Protocol, wire.Protocol))
	}
	if h.Token == 0 {
		return errProtocol
	}
	l.hello = h
	l.awaitRead()
	return nil
}

func (l *Link) acknowledge(now time.Time, seq uint64) {
	if seq != l.flight {
		return
	}
	l.flight = 0
	l.trips.add(min(now.Sub(l.sentAt), l.r.cfg.Pacing.Gap))
	if l.flying.Head != 0 {
		// The latest stands for all that are not yet shared.
		routine := l.flying.Routine && (l.shared || l.acked.Routine)
		l.acked, l.acked.Routine, l.shared = l.flying, routine, false
		l.r.post(func(in *mail) { in.acks = append(in.acks, l.flying) })
	}
	l.schedule()
}

// Outgoing is what a link has to send.
type Outgoing struct {
	// Update is nil if none is due. It is valid until the link's next one.
	Update *wire.Update
	// Err ends the link, and should be sent to the agent if it is a Refusal.
	Err error
}

// Next appends what each link has to send now. It takes many, since each call may wait for a run of commands.
func (r *Replica) Next(now time.Time, links []*Link, out []Outgoing) []Outgoing {
	r.mu.RLockAhead()
	defer r.mu.RUnlock()
	for _, l := range links {
		update, err := l.next(now)
		out = append(out, Outgoing{update, err})
	}
	return out
}

func (l *Link) next(now time.Time) (*wire.Update, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := l.urgency.Load()
	if l.err != nil || u == idle || l.flight != 0 {
		return nil, l.err
	}
	if now.Before(l.dueAt(u)) {
		l.schedule()
		return nil, nil
	}
	l.urgency.Store(idle)
	l.r.links.rest(l.record.Slot())
	update, err := l.build()
	if update == nil {
		l.err = err
		return nil, err
	}
	if now.Sub(l.sentAt) > staleTrips {
		l.trips.forget()
	}
	l.flight, l.sentAt = update.Seq, now
	routine := update.Renewed == 0 && l.flying.Head != 0 && len(l.flying.Loading) == 0
	l.flying = rollout.Ack{Host: l.host, Token: l.hello.Token, Head: update.To, Loading: update.Loading, Leased: l.flying.Leased, Routine: routine}
	// An agent that has moved to another address must join before it acknowledges, or it would speak for a seat at the old one.
	if slices.ContainsFunc(l.record.Sessions, func(s rollout.Session) bool {
		return s.Token == l.hello.Token && s.Witness != l.hello.Witness && s.Witness.Port != 0
	}) {
		l.flying.Head = 0
	}
	// Only a first lease waits for loads. A filter carries that of its fenced session over.
	carried := func(s rollout.Session) bool { return s.Token == l.hello.Token && s.FencedAt != 0 }
	if update.Renewed != 0 && (len(update.Loading) == 0 || slices.ContainsFunc(l.record.Sessions, carried)) {
		l.flying.Leased = l.record.Live().ID
	}
	if slices.ContainsFunc(l.stream.loads, func(ld load) bool { return !ld.done() }) {
		l.urgency.Store(atOnce)
	}
	return update, nil
}
