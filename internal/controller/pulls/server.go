// Package pulls serves hosts' pulls, which bring whatever does not fit an update's datagram. Package wire describes the transfer.
//
// It shares no lock with the rounds. It does no I/O, has no clock of its own and starts no goroutine.
package pulls

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Source is the replica whose state answers the pulls.
type Source interface {
	// LinkKey returns the key of a host's datagrams, unless the host is not admitted. It must not block.
	LinkKey(id.Host) (wire.Key, error)
	// Pull answers a host that asked under a key. Nothing may overwrite the answer's bytes.
	Pull(now time.Time, host id.Host, key wire.Key, p *wire.Pull) (*wire.Pulled, error)
	// Rack returns a number for a host's rack, or zero if it names none. It must not block.
	Rack(id.Host) uint64
	// ServesRack reports whether this replica is the one to take the cold pulls of a host's rack. It must not block.
	ServesRack(id.Host) bool
	// Seated reports whether a host is a witness. It must not block.
	Seated(id.Host) bool
	// Trip is the usual time from an update to its acknowledgement.
	Trip() time.Duration
}

// Class says how urgent a pull is. Each class has a queue and a sender of its own, and gets the room that more urgent ones leave, or at least a leastShare.
type Class int

// The classes, the more urgent first.
const (
	// Urgent pulls ask only for changes. A barrier may be waiting for those, and the host can use no lease without them.
	Urgent Class = iota
	// Warm pulls ask for snapshots or VMs, and come from hosts that have a lease or a session.
	Warm
	// Cold pulls come from hosts that have neither.
	Cold
	Classes
)

func classOf(p *wire.Pull) Class {
	switch {
	case p.Cold:
		return Cold
	case p.Epoch == 0 || p.VMs || slices.ContainsFunc(p.Tenants, func(l policy.Lag) bool { return l.Head == 0 }):
		return Warm
	}
	return Urgent
}

// Config sets up a Server. Its functions must not block, or call the Server.
type Config struct {
	Source Source
	// Salts are random, and new at each start.
	Salts [Classes]uint64
	// WantRead asks for a call of BeginRead, and WantSend for one of Send.
	WantRead func()
	WantSend func(Class)
}

// Server is safe for concurrent use.
type Server struct {
	cfg     Config
	senders [Classes]sender
	sums    sums

	mu     sync.Mutex
	open   map[id.Host][]*transfer // oldest first
	count  uint64                  // of all that have been opened
	unread []*transfer
	queues [Classes]queue
	pace   pace
	flight flight
	racks  racks
	// replies are the small datagrams that wait for no queue.
	replies []reply
	// held is the memory of the open answers, but for what they share with the source.
	held    int
	sweptAt time.Time
}

// transfer is one pull, from its first request until its host is done or falls silent.
type transfer struct {
	id    wire.PullID
	pull  *wire.Pull
	class Class
	// number counts the transfers.
	number uint64
	rack   rackID
	// leads says that it is a witness's pull of changes or of the directory, which goes first in its class.
	leads bool
	// read says that a linearizable read has followed the first request. queued says that the latest turn has yet to be sent.
	read, queued, closed bool

	// The latest request gave these.
	heard time.Time
	way   way
	turn  turn

	// answer is nil until its first turn is sent. sent counts the bytes of all turns, the last of which left at sentAt.
	answer *answer
	sent   int
	sentAt time.Time
	// copies are those that the answer lists, which were chosen at plannedAt.
	copies    []wire.Copy
	plannedAt time.Time
}

// turn is the parts that one request asks for.
type turn struct {
	number, run int
	spans       []wire.Span
}

// way is how a datagram gets back to a host. relay is zero if it goes direct.
type way struct{ to, relay hop }

type hop struct {
	host id.Host
	addr policy.Endpoint
	key  wire.Key
}

// reply tells a host the state of its turn.
type reply struct {
	way
	wire.Parts
}

const (
	// perHost is twice as many pulls as an agent keeps open. Past it, the oldest is closed.
	perHost = 2 * wire.MaxPulls
	// mostReplies bounds those that wait. A host asks again for one that is dropped.
	mostReplies = 4096
	// shortQueue is about as many cold pulls as keep a replica busy until waiting hosts ask again.
	shortQueue = 64
)

// New returns a Server with no pulls.
func New(cfg Config) *Server {
	s := &Server{cfg: cfg, open: map[id.Host][]*transfer{}, sums: sums{}, racks: racks{map[rackCopy]lender{}, map[rackID]*transfer{}}}
	for class, salt := range cfg.Salts {
		s.senders[class].sealer.Salt = salt
	}
	return s
}

// Receive takes a host's datagram, which it overwrites and does not keep. relay is the host that passed it on, or zero.
// It returns false if the datagram is not under its host's key.
func (s *Server) Receive(now time.Time, from policy.Endpoint, relay id.Host, datagram []byte) (opened bool) {
	host := wire.HostOf(datagram)
	key, err := s.cfg.Source.LinkKey(host)
	if err != nil {
		return false
	}
	channel := new(wire.Sender).Channel(host, key)
	body, opened := channel.Open(datagram)
	var q wire.PullRequest
	if !opened || wire.Unmarshal(body, &q) != nil {
		return opened
	}
	back := way{to: hop{host, from, key}}
	if relay != 0 {
		relayKey, err := s.cfg.Source.LinkKey(relay)
		if err != nil {
			return true
		}
		back.to.addr, back.relay = q.Addr, hop{relay, from, relayKey}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.request(now, back, &q)
	return true
}

func (s *Server) request(now time.Time, back way, q *wire.PullRequest) {
	var t *transfer
	if i := slices.IndexFunc(s.open[back.to.host], func(t *transfer) bool { return t.id == q.ID }); i >= 0 {
		t = s.open[back.to.host][i]
	}
	switch {
	case len(q.Spans) == 0:
		if t != nil {
			s.racks.settle(now, t, back.to.addr, q)
			s.close(t)
		}
		return
	case t == nil && q.Pull == nil:
		s.reply(back, q, wire.Forgotten, 0)
		return
	case t == nil && q.ForRack && !s.cfg.Source.ServesRack(back.to.host):
		return
	case t == nil && q.Elsewhere && len(s.queues[Cold].waiting)+len(s.unread) >= shortQueue:
		return
	case t == nil:
		t = s.begin(back, q)
	}
	t.heard, t.way = now, back
	switch {
	case q.Turn > t.turn.number:
		if t.sent > 0 && !t.queued {
			s.pace.note(now, now.Sub(t.sentAt))
		}
		t.turn = turn{q.Turn, q.Run, q.Spans}
		s.enqueue(t)
	case q.Turn < t.turn.number:
	case q.Elsewhere:
	case !t.read: // silence sends the host to a replica that can reach the leader
	case t.queued:
		s.reply(back, q, wire.Queued, 0)
	default:
		s.reply(back, q, wire.Sent, t.answer.name)
	}
}

func (s *Server) begin(back way, q *wire.PullRequest) *transfer {
	host := back.to.host
	if len(s.open[host]) == perHost {
		s.close(s.open[host][0])
	}
	s.count++
	t := &transfer{id: q.ID, pull: q.Pull, class: classOf(q.Pull), number: s.count, rack: rackID(s.cfg.Source.Rack(host))}
	t.leads = (t.class == Urgent || q.Pull.Directory) && s.cfg.Source.Seated(host)
	s.open[host], s.unread = append(s.open[host], t), append(s.unread, t)
	s.cfg.WantRead()
	return t
}

func (s *Server) close(t *transfer) {
	if t.closed {
		return
	}
	host := t.way.to.host
	s.open[host] = slices.DeleteFunc(s.open[host], func(other *transfer) bool { return other == t })
	if len(s.open[host]) == 0 {
		delete(s.open, host)
	}
	if t.answer != nil {
		s.held -= t.answer.own
		if len(s.queues[t.class].waiting) > 0 {
			s.cfg.WantSend(t.class)
		}
	}
	t.closed, t.answer = true, nil
}

func (s *Server) reply(back way, q *wire.PullRequest, state wire.TurnState, answer uint64) {
	if len(s.replies) < mostReplies {
		s.replies = append(s.replies, reply{back, wire.Parts{ID: q.ID, Turn: q.Turn, State: state, Answer: answer}})
		s.cfg.WantSend(Urgent)
	}
}

// BeginRead is called before a linearizable read, and the function that it returns after it, with whether the read succeeded.
// One read serves all the pulls that came before it.
func (s *Server) BeginRead() (done func(ok bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := s.unread
	s.unread = nil
	return func(ok bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, t := range batch {
			if ok {
				t.read = true
				s.enqueue(t)
			} else {
				s.close(t) // its host's next request begins it again
			}
		}
	}
}

// sweep closes the transfers whose hosts have fallen silent.
func (s *Server) sweep(now time.Time) {
	if now.Sub(s.sweptAt) < timing.Renew {
		return
	}
	s.sweptAt = now
	s.racks.forget(now)
	for _, list := range s.open {
		for _, t := range slices.Clone(list) {
			if now.Sub(t.heard) > timing.Lease {
				s.close(t)
			}
		}
	}
}

// queue is the transfers of one class that have a turn to send, in order.
type queue struct {
	waiting []*transfer
	// gone is when all that the class has sent will have left, at its pace.
	gone time.Time
	// yieldsUntil is zero unless more urgent classes have kept this one waiting. It then goes at that time whatever they send.
	yieldsUntil time.Time
}

func (s *Server) enqueue(t *transfer) {
	if !t.read || t.queued || t.closed {
		return
	}
	q := &s.queues[t.class]
	i, _ := slices.BinarySearchFunc(q.waiting, t, inTurn)
	q.waiting, t.queued = slices.Insert(q.waiting, i, t), true
	s.cfg.WantSend(t.class)
}

// inTurn orders a queue. The transfer that has had least goes first, so a small pull waits behind no large one.
// Cold ones go in the order in which they began, those in progress first, so that hosts come back one after another, and not all at the end.
// No lease is written off until the witnesses have its fence, and they must pull those of a whole zone. So those few go first.
func inTurn(a, b *transfer) int {
	switch {
	case a.leads && !b.leads:
		return -1
	case b.leads && !a.leads:
		return 1
	case a.class == Cold:
		return cmp.Or(cmp.Compare(min(b.sent, 1), min(a.sent, 1)), cmp.Compare(a.number, b.number))
	}
	return cmp.Or(cmp.Compare(a.sent, b.sent), cmp.Compare(a.number, b.number))
}
