package state

import (
	"slices"
	"time"
)

// The bounds of a token's sessions.
const (
	LinkLife    = 2 * time.Minute
	SessionLife = 12 * time.Hour
	MaxSessions = 16
)

// Session lets a browser act as a token without knowing that token's secret. It is part of the token's record,
// so it has exactly the token's rights, and whatever ends or suspends the token does the same to it.
type Session struct {
	_ struct{} `cbor:",toarray"`
	// Link is the hash of the secret in the sign-in link. That secret is good only for setting Hash, once.
	Link [32]byte
	// Hash is that of the browser's own secret. It is zero until the link is used.
	Hash    [32]byte
	Expires Time
}

func (s Session) begun() bool { return s.Hash != [32]byte{} }

func (s Session) describe(cal Calendar) string {
	until := " until " + cal.Until(s.Expires).String()
	if s.begun() {
		return "session" + until
	}
	return "link" + until
}

// SessionStep is one step in the life of a session of the actor's.
// Link alone makes a sign-in link, both fields trade that link for a session, and Hash alone ends the session.
type SessionStep struct {
	Link [32]byte `cbor:"1,keyasint,omitzero"`
	Hash [32]byte `cbor:"2,keyasint,omitzero"`
}

// hashes lists those of every secret that leads to the token.
func (t *Token) hashes() [][32]byte {
	all := [][32]byte{t.Hash}
	for _, s := range t.Sessions {
		all = append(all, s.Link)
		if s.begun() {
			all = append(all, s.Hash)
		}
	}
	return all
}

// answersTo reports whether a secret is the token's own, or that of one of its present sessions.
func (t *Token) answersTo(hash [32]byte, now Time) bool {
	return t.Hash == hash || slices.ContainsFunc(t.Sessions, func(s Session) bool { return s.Hash == hash && now < s.Expires })
}

// unusedLink returns the index of the session that a link can still begin, or -1.
func (t *Token) unusedLink(link [32]byte, now Time) int {
	return slices.IndexFunc(t.Sessions, func(s Session) bool { return s.Link == link && !s.begun() && now < s.Expires })
}

// AuthenticateLink returns the token that made a sign-in link, or nil if the link or the token no longer works.
func (s *fleet) AuthenticateLink(link [32]byte, now Time) *Token {
	t := s.tokenHashes.Get(link)
	if t == nil || t.unusedLink(link, now) < 0 {
		return nil
	}
	return s.Authenticate(t.Hash, now)
}

func (w *write) stepSession(c *SessionStep) *Error {
	switch none := [32]byte{}; {
	case c.Link == none:
		return w.endSession(c.Hash)
	case w.checkClock() != nil:
		return w.checkClock()
	case c.Hash == none:
		return w.makeLink(c.Link)
	}
	return w.beginSession(c)
}

func (w *write) makeLink(link [32]byte) *Error {
	// A read-only token's writes have no idempotency keys, so a retry is known by its link.
	if slices.ContainsFunc(w.actor.Sessions, func(s Session) bool { return s.Link == link }) {
		return nil
	}
	if err := w.checkNewSecret(w.actor.Tenant, link); err != nil {
		return err
	}
	sessions := slices.DeleteFunc(slices.Clone(w.actor.Sessions), func(s Session) bool { return s.Expires <= w.at })
	sessions = append(sessions, Session{Link: link, Expires: w.at + Time(LinkLife.Milliseconds())})
	w.setSessions(w.actor, sessions[max(0, len(sessions)-MaxSessions):])
	w.record(w.actor.Tenant, "make a link that signs in to the web console")
	return nil
}

func (w *write) beginSession(c *SessionStep) *Error {
	i := w.actor.unusedLink(c.Link, w.at)
	if i < 0 {
		return refuse(CodeConflict, "", "the sign-in link has been used or has expired; make another")
	}
	if err := w.checkNewSecret(w.actor.Tenant, c.Hash); err != nil {
		return err
	}
	sessions := slices.Clone(w.actor.Sessions)
	sessions[i].Hash, sessions[i].Expires = c.Hash, w.at+Time(SessionLife.Milliseconds())
	w.setSessions(w.actor, sessions)
	w.record(w.actor.Tenant, "sign in to the web console")
	return nil
}

func (w *write) endSession(hash [32]byte) *Error {
	left := slices.DeleteFunc(slices.Clone(w.actor.Sessions), func(s Session) bool { return s.Hash == hash })
	if len(left) == len(w.actor.Sessions) {
		return refuse(CodeNotFound, "", "the request's secret is not that of a session; to end a token, revoke it")
	}
	w.setSessions(w.actor, left)
	w.record(w.actor.Tenant, "sign out of the web console")
	return nil
}

// endAllSessions follows a restore, since a link may have been used, or a session ended, after the backup was taken.
func (w *write) endAllSessions() {
	for _, t := range byKey(&w.tokens) {
		if t.Sessions != nil {
			w.setSessions(t, nil)
		}
	}
}

func (w *write) setSessions(t *Token, sessions []Session) {
	changed := *t
	changed.Sessions = append([]Session(nil), sessions...) // An empty list is nil, as it is after a load.
	w.storeToken(&changed)
}
