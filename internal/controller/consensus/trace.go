package consensus

import (
	"context"
	"runtime/trace"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// These mark an entry's way through a replica in Go's execution trace, while one is taken. A message's Sent names it at both ends.

func traceMessage(step string, peer NodeID, m *core.Message) {
	if !trace.IsEnabled() {
		return
	}
	kind, index, count := "other", uint64(0), 0
	switch {
	case m.Raft != nil:
		count = len(m.Raft.GetEntries())
		kind, index = m.Raft.GetType().String(), m.Raft.GetIndex()+uint64(count)
	case m.Claim != nil:
		kind, index = "claim", m.Claim.Check.At
	case m.Commands != nil:
		kind, count = "commands", len(m.Commands)
	case m.Read != nil:
		kind, index = "read", uint64(m.Read.Ticket)
	case m.ReadIndex != nil:
		kind, index = "readIndex", uint64(m.ReadIndex.Ticket)
	}
	trace.Logf(context.Background(), step, "%d %d %s %d %d", peer, m.Sent, kind, index, count)
}

func traceEntry(step string, index uint64, count int) {
	if trace.IsEnabled() {
		trace.Logf(context.Background(), step, "%d %d", index, count)
	}
}

func traceEffects(e *core.Effects) {
	if !trace.IsEnabled() {
		return
	}
	for i := range e.Messages {
		traceMessage("send", e.Messages[i].To, &e.Messages[i])
	}
	traceWrites("appended", e.Writes)
	for _, task := range e.Tasks {
		traceEntry("committed", task.Last.Index, len(task.Commands))
	}
	if e.Settled.Index > 0 {
		traceEntry("settled", e.Settled.Index, 0)
	}
}

func traceWrites(step string, writes []core.Write) {
	for _, w := range writes {
		if n := len(w.Entries); n > 0 {
			traceEntry(step, w.Entries[n-1].GetIndex(), n)
		}
	}
}
