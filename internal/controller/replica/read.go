package replica

import (
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Read is the greetings and renewals that one linearizable read answers.
type Read struct {
	links    []*Link
	renewals []wire.Renew // the zero value stands for a greeting, or a join that is put off
	missed   *missed
}

func (l *Link) awaitRead() {
	if l.queued {
		return
	}
	l.queued = true
	l.r.inbox.mu.Lock()
	defer l.r.inbox.mu.Unlock()
	if l.r.inbox.unread = append(l.r.inbox.unread, l); len(l.r.inbox.unread) == 1 {
		l.r.cfg.WantRead()
	}
}

// BeginRead takes the requests that have arrived, or returns nil. The caller then
// starts a linearizable read, and if that succeeds calls EndRead. If not, the agents ask again.
func (r *Replica) BeginRead() *Read {
	r.inbox.mu.Lock()
	links, missed := r.inbox.unread, r.inbox.missed
	r.inbox.unread, r.inbox.missed = nil, nil
	r.inbox.mu.Unlock()
	if len(links) == 0 && missed == nil {
		return nil
	}
	read := &Read{links: links, renewals: make([]wire.Renew, len(links)), missed: missed}
	for i, l := range links {
		l.mu.Lock()
		l.queued, read.renewals[i] = false, l.asked
		l.mu.Unlock()
	}
	return read
}

// EndRead answers the requests, now that the state is at least as new as when they arrived.
func (r *Replica) EndRead(read *Read) {
	if read.missed != nil {
		r.post(func(*mail) { r.inbox.summonable = read.missed })
	}
	r.mu.RLockAhead()
	defer r.mu.RUnlock()
	for i, l := range read.links {
		switch {
		case !r.state.Admits(l.host, l.key):
			l.fail(refusedUnknown)
		case read.renewals[i].Nonce == 0:
			r.admit(l)
		default:
			l.mu.Lock()
			l.covered = read.renewals[i]
			l.mu.Unlock()
			l.want(paced)
		}
	}
}

// admit starts a link's stream or, if it has begun, has it repeat the host's standing.
func (r *Replica) admit(l *Link) {
	record := r.state.Ledger().Host(l.host)
	r.links.add(record.Slot(), l, func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.err != nil || l.record != nil {
			l.stream.restate = true
			return false
		}
		l.record, l.stream = record, newStream(r.state.Ledger(), r.feed, record, l.hello, r.cfg.Pacing.Chunk)
		return true
	})
	l.want(atOnce)
}
