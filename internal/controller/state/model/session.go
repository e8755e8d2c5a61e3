package model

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

// Hashes lists those of every secret that leads to the token.
func (t *Token) Hashes() [][32]byte {
	all := [][32]byte{t.Hash}
	for _, s := range t.Sessions {
		all = append(all, s.Link)
		if s.begun() {
			all = append(all, s.Hash)
		}
	}
	return all
}

// AnswersTo reports whether a secret is the token's own, or that of one of its present sessions. A sign-in rule answers to none.
func (t *Token) AnswersTo(hash [32]byte, now Time) bool {
	return t.Hash == hash && t.SignIn == nil || slices.ContainsFunc(t.Sessions, func(s Session) bool { return s.Hash == hash && now < s.Expires })
}

// UnusedLink returns the index of the session that a link can still begin, or -1.
func (t *Token) UnusedLink(link [32]byte, now Time) int {
	return slices.IndexFunc(t.Sessions, func(s Session) bool { return s.Link == link && !s.begun() && now < s.Expires })
}
