package core

import (
	"bytes"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// keptCopy is a stretch of an answer that the host lends to its rack.
type keptCopy struct {
	bytes   []byte
	channel wire.Channel
	until   time.Time
	// turns has the last that each pull was sent, so a repeated or replayed request brings no parts.
	turns map[wire.PullID]int
	// partsLeft bounds what borrowers can make the host send.
	partsLeft int
}

// mostLoans is how often a copy is lent. It is more than a rack has hosts.
const mostLoans = 128

// keepCopies takes those of a whole answer that the replica wants the host to lend.
func (c *Core) keepCopies(now time.Time, copies []wire.Copy, pulled []byte) {
	for _, k := range copies {
		if k.Lender != (policy.Endpoint{}) {
			continue
		}
		c.pulls.kept = append(c.pulls.kept, &keptCopy{
			bytes: bytes.Clone(pulled[k.Start:k.End]), channel: c.sealer.CopyChannel(k), until: now.Add(wire.CopyLife),
			turns: map[wire.PullID]int{}, partsLeft: mostLoans * wire.CountParts(k.End-k.Start),
		})
	}
	c.pulls.kept = slices.Delete(c.pulls.kept, 0, max(len(c.pulls.kept)-wire.MaxCopies, 0))
}

func (c *Core) dropCopies(now time.Time) {
	c.pulls.kept = slices.DeleteFunc(c.pulls.kept, func(k *keptCopy) bool { return now.After(k.until) })
}

// lend answers a borrower's request.
func (c *Core) lend(datagram []byte) {
	for _, k := range c.pulls.kept {
		var q wire.PullRequest
		if body, ok := k.channel.Open(datagram); ok && wire.Unmarshal(body, &q) == nil {
			c.lendTurn(k, &q)
			return
		}
	}
}

func (c *Core) lendTurn(k *keptCopy, q *wire.PullRequest) {
	reply := wire.Lent{Parts: wire.Parts{ID: q.ID, Turn: q.Turn}}
	switch last := k.turns[q.ID]; {
	case k.partsLeft <= 0 || last == 0 && len(k.turns) == mostLoans:
		reply.State = wire.Forgotten
	case q.Turn <= last:
		reply.State = wire.Sent
	default:
		k.turns[q.ID] = q.Turn
		for run := range wire.Runs(q.Spans, q.Run, len(k.bytes)) {
			from, to := run.Bytes(len(k.bytes))
			reply.First, reply.Bytes = run.First, k.bytes[from:to]
			k.partsLeft -= run.End - run.First
			c.send(q.Addr, k.channel.Seal(c.out[:0], &reply))
		}
		return
	}
	c.send(q.Addr, k.channel.Seal(c.out[:0], &reply))
}
