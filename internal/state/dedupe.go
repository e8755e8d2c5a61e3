package state

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/id"
)

// requestWindow is how many versions a request may take to reach the log, and so
// for how many its id is remembered. A copy that comes after its id is forgotten
// is too old to apply. At 20,000 commands a second this is 13 s.
const requestWindow = 1 << 18

// requests makes a command that is proposed twice apply once. It remembers
// refused ones too: their submitters have been told that nothing happened.
type requests struct {
	recent []seenRequest // only appended to and cut from the front, so snapshots share it
	seen   map[uint64]struct{}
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
	if _, seen := r.seen[request.Nonce]; seen {
		return refuse(CodeDuplicate, "", "the request was handled before and its answer is lost; send it again with the same idempotency key")
	}
	for len(r.recent) > 0 && now-r.recent[0].Version > requestWindow {
		delete(r.seen, r.recent[0].Nonce)
		r.recent = r.recent[1:]
	}
	r.add(seenRequest{Version: now, Nonce: request.Nonce})
	return nil
}

func (r *requests) add(seen seenRequest) {
	r.recent = append(r.recent, seen)
	r.seen[seen.Nonce] = struct{}{}
}

// receipt is the answer to a successful request with an idempotency key.
// A refused request leaves none, so that it can be tried again.
type receipt struct {
	_       struct{} `cbor:",toarray"`
	Version id.Version
	Key     [16]byte        // a hash of the key and its scope
	Request uint64          // a hash of what was asked
	Made    cbor.ByteString // encoded, which is a fraction of the size
}

func (r receipt) version() id.Version { return r.Version }
func (r receipt) weight() int         { return 48 + len(r.Made) }

// receipts holds about 400,000 spare keys: three minutes' worth at 2,000 changes a second, and 20 s at 20,000.
type receipts struct {
	*history[receipt]
	byKey map[[16]byte]queueHead
}

func newReceipts() receipts {
	byKey := map[[16]byte]queueHead{}
	limits := retention{kept: 16, keptForFleet: 10_000, share: 12 << 20, budget: 24 << 20}
	return receipts{newHistory(limits, func(r *receipt) { delete(byKey, r.Key) }), byKey}
}

func (rs receipts) add(t id.Tenant, r receipt) {
	rs.byKey[r.Key] = queueHead{r.Version, t}
	rs.push(t, r)
}

func (rs receipts) lookUp(key [16]byte) *receipt {
	if at, ok := rs.byKey[key]; ok {
		return rs.find(at.tenant, at.version)
	}
	return nil
}

// newReceipt identifies a request. A tenant's tokens share their keys, as do
// the operators', so that a retry survives a change of token.
func newReceipt(c *Command, actor *Token) (receipt, *Error) {
	if len(c.IdempotencyKey) > MaxTextLength {
		return receipt{}, refuse(CodeInvalid, "idempotency_key", "an idempotency key can be at most %d bytes long", MaxTextLength)
	}
	scope := uint64(actor.Tenant)
	if actor.Role.Joins() {
		scope = 1<<63 | uint64(actor.ID)
	}
	asked := *c
	asked.Request, asked.At, asked.Actor, asked.IdempotencyKey = RequestID{}, 0, 0, ""
	if c.CreateToken != nil {
		// Each attempt draws its own secret, and counts the lifetime from its own time.
		token := *c.CreateToken
		token.Hash, token.Expires = [32]byte{}, 0
		asked.CreateToken = &token
	}
	key := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), scope), c.IdempotencyKey...))
	request := sha256.Sum256(marshal(&asked))
	return receipt{Key: [16]byte(key[:]), Request: binary.BigEndian.Uint64(request[:])}, nil
}

func (r receipt) answered(result *Result) receipt {
	r.Version, r.Made = result.Version, cbor.ByteString(marshal(&result.Made))
	return r
}

func (r receipt) replay(retry receipt, result *Result) *Error {
	if retry.Request != r.Request {
		return refuse(CodeKeyReused, "idempotency_key", "this idempotency key was used for a different request; use a new one for each")
	}
	result.Version, result.Replayed = r.Version, true
	if err := decoding.Unmarshal([]byte(r.Made), &result.Made); err != nil {
		panic(err) // answered wrote it, and snapshots have checksums
	}
	return nil
}
