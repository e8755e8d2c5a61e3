package apply

import (
	"cmp"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// once runs a command unless its key has had an answer. repeated is set if this copy of the command must not run.
// barred is set if the actor may make no such request, while others that share its keys may.
func (w *write) once(c *Command, repeated, barred *model.Error) *model.Error {
	if len(c.IdempotencyKey) > model.MaxTextLength {
		return model.Refuse(model.CodeInvalid, "idempotency_key", "an idempotency key can be at most %d bytes long", model.MaxTextLength)
	}
	owner, key := w.actor.Tenant, receipt.ScopedKey(w.actor, c.IdempotencyKey)
	if old := w.Receipts().LookUp(owner, key); old != nil {
		// Moved to the back, so that it is newer than the date of every attempt sent before this answer.
		old.Version = w.version
		w.keep(owner, old)
		if old.Digest != c.keptDigest() && old.Digest != c.Digest { // the latter, if release 0.3.0 answered it
			return model.Refuse(model.CodeKeyReused, "idempotency_key", "this idempotency key was used for a different request; use a new one for each")
		}
		onlySuspended := barred != nil && barred.Code == model.CodeSuspended && permits(w.actor, c) == nil // It may still read.
		if barred != nil && !onlySuspended && old.Answer != cbor.ByteString(model.Marshal(barred)) {
			old.Answer = old.Gist() // it learns only whether the request was applied, or the refusal's code
		}
		return old.Replay(&w.result)
	}
	if repeated != nil {
		return repeated
	}
	if err := w.Outdated(w.actor, c.IdempotencyKey, c.SentAfter); err != nil {
		return err
	}
	if barred == nil {
		if err := w.overtaken(c); err != nil {
			return err
		}
	}
	undated := c.SentAfter == nil
	if undated {
		if err := w.Receipts().Undated.CheckRoom(owner); err != nil {
			return err
		}
	}
	err := barred
	if err == nil {
		err = w.dispatch(c)
	}
	fresh := receipt.Receipt{Version: w.version, Key: key, Digest: c.keptDigest()}
	switch {
	case c.LeavesKeyOpen(err):
		return err
	case err != nil:
		fresh.Answer = cbor.ByteString(model.Marshal(err))
	default:
		if owner == id.Fleet { // by the time of a replay, the name in an operator's request may be another tenant's
			w.result.Tenant = cmp.Or(w.result.Tenant, c.tenant())
		}
		fresh.Applied, fresh.Answer = w.result.Version, receipt.AnswerOf(&w.result.Made)
	}
	w.keep(owner, &fresh)
	if undated {
		w.Receipts().Undated.Add(owner, fresh)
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

func (w *write) keep(owner id.Tenant, r *receipt.Receipt) {
	if r.Applied == 0 && len(r.Answer) > 2*model.MaxMessage { // An imported refusal may be of any length.
		refusal := new(model.Error)
		r.Decode(refusal)
		refusal.Field, refusal.Message = model.Shorten(refusal.Field, model.MaxTextLength), model.Shorten(refusal.Message, model.MaxMessage)
		r.Answer = cbor.ByteString(model.Marshal(refusal))
	}
	w.Receipts().Recent.Date(r.Version, w.at)
	w.Receipts().AddRecent(owner, *r)
}

// LeavesKeyOpen reports whether the command, having met err (or none), is no answer to its idempotency key.
func (c *Command) LeavesKeyOpen(err *model.Error) bool {
	if err != nil {
		return c.Replans && err.Code == model.CodeVersionMismatch || err.Code == model.CodeNotReady
	}
	return c.Settle != nil && c.Settle.Version == 0
}

func (w *write) settleKey(s *Settle) *model.Error {
	if s.Version != 0 {
		w.result.Version = s.Version
	}
	return s.Refusal
}

// keptDigest is what a receipt keeps of a request. It differs from Digest even with no query, since an imported receipt may hold that alone.
func (c *Command) keptDigest() uint64 { return ^c.Digest ^ c.QueryDigest }

func (w *write) tickKeys() {
	u := w.Receipts().Undated
	u.Ticks = append(u.Ticks, w.version)
	if len(u.Ticks) >= model.KeyTicksKept {
		for oldest, found := u.Turns.Min(); found && id.Version(oldest.Rank) < u.Ticks[0]; oldest, found = u.Turns.Min() {
			u.Dropped(u.Pop(oldest.Tenant))
		}
		u.Ticks = u.Ticks[1:]
	}
}
