package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// MaxMessage bounds the message of a refusal, in bytes.
const MaxMessage = 2048

// CodeAlreadyApplied is the replay of a success whose answer is lost. Result.Version is the original's.
const CodeAlreadyApplied Code = "already_applied"

// receipt is the one answer that an idempotency key gets. A refusal is kept
// like a success, since another attempt may still be on its way to the log.
type receipt struct {
	_       struct{}        `cbor:",toarray"`
	Version id.Version      // at which the answer was last given
	Key     [16]byte        // a hash of the key and its scope
	Digest  uint64          // of what was asked
	Applied id.Version      // 0 for a refusal
	Answer  cbor.ByteString // a Made or an Error, encoded, which is a fraction of the size; empty for a Made that is lost
}

// once runs a command unless its key has had an answer. repeated is set if this copy of the command must not run.
// barred is set if the actor may make no such request, while others that share its keys may.
func (w *write) once(c *Command, repeated, barred *Error) *Error {
	if len(c.IdempotencyKey) > MaxTextLength {
		return refuse(CodeInvalid, "idempotency_key", "an idempotency key can be at most %d bytes long", MaxTextLength)
	}
	owner, key := w.actor.Tenant, scopedKey(w.actor, c.IdempotencyKey)
	if old := w.receipts.lookUp(owner, key); old != nil {
		// Moved to the back, so that it is newer than the date of every attempt sent before this answer.
		old.Version = w.version
		w.keep(owner, old)
		if old.Digest != c.keptDigest() && old.Digest != c.Digest { // the latter, if release 0.3.0 answered it
			return refuse(CodeKeyReused, "idempotency_key", "this idempotency key was used for a different request; use a new one for each")
		}
		onlySuspended := barred != nil && barred.Code == CodeSuspended && w.actor.permits(c) == nil // It may still read.
		if barred != nil && !onlySuspended && old.Answer != cbor.ByteString(marshal(barred)) {
			old.Answer = old.gist() // it learns only whether the request was applied, or the refusal's code
		}
		return old.replay(&w.result)
	}
	if repeated != nil {
		return repeated
	}
	if err := w.Outdated(w.actor, c.IdempotencyKey, c.SentAfter); err != nil {
		return err
	}
	undated := c.SentAfter == nil
	if undated {
		if err := w.receipts.undated.checkRoom(owner); err != nil {
			return err
		}
	}
	err := barred
	if err == nil {
		err = w.dispatch(c)
	}
	fresh := receipt{Version: w.version, Key: key, Digest: c.keptDigest()}
	switch {
	case c.LeavesKeyOpen(err):
		return err
	case err != nil:
		fresh.Answer = cbor.ByteString(marshal(err))
	default:
		if owner == id.Fleet { // by the time of a replay, the name in an operator's request may be another tenant's
			w.result.Tenant = cmp.Or(w.result.Tenant, c.tenant())
		}
		fresh.Applied, fresh.Answer = w.result.Version, cbor.ByteString(marshal(&w.result.Made))
	}
	w.keep(owner, &fresh)
	if undated {
		w.receipts.undated.add(owner, fresh)
	}
	return err
}

// tenant returns the existing tenant that the command is about, if any.
func (c *Command) tenant() id.Tenant {
	switch {
	case c.Change != nil:
		return c.Change.Tenant
	case c.SetQuotas != nil:
		return c.SetQuotas.Tenant
	case c.DeleteTenant != nil:
		return c.DeleteTenant.Tenant
	case c.CreateSnapshot != nil:
		return c.CreateSnapshot.Tenant
	case c.DeleteSnapshot != nil:
		return c.DeleteSnapshot.Tenant
	case c.Settle != nil:
		return c.Settle.Tenant
	}
	return id.Fleet
}

func (w *write) keep(owner id.Tenant, r *receipt) {
	if r.Applied == 0 && len(r.Answer) > 2*MaxMessage { // An imported refusal may be of any length.
		refusal := new(Error)
		r.decode(refusal)
		refusal.Field, refusal.Message = cut(refusal.Field, MaxTextLength), cut(refusal.Message, MaxMessage)
		r.Answer = cbor.ByteString(marshal(refusal))
	}
	w.receipts.recent.date(r.Version, w.at)
	w.receipts.addRecent(owner, *r)
}

// Outdated returns the refusal of an attempt that may be older than the answer to its key, which is forgotten. Otherwise it returns nil.
func (s *State) Outdated(actor *Token, key string, sentAfter *id.Version) *Error {
	if sentAfter == nil || s.receipts.holdsAllAfter(actor.Tenant, *sentAfter) || s.Answered(actor, key) {
		return nil
	}
	return refuse(CodeOutdated, "", "the attempt is dated before the oldest idempotency key that is remembered; "+
		"send it again with a newer date, unless an earlier attempt with this date may have been applied")
}

// Answered reports whether an idempotency key has an answer. A frozen copy answers for the present.
func (s *State) Answered(actor *Token, key string) bool {
	return s.answered.has(scopedKey(actor, key))
}

// LeavesKeyOpen reports whether the command, having met err (or none), is no answer to its idempotency key.
func (c *Command) LeavesKeyOpen(err *Error) bool {
	if err != nil {
		return c.Replans && err.Code == CodeVersionMismatch || err.Code == CodeNotReady
	}
	return c.Settle != nil && c.Settle.Version == 0
}

func (w *write) settleKey(s *Settle) *Error {
	if s.Version != 0 {
		w.result.Version = s.Version
	}
	return s.Refusal
}

// scopedKey lets a tenant's tokens share their keys, as do the operators', so that a retry survives a change of token.
func scopedKey(actor *Token, key string) [16]byte {
	scope := uint64(actor.Tenant)
	if actor.Role.Joins() {
		scope = 1<<63 | uint64(actor.ID)
	}
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), scope), key...))
	return [16]byte(sum[:])
}

// keptDigest is what a receipt keeps of a request. It differs from Digest even with no query, since an imported receipt may hold that alone.
func (c *Command) keptDigest() uint64 { return ^c.Digest ^ c.QueryDigest }

func (r receipt) replay(result *Result) *Error {
	result.Replayed = true
	if r.Applied == 0 {
		refusal := new(Error)
		r.decode(refusal)
		refusal.Message += " (this is the answer that the idempotency key got before; use a new key to try afresh)"
		return refusal
	}
	result.Version = r.Applied
	if r.Answer == "" {
		return refuse(CodeAlreadyApplied, "", "an earlier attempt was applied, and what it made is no longer known")
	}
	r.decode(&result.Made)
	return nil
}

func (r receipt) decode(into any) {
	if err := decoding.Unmarshal([]byte(r.Answer), into); err != nil {
		panic(err) // once wrote it, and snapshots have checksums
	}
}
