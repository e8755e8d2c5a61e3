package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// SessionStep is one step in the life of a session of the actor's.
// Link alone makes a sign-in link, both fields trade that link for a session, and Hash alone ends the session.
type SessionStep struct {
	Link [32]byte `cbor:"1,keyasint,omitzero"`
	Hash [32]byte `cbor:"2,keyasint,omitzero"`
}

func (w *write) stepSession(c *SessionStep) *model.Error {
	switch none := [32]byte{}; {
	case c.Link == none:
		return w.endSession(c.Hash)
	case w.CheckClock() != nil:
		return w.CheckClock()
	case c.Hash == none:
		return w.makeLink(c.Link)
	}
	return w.beginSession(c)
}

func (w *write) makeLink(link [32]byte) *model.Error {
	// A read-only token's writes have no idempotency keys, so a retry is known by its link.
	if slices.ContainsFunc(w.actor.Sessions, func(s model.Session) bool { return s.Link == link }) {
		return nil
	}
	if err := w.CheckNewSecret(w.actor.Tenant, link); err != nil {
		return err
	}
	sessions := slices.DeleteFunc(slices.Clone(w.actor.Sessions), func(s model.Session) bool { return s.Expires <= w.at })
	sessions = append(sessions, model.Session{Link: link, Expires: w.at + model.Time(model.LinkLife.Milliseconds())})
	w.setSessions(w.actor, sessions[max(0, len(sessions)-model.MaxSessions):])
	w.record(w.actor.Tenant, "make a link that signs in to the web console")
	return nil
}

func (w *write) beginSession(c *SessionStep) *model.Error {
	i := w.actor.UnusedLink(c.Link, w.at)
	if i < 0 {
		return model.Refuse(model.CodeConflict, "", "the sign-in link has been used or has expired; make another")
	}
	if err := w.CheckNewSecret(w.actor.Tenant, c.Hash); err != nil {
		return err
	}
	sessions := slices.Clone(w.actor.Sessions)
	sessions[i].Hash, sessions[i].Expires = c.Hash, w.at+model.Time(model.SessionLife.Milliseconds())
	w.setSessions(w.actor, sessions)
	w.record(w.actor.Tenant, "sign in to the web console")
	return nil
}

func (w *write) endSession(hash [32]byte) *model.Error {
	left := slices.DeleteFunc(slices.Clone(w.actor.Sessions), func(s model.Session) bool { return s.Hash == hash })
	if len(left) == len(w.actor.Sessions) {
		return model.Refuse(model.CodeNotFound, "", "the request's secret is not that of a session; to end a token, revoke it")
	}
	w.setSessions(w.actor, left)
	w.record(w.actor.Tenant, "sign out of the web console")
	return nil
}

// endAllSessions follows a restore, since a link may have been used, or a session ended, after the backup was taken.
func (w *write) endAllSessions() {
	for _, t := range w.AllTokens() {
		if t.Sessions != nil {
			w.setSessions(t, nil)
		}
	}
}

func (w *write) setSessions(t *model.Token, sessions []model.Session) {
	changed := *t
	changed.Sessions = append([]model.Session(nil), sessions...) // An empty list is nil, as it is after a load.
	w.StoreToken(&changed)
}
