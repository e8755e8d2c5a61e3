package receipt

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// RequestWindow is how many versions a request may take to reach the log, and so
// for how many its id is remembered. A copy that comes after its id is forgotten
// is too old to apply. At 20,000 commands a second this is 13 s.
const RequestWindow = 1 << 18

// Requests makes a command that is proposed twice apply once. It remembers
// refused ones too: their submitters have been told that nothing happened.
type Requests struct {
	Recent []SeenRequest // only appended to and cut from the front, so snapshots share it
	Seen   flat.Wide[uint64, struct{}]
}

type SeenRequest struct {
	_       struct{} `cbor:",toarray"`
	Version id.Version
	Nonce   uint64
}

func (r *Requests) Admit(request model.RequestID, now id.Version) *model.Error {
	if request.Nonce == 0 {
		return nil
	}
	if request.After >= now || now-request.After > RequestWindow {
		return model.Refuse(model.CodeStale, "", "the request took too long to reach the log; send it again with the same idempotency key")
	}
	if _, seen := r.Seen.Lookup(request.Nonce); seen {
		return model.Refuse(model.CodeDuplicate, "", "the request was handled before and its answer is lost; send it again with the same idempotency key")
	}
	for len(r.Recent) > 0 && now-r.Recent[0].Version > RequestWindow {
		r.Seen.Remove(r.Recent[0].Nonce)
		r.Recent = r.Recent[1:]
	}
	r.Add(SeenRequest{Version: now, Nonce: request.Nonce})
	return nil
}

func (r *Requests) Add(seen SeenRequest) {
	r.Recent = append(r.Recent, seen)
	r.Seen.Set(seen.Nonce, struct{}{})
}
