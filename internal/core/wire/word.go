package wire

import (
	"encoding/binary"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// LeaseState is what a host says of its own lease.
type LeaseState uint8

// The states of a session's lease.
const (
	LeaseAwaited LeaseState = 1 + iota // it has not had one yet
	LeaseRunning
	LeaseOver
)

// LeaseWord is what one request said of its host's lease. The replica that hears it passes it on to the others.
type LeaseWord struct {
	Session id.Session
	At      int64 // the request's, which orders the words of a session
	State   LeaseState
}

// SaysOfLease returns the word of the acknowledgement's Request, which must not be nil.
func (a *Ack) SaysOfLease() LeaseWord {
	w := LeaseWord{Session: a.Request.Session, At: a.Request.ID.At, State: LeaseAwaited}
	if a.Request.Dark {
		w.State = LeaseOver
	} else if a.Leased {
		w.State = LeaseRunning
	}
	return w
}

func (w LeaseWord) appendTo(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(w.Session))
	if w.Session == 0 {
		return b
	}
	return append(le.AppendUint64(b, uint64(w.At)), byte(w.State))
}

func readLeaseWord(r *reader) LeaseWord {
	session := id.Session(r.varint())
	if session == 0 {
		return LeaseWord{}
	}
	return LeaseWord{Session: session, At: int64(r.fixed(8)), State: LeaseState(r.fixed(1))}
}
