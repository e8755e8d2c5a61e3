package core

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// transfer is the host's end of one pull's datagrams. Package wire describes the protocol.
type transfer struct {
	id wire.PullID
	// first is the replica that was asked first.
	first policy.Endpoint

	// The first parts to come give these. answer is nil until then.
	name    uint64
	answer  []byte
	have    []bool
	missing int
	// trip is how long they took to come, from the first request to any replica. Until then it is that of the host's last renewal.
	trip time.Duration

	turn
	path

	// began is when the first request left, and heard when the replica last answered.
	began, heard time.Time
	// unanswered counts the requests since then, of which the first left at askedAt.
	unanswered int
	askedAt    time.Time
	// relay is the host through which the last answer came, or zero if it came direct.
	relay policy.Endpoint
	due   time.Time
	// queued says that the replica's last word was that it serves other pulls first. offered says that the others have been asked too.
	queued, offered bool
	// seeks says that the last request went to all replicas, to find the one that serves the rack.
	seeks bool
	// slack lengthens each wait of a cold pull.
	slack time.Duration
}

// path is what a transfer has learnt of the network.
type path struct {
	// window is how many parts the next turn may ask for.
	window int
	// lossy says that parts have been lost. Each datagram then fits one packet, since the loss of any fragment loses all.
	lossy bool
}

// turn is the parts that the latest request asked for.
type turn struct {
	number int
	spans  []wire.Span
	// asked counts the parts, and got those that have come, from firstAt to lastAt.
	asked, got      int
	firstAt, lastAt time.Time
	longestGap      time.Duration
	// over says that the replica has sent them all.
	over bool
}

const (
	// firstWindow is about TCP's. leastWindow leaves enough parts in a turn to time the link by.
	firstWindow, leastWindow = 16, 4
	// turnTime is how long a turn may occupy the link, and so delay an update or a lease behind it.
	turnTime = timing.Retry
	// reordering is how long parts may trail the word that they were sent.
	reordering = timing.MinChase
	// witnessTries is how many requests go through the witness that relays the host's renewals, before others are tried.
	witnessTries = 4
	// leastTries is how many requests a replica must leave unanswered. A host that was itself held up has sent fewer.
	leastTries = 3
	// seekTries is how many go to all replicas. One whose turn is queued says so only at the second.
	seekTries = 2
)

func (t *transfer) whole() bool { return t.answer != nil && t.missing == 0 }

// timeLeft is how long the missing parts will take, at the rate so far. Some must have come.
func (t *transfer) timeLeft(now time.Time) time.Duration {
	return now.Sub(t.began) * time.Duration(t.missing) / time.Duration(max(len(t.have)-t.missing, 1))
}

// patience is how long the replica may be silent. A grant may be waiting, and a follower's crash must not delay that, so the first move comes soon.
// To leave a replica costs nothing before its first part. After that, the more work it has done, the more there is to lose.
func (p *Pull) patience() time.Duration {
	patience := timing.Backoff(timing.Retry, p.left, timing.MaxRetry)
	switch {
	case p.answer != nil:
		patience += p.heard.Sub(p.began) / 4
	case p.Cold:
		patience = timing.MaxRetry
	}
	return min(patience+p.trip+p.slack, timing.Fence)
}

// nextTurn asks for the first parts that are missing, but for those within some copies.
func (t *transfer) nextTurn(except ...wire.Copy) {
	if t.answer == nil {
		if t.number > 0 { // all of the first turn was lost
			t.path = path{min(t.window, firstWindow), true}
		}
		t.turn = turn{number: t.number + 1, spans: []wire.Span{{End: t.window}}, asked: t.window}
		return
	}
	t.adapt()
	t.turn = turn{number: t.number + 1}
	for i := 0; i < len(t.have) && t.asked < t.window; i++ {
		switch last := len(t.spans) - 1; {
		case t.have[i] || within(except, i):
			continue
		case last >= 0 && t.spans[last].End == i:
			t.spans[last].End++
		case len(t.spans) == wire.MaxSpans:
			return
		default:
			t.spans = append(t.spans, wire.Span{First: i, End: i + 1})
		}
		t.asked++
	}
}

// adapt sets the window by how the last turn went. After a loss it is what got through. Otherwise it grows until a turn takes turnTime.
func (t *transfer) adapt() {
	next := 4 * t.window
	if t.got < t.asked {
		next, t.lossy = max(t.window*t.got/t.asked, t.window/2), true
	}
	if took := t.lastAt.Sub(t.firstAt); took > 0 && t.got >= leastWindow {
		next = min(next, int(time.Duration(t.got)*turnTime/took))
	}
	t.window = min(max(next, leastWindow), wire.MaxWindow)
}

// run is how many parts may share a datagram. Large ones cost both ends far less, but only a link that has carried much is given them.
func (t *transfer) run() int {
	if t.lossy || t.window <= firstWindow {
		return 1
	}
	return min(t.window/leastWindow, wire.MaxRun)
}

// expect makes room for an answer, whose first turn has been asked for.
func (t *transfer) expect(size int) {
	count := wire.CountParts(size)
	t.answer, t.have, t.missing, t.asked = make([]byte, size), make([]bool, count), count, min(t.asked, count)
}

// take stores a datagram's parts.
func (t *transfer) take(now time.Time, p *wire.Parts) {
	if t.answer == nil {
		t.name, t.trip = p.Answer, now.Sub(t.began)
		t.expect(p.Size)
	}
	if p.First < 0 || p.First >= len(t.have) || p.First*wire.PartSize+len(p.Bytes) > len(t.answer) {
		return
	}
	copy(t.answer[p.First*wire.PartSize:], p.Bytes)
	for i := range wire.CountParts(len(p.Bytes)) {
		if t.have[p.First+i] {
			continue
		}
		if t.got == 0 {
			t.firstAt, t.lastAt = now, now
		}
		t.longestGap = max(t.longestGap, now.Sub(t.lastAt))
		t.have[p.First+i], t.missing, t.got, t.lastAt = true, t.missing-1, t.got+1, now
	}
}

// takeParts handles a replica's datagram. relay is the host that handed it on, or zero.
func (c *Core) takeParts(now time.Time, replica, relay policy.Endpoint, datagram []byte) {
	var parts wire.Parts
	body, ok := c.pulls.channel.Open(datagram)
	if !ok || parts.Parse(body) != nil {
		return
	}
	p := c.pulls.find(parts.ID)
	// The first replica to send parts keeps the pull, even if the host had given up on it.
	if p == nil || replica != p.From && p.answer != nil {
		if parts.State == wire.Sending && parts.First == 0 { // that replica keeps room for the pull until it is told
			c.sendSealed(&c.pulls.channel, replica, relay, &wire.PullRequest{ID: parts.ID})
		}
		return
	}
	if p.seeks {
		p.From, p.first, p.seeks = replica, replica, false
	}
	if p.whole() || p.loan != nil || replica != p.From && parts.State != wire.Sending {
		return
	}
	// The replica has forgotten the first answer, and a late copy of the first request has made it begin another.
	// That one may be too short to have any part that the host asks for.
	named := parts.State == wire.Sending || parts.State == wire.Sent
	if named && p.answer != nil && parts.Answer != p.name {
		parts.State = wire.Forgotten
	}
	if parts.State != wire.Sending && parts.Turn != p.number {
		return
	}
	p.From, p.heard, p.unanswered, p.relay = replica, now, 0, relay
	p.queued = parts.State == wire.Queued
	switch parts.State {
	case wire.Sending:
		if p.answer == nil && replica != p.first {
			p.asked = leastWindow
		}
		if p.answer == nil && p.offered {
			c.tellOtherReplicas(p, &wire.PullRequest{ID: p.id})
		}
		listed := p.answer != nil && p.have[0]
		p.take(now, &parts)
		c.pulls.gauge.time(&p.turn)
		if !listed && parts.First == 0 {
			p.noteCopies()
		}
		p.due = now.Add(reordering + p.slack + 2*p.lastAt.Sub(p.firstAt)/time.Duration(max(p.got, 1)))
	case wire.Queued:
		p.due = now.Add(min(now.Sub(p.began), max(now.Sub(p.began)/4, timing.MaxRetry), timing.Late) + p.slack) // thousands of hosts may be waiting
	case wire.Sent:
		p.over, p.due = true, now.Add(reordering+p.slack)
	case wire.Forgotten:
		c.restartPull(now, p, p.From)
		return
	}
	if p.whole() || p.got >= p.asked {
		c.advance(now, p)
	}
}

// advance follows the end of a replica's turn, or of a loan.
func (c *Core) advance(now time.Time, p *Pull) {
	last := p.loan
	p.loan = nil
	switch {
	case p.whole():
		copies, pulled := wire.CutCopies(p.answer)
		c.keepCopies(now, copies, pulled)
		c.Env.Decode(p, pulled)
	case p.needsReplica() && c.yieldsLink(now, p):
		p.over, p.due = true, now.Add(timing.Beat)
	case p.needsReplica():
		p.nextTurn(p.wanted...)
		c.request(now, p)
	default:
		c.beginLoan(now, p, last)
	}
}

// slack is how much longer a booting host waits for an answer, once it has got to a timer late. A host that is short of CPU
// is as late to read its answers. To ask again on time would only add to its work, and make sound replicas look silent.
func slack(now, due time.Time) time.Duration {
	return min(8*min(now.Sub(due), timing.Late), timing.Late)
}

// tickTransfer is called when a turn's parts are overdue.
func (c *Core) tickTransfer(now time.Time, p *Pull) {
	if p.Cold {
		p.slack = slack(now, p.due)
	}
	switch {
	case p.loan != nil:
		c.tickLoan(now, p)
		return
	case p.over:
		c.advance(now, p)
		return
	case p.unanswered < leastTries || now.Sub(p.askedAt) < p.patience():
	case p.answer != nil:
		c.restartPull(now, p, c.nextReplica(p))
		return
	default:
		p.From, p.askedAt, p.Tenants = c.nextReplica(p), now, p.Tenants[:min(len(p.Tenants), tenantsPerPull)]
	}
	c.request(now, p)
}

// nextReplica is the one to try when a pull's has fallen silent. The host's renewals may have found it already.
func (c *Core) nextReplica(p *Pull) policy.Endpoint {
	p.moves, p.left = p.moves+1, p.left+1
	if c.replica != p.served {
		p.served, p.moves = c.replica, 0
	}
	if c.NthReplica(p.moves) == p.From {
		p.moves++
	}
	return c.NthReplica(p.moves)
}

// request asks for the present turn. To repeat it only asks how the turn stands.
func (c *Core) request(now time.Time, p *Pull) {
	q := &wire.PullRequest{ID: p.id, Turn: p.number, Addr: c.Addr, Spans: p.spans, Run: p.run()}
	if p.answer == nil {
		q.Pull = &p.Pull
	}
	if p.answer == nil && p.From != p.first { // the first may only be slow, and both would then fill the link
		q.Spans = []wire.Span{{End: leastWindow}}
	}
	if p.unanswered == 0 {
		p.askedAt = now
	}
	relay := c.relayFor(now, p)
	// A rack's cold hosts all go to one replica, which then sends each copy there once.
	q.ForRack = p.Cold && p.heard.IsZero() && p.moves+p.left == 0 && p.unanswered < seekTries && c.present > 1 && relay == (policy.Endpoint{})
	c.sendRequest(p, relay, q)
	if p.seeks = q.ForRack; p.seeks {
		c.tellOtherReplicas(p, q)
	}
	// A zone's hosts come back with its controllers, so they first crowd the others, and unevenly.
	if p.Cold && p.queued && p.answer == nil && p.unanswered == 0 {
		q.Spans, q.Elsewhere, p.offered = []wire.Span{{End: leastWindow}}, true, true
		c.tellOtherReplicas(p, q)
	}
	doublings := p.unanswered
	switch {
	case p.answer != nil: // the replica has done its work, so silence is likelier loss than load
		doublings /= 2
	case p.Cold: // nothing waits for the host, and thousands may be asking
		doublings += 3
	case p.left > 0: // one more loss, at the next replica, must not cost a grant the longest wait
		doublings = max(doublings-2, 0)
	}
	p.due = now.Add(p.slack + min(timing.Backoff(timing.Beat, doublings, timing.MaxRetry/2), max(p.patience()-now.Sub(p.askedAt), timing.Beat)))
	p.unanswered++
}

// relayFor returns the host that a pull's next request goes through, or zero. The parts come back the same way,
// so a host that has no sign of a cut never asks a witness: thousands of them would fill its link.
func (c *Core) relayFor(now time.Time, p *Pull) policy.Endpoint {
	seats := c.memo.Panel.Seats
	switch {
	case c.prompter.addr != policy.Endpoint{} && p.unanswered >= 2 && p.unanswered%2 == 0 && now.Sub(p.heard) >= timing.MaxRetry:
		return c.prompter.addr
	case p.relay != policy.Endpoint{} && now.Sub(p.heard) < timing.MaxRetry:
		return p.relay
	case !c.route.cutOff || len(seats) == 0:
		return policy.Endpoint{}
	case c.keys.Epoch != c.memo.Epoch && p.unanswered%2 == 1: // After a restore a witness relays only once it has pulled itself.
		return policy.Endpoint{}
	case p.unanswered < witnessTries:
		return c.route.witness
	}
	return seats[c.Rand.IntN(len(seats))].Addr
}

func (c *Core) sendRequest(p *Pull, relay policy.Endpoint, q *wire.PullRequest) {
	c.sendSealed(&c.pulls.channel, p.From, relay, q)
}

func (c *Core) tellOtherReplicas(p *Pull, q *wire.PullRequest) {
	for _, replica := range c.controllers[:c.present] {
		if replica != p.From {
			c.sendSealed(&c.pulls.channel, replica, policy.Endpoint{}, q)
		}
	}
}

// sendSealed goes direct if relay is zero.
func (c *Core) sendSealed(channel *wire.Channel, replica, relay policy.Endpoint, m wire.Body) {
	if relay == (policy.Endpoint{}) {
		c.send(replica, channel.Seal(c.out[:0], m))
	} else {
		c.send(relay, channel.Seal(wire.Via{Replica: replica}.Append(c.out[:0], nil), m))
	}
}
