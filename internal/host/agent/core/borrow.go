package core

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// borrowing is how a cold pull gets the parts of its answer that a neighbour already has. They come last, one copy after another.
type borrowing struct {
	// wanted are the copies that the replica is not asked for. Their bounds count from the start of the answer.
	wanted []wire.Copy
	// loan is the transfer of the first of those, or nil. Its bytes stay apart from the answer until their hash is checked.
	loan    *transfer
	channel wire.Channel
	// since is when the first loan began.
	since   time.Time
	letDown bool
}

// borrowTime is the longest that all its lenders together can hold a pull up.
const borrowTime = timing.Renew

// noteCopies is called when the answer's first part has come.
func (p *Pull) noteCopies() {
	copies, pulled := wire.CutCopies(p.answer)
	listSize := len(p.answer) - len(pulled)
	for _, k := range copies {
		if k.Lender != (policy.Endpoint{}) {
			k.Start, k.End = listSize+k.Start, listSize+k.End
			p.wanted = append(p.wanted, k)
		}
	}
}

// within reports whether all of a part lies in one of some copies.
func within(copies []wire.Copy, part int) bool {
	return slices.ContainsFunc(copies, func(k wire.Copy) bool { return k.Start <= part*wire.PartSize && (part+1)*wire.PartSize <= k.End })
}

// needsReplica reports whether some part is missing that no lender has.
func (p *Pull) needsReplica() bool {
	for i, has := range p.have {
		if !has && !within(p.wanted, i) {
			return true
		}
	}
	return p.answer == nil
}

// beginLoan goes on with what the last loan, if there was one, has learnt of the rack's network.
func (c *Core) beginLoan(now time.Time, p *Pull, last *transfer) {
	if p.since.IsZero() {
		p.since = now
	}
	k := p.wanted[0]
	p.loan, p.channel = &transfer{path: path{window: firstWindow}}, c.sealer.CopyChannel(k)
	if last != nil {
		p.loan.path = last.path
	}
	p.loan.nextTurn()
	p.loan.expect(k.End - k.Start)
	c.askLender(now, p)
}

// askLender asks for the loan's present turn. To repeat it only asks how the turn stands.
func (c *Core) askLender(now time.Time, p *Pull) {
	l := p.loan
	if l.unanswered > leastTries || p.overdrawn(now) {
		c.leaveLender(now, p)
		return
	}
	q := wire.PullRequest{ID: p.id, Turn: l.number, Addr: c.Addr, Spans: l.spans, Run: l.run()}
	c.send(p.wanted[0].Lender, p.channel.Seal(c.out[:0], &wire.Borrow{PullRequest: q}))
	p.due = now.Add(p.slack + timing.Backoff(timing.Beat, l.unanswered, timing.Retry))
	l.unanswered++
}

func (p *Pull) overdrawn(now time.Time) bool { return now.Sub(p.since) > borrowTime+p.slack }

// tickLoan is called when a lender's parts are overdue.
func (c *Core) tickLoan(now time.Time, p *Pull) {
	if p.loan.over {
		p.loan.nextTurn()
	}
	c.askLender(now, p)
}

// takeLent handles a lender's datagram.
func (c *Core) takeLent(now time.Time, datagram []byte) {
	for _, p := range c.pulls.open {
		if p.loan == nil {
			continue
		}
		var parts wire.Parts
		if body, ok := p.channel.Open(datagram); ok && parts.Parse(body) == nil && parts.ID == p.id {
			c.takeLoanParts(now, p, &parts)
			return
		}
	}
}

func (c *Core) takeLoanParts(now time.Time, p *Pull, parts *wire.Parts) {
	l := p.loan
	l.unanswered = 0
	if parts.State == wire.Sending {
		l.take(now, parts)
	}
	switch {
	case l.whole() && wire.SumOf(l.answer) == p.wanted[0].Sum:
		p.fillFromLoan()
		c.advance(now, p)
	case l.whole() || parts.State == wire.Forgotten || p.overdrawn(now):
		c.leaveLender(now, p)
	case l.got >= l.asked:
		l.nextTurn()
		c.askLender(now, p)
	case parts.State == wire.Sent && parts.Turn == l.number:
		l.over, p.due = true, now.Add(reordering+p.slack)
	}
}

func (p *Pull) fillFromLoan() {
	copy(p.answer[p.wanted[0].Start:], p.loan.answer)
	for i, has := range p.have {
		if !has && within(p.wanted[:1], i) {
			p.have[i], p.missing = true, p.missing-1
		}
	}
	p.wanted = p.wanted[1:]
}

// leaveLender turns to the replica for all that the present lender was to give.
func (c *Core) leaveLender(now time.Time, p *Pull) {
	lender := p.wanted[0].Lender
	p.wanted = slices.DeleteFunc(p.wanted, func(k wire.Copy) bool { return k.Lender == lender })
	p.loan, p.letDown = nil, true
	c.advance(now, p)
}
