package pulls

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// memory is how much the open answers may hold before no more are made. Each class leaves half of its share to the more urgent ones.
const memory = 256 << 20

// Post sends a datagram. Its bytes are valid until the next Send of the same class.
type Post func(to policy.Endpoint, datagram []byte)

// Send posts the next turn of a class. One goroutine for each class calls it again at WantSend, or after the time returned.
func (s *Server) Send(now time.Time, class Class, post Post) time.Duration {
	out := &s.senders[class]
	out.bytes, out.post = out.bytes[:0], post
	if class == Cold {
		s.sums.forget(now)
	}

	s.mu.Lock()
	var replies []reply
	if class == Urgent {
		replies, s.replies = s.replies, nil
	}
	s.sweep(now)
	t, wait := s.next(now, class)
	var job transfer
	if t != nil {
		job = *t
	}
	s.mu.Unlock()

	for i := range replies {
		out.send(replies[i].way, &replies[i].Parts)
	}
	if t != nil {
		s.serve(now, t, &job)
	}
	return wait
}

// next takes the transfer whose turn it is off its queue, or says how long to wait for one.
func (s *Server) next(now time.Time, class Class) (*transfer, time.Duration) {
	q := &s.queues[class]
	for len(q.waiting) > 0 && q.waiting[0].closed {
		q.waiting = q.waiting[1:]
	}
	if len(q.waiting) == 0 {
		q.yieldsUntil = time.Time{}
		return nil, timing.Renew // for the sweep
	}
	if wait := s.waitFor(now, class); wait > 0 {
		return nil, wait
	}
	if class == Cold && s.flight.full(now) {
		return nil, timing.Batch
	}
	full := s.held >= memory>>class
	i := slices.IndexFunc(q.waiting, func(t *transfer) bool {
		return !t.closed && (t.answer != nil || !full || class == Cold) // cold ones that have an answer come first
	})
	if i < 0 || full && q.waiting[i].answer == nil {
		return nil, timing.Batch
	}
	if class == Cold && q.waiting[i].answer == nil { // a busy rack's host lets others pass, but never leaves the link idle
		i = max(i, slices.IndexFunc(q.waiting, func(t *transfer) bool { return !t.closed && !s.racks.busy(now, t.rack) }))
	}
	t := q.waiting[i]
	q.waiting = slices.Delete(q.waiting, i, i+1)
	return t, 0
}

// leastShare is the part of the pace that a class gets once more urgent ones have kept it waiting for a timing.Retry.
// After a long stall thousands of hosts pull changes for many seconds, and the few that were fenced would stay dark until all had finished.
const leastShare = 8

// waitFor is how long a class must leave the link to its own last turns, and to those of more urgent classes.
func (s *Server) waitFor(now time.Time, class Class) time.Duration {
	q, ahead := &s.queues[class], time.Duration(0)
	if own := q.gone.Sub(now); own > timing.Step {
		return own
	}
	for c := range class {
		ahead = max(ahead, s.queues[c].gone.Sub(now))
	}
	if ahead <= timing.Step {
		return 0
	}
	q.yieldsUntil = cmp.Or(q.yieldsUntil, now.Add(timing.Retry))
	return min(ahead, q.yieldsUntil.Sub(now))
}

// serve sends a transfer's turn from job, which is a copy of it, so that no lock is held meanwhile.
// An answer is made only now, so it is no older for its wait in the queue.
func (s *Server) serve(now time.Time, t, job *transfer) {
	if job.answer == nil {
		job.answer = s.newAnswer(now, t, job)
	}
	sent := 0
	if job.answer != nil {
		sent = s.senders[job.class].sendTurn(job)
	}
	usualTrip := s.cfg.Source.Trip()

	s.mu.Lock()
	defer s.mu.Unlock()
	q := &s.queues[job.class]
	takes := s.pace.timeFor(now, sent, usualTrip)
	q.gone = now.Add(max(q.gone.Sub(now), 0) + takes)
	if !q.yieldsUntil.IsZero() {
		q.yieldsUntil = now.Add(leastShare * takes)
	}
	if job.answer == nil || t.closed {
		s.close(t) // a host that is refused learns why when it asks for its keys
		return
	}
	if t.answer == nil {
		t.answer = job.answer
		s.held += t.answer.own
	}
	t.sent, t.sentAt, t.queued = t.sent+sent, now, false
	if t.class == Cold {
		s.flight.add(t, sent)
	}
	if t.turn.number > job.turn.number {
		s.enqueue(t)
	}
}

// answer is a list of copies, and an encoded wire.Pulled.
type answer struct {
	name   uint64
	chunks [][]byte
	ends   []int // of each chunk, from the start of the first
	// own is the size of the chunks that were made for this answer alone.
	own int
}

// newAnswer returns nil if the pull is refused.
func (s *Server) newAnswer(now time.Time, t, job *transfer) *answer {
	p, err := s.cfg.Source.Pull(now, job.way.to.host, job.way.to.key, job.pull)
	if err != nil {
		return nil
	}
	chunks := p.Encode()
	var copies []wire.Copy
	if job.class == Cold {
		copies = s.sums.copiesIn(now, p, chunks)
		s.mu.Lock()
		copies = s.racks.plan(now, t, copies)
		s.mu.Unlock()
	}
	a := &answer{name: s.cfg.Salts[Urgent] + job.number, own: len(chunks[0]) + len(p.Update.Edits) + len(p.Update.Amendment)}
	a.chunks = slices.Insert(chunks, 0, wire.AppendCopies(nil, copies))
	size := 0
	for _, chunk := range a.chunks {
		size += len(chunk)
		a.ends = append(a.ends, size)
	}
	for i := range p.Tenants {
		a.own += len(p.Tenants[i].Ingress) + len(p.Tenants[i].Local)
	}
	return a
}

func (a *answer) size() int { return a.ends[len(a.ends)-1] }

// appendRange appends the answer's bytes from one offset up to another.
func (a *answer) appendRange(b []byte, from, to int) []byte {
	for i, _ := slices.BinarySearch(a.ends, from+1); from < to; i++ {
		start, end := a.ends[i]-len(a.chunks[i]), min(to, a.ends[i])
		b, from = append(b, a.chunks[i][from-start:end-start]...), end
	}
	return b
}

// sender seals the datagrams of one class. Its memory is used again.
type sender struct {
	sealer                      wire.Sender
	post                        Post
	bytes, run, sealed, parcels []byte
}

// sendTurn returns how many bytes of the answer it has sent.
func (o *sender) sendTurn(t *transfer) (sent int) {
	a := t.answer
	parts := wire.Parts{ID: t.id, Turn: t.turn.number, Answer: a.name, Size: a.size()}
	for run := range wire.Runs(t.turn.spans, t.turn.run, a.size()) {
		from, to := run.Bytes(a.size())
		o.run = a.appendRange(o.run[:0], from, to)
		parts.First, parts.Bytes = run.First, o.run
		o.send(t.way, &parts)
		sent += len(o.run)
	}
	return sent
}

func (o *sender) send(w way, parts *wire.Parts) {
	first, body := w.to, wire.Body(parts)
	if w.relay != (hop{}) {
		o.sealed = o.seal(o.sealed[:0], w.to, parts)
		o.parcels = wire.AppendParcel(o.parcels[:0], w.to.addr, o.sealed)
		first, body = w.relay, &wire.Bundle{Parcels: o.parcels}
	}
	start := len(o.bytes)
	o.bytes = o.seal(o.bytes, first, body)
	o.post(first.addr, o.bytes[start:])
}

func (o *sender) seal(b []byte, to hop, body wire.Body) []byte {
	channel := o.sealer.Channel(to.host, to.key)
	return channel.Seal(b, body)
}
