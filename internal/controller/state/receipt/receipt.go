package receipt

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/palisade-cloud/palisade/internal/core/pack"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Receipt is the one answer that an idempotency key gets. A refusal is kept
// like a success, since another attempt may still be on its way to the log.
type Receipt struct {
	_       struct{}        `cbor:",toarray"`
	Version id.Version      // at which the answer was last given
	Key     [16]byte        // a hash of the key and its scope
	Digest  uint64          // of what was asked
	Applied id.Version      // 0 for a refusal
	Answer  cbor.ByteString // a packed Made, or an Error as CBOR; empty for a Made that is lost
}

// ScopedKey lets a tenant's tokens share their keys, as do the operators', so that a retry survives a change of token.
func ScopedKey(actor *model.Token, key string) [16]byte {
	scope := uint64(actor.Tenant)
	if actor.Role.Joins() {
		scope = 1<<63 | uint64(actor.ID)
	}
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), scope), key...))
	return [16]byte(sum[:])
}

func (r Receipt) Replay(result *model.Result) *model.Error {
	result.Replayed = true
	if r.Applied == 0 {
		refusal := new(model.Error)
		r.Decode(refusal)
		refusal.Message += " (this is the answer that the idempotency key got before; use a new key to try afresh)"
		return refusal
	}
	result.Version = r.Applied
	if r.Answer == "" {
		return model.Refuse(model.CodeAlreadyApplied, "", "an earlier attempt was applied, and what it made is no longer known")
	}
	made := &result.Made
	made.Unpack(new(pack.NewReader([]byte(r.Answer))))
	return nil
}

func (r Receipt) Decode(into any) {
	if err := model.Decoding.Unmarshal([]byte(r.Answer), into); err != nil {
		panic(err) // once wrote it, and snapshots have checksums
	}
}

// AnswerOf is the Answer of a command that was applied.
func AnswerOf(made *model.Made) cbor.ByteString {
	return cbor.ByteString(made.AppendPacked(make([]byte, 0, 64)))
}
