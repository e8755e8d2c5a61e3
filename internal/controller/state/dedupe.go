package state

import (
	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// requestWindow is how many versions a request may take to reach the log, and so
// for how many its id is remembered. A copy that comes after its id is forgotten
// is too old to apply. At 20,000 commands a second this is 13 s.
const requestWindow = 1 << 18

// requests makes a command that is proposed twice apply once. It remembers
// refused ones too: their submitters have been told that nothing happened.
type requests struct {
	recent []seenRequest // only appended to and cut from the front, so snapshots share it
	seen   flat.Wide[uint64, struct{}]
}

type seenRequest struct {
	_       struct{} `cbor:",toarray"`
	Version id.Version
	Nonce   uint64
}

func (r *requests) admit(request RequestID, now id.Version) *Error {
	if request.Nonce == 0 {
		return nil
	}
	if request.After >= now || now-request.After > requestWindow {
		return refuse(CodeStale, "", "the request took too long to reach the log; send it again with the same idempotency key")
	}
	if _, seen := r.seen.Lookup(request.Nonce); seen {
		return refuse(CodeDuplicate, "", "the request was handled before and its answer is lost; send it again with the same idempotency key")
	}
	for len(r.recent) > 0 && now-r.recent[0].Version > requestWindow {
		r.seen.Remove(r.recent[0].Nonce)
		r.recent = r.recent[1:]
	}
	r.add(seenRequest{Version: now, Nonce: request.Nonce})
	return nil
}

func (r *requests) add(seen seenRequest) {
	r.recent = append(r.recent, seen)
	r.seen.Set(seen.Nonce, struct{}{})
}
