package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Return is the word of a host that shuts down: its filter has no lease, and will take none for this session.
// As a witness it vouches for no one until it has joined again.
type Return struct {
	Host    id.Host    `cbor:"1,keyasint"`
	Session id.Session `cbor:"2,keyasint"`
	Token   id.Token   `cbor:"3,keyasint"`
}

// Session returns one of a filter's sessions whose lease is not lost, or nil.
func (h *Host) Session(session id.Session, token id.Token) *Session {
	i := slices.IndexFunc(h.Sessions, func(s Session) bool { return s.ID == session && s.Token == token })
	if i < 0 {
		return nil
	}
	return &h.Sessions[i]
}

// takeBack ends that one session with no wait. A return may come late, so it leaves the seat of a host that has joined since.
func (l *Ledger) takeBack(r *Return, out *Outcome) {
	h := l.hosts[r.Host]
	if h == nil || h.Session(r.Session, r.Token) == nil {
		return
	}
	ended := *h.Session(r.Session, r.Token)
	h.Sessions = slices.DeleteFunc(h.Sessions, func(s Session) bool { return s.ID == ended.ID })
	if h.Latest == ended.ID {
		h.ShutDownAt = ended.Witness
		l.vacate(h.ID, ended.Witness)
	}
	l.changed(h)
	if len(h.Sessions) == 0 {
		out.Returned = append(out.Returned, h.ID)
	} else if ended.FencedAt == 0 {
		out.Fenced = append(out.Fenced, h.ID)
	}
}
