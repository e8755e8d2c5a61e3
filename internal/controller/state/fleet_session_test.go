package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func TestLinksAndSessionsEnd(t *testing.T) {
	s, own := New(), HashToken("own")
	s.Apply(&Command{Genesis: &Genesis{Epoch: 1, OperatorToken: own, Revision: revision.Current}})
	token := s.Authenticate(own, 0).ID
	apply := func(c *Command) Result {
		check, result := watchTrail(t, s, c), s.Apply(c)
		check(result.Records)
		s = reload(t, s)
		return result
	}
	step := func(at Time, step SessionStep) *Error {
		return apply(&Command{At: at, Actor: token, SessionStep: &step}).Err
	}
	link, session := HashToken("link"), HashToken("session")
	linkEnd := Time(LinkLife.Milliseconds())
	sessionEnd := linkEnd - 1 + Time(SessionLife.Milliseconds())

	equal(t, "a link is made", step(0, SessionStep{Link: link}) == nil, true)
	equal(t, "a late link works", step(linkEnd, SessionStep{Link: link, Hash: session}) == nil, false)
	equal(t, "a timely link works", step(linkEnd-1, SessionStep{Link: link, Hash: session}) == nil, true)
	equal(t, "the session works before its end", s.Authenticate(session, sessionEnd-1) != nil, true)
	equal(t, "the session works at its end", s.Authenticate(session, sessionEnd) != nil, false)

	for i := range MaxSessions {
		link = HashToken(fmt.Sprint(i))
		equal(t, "a further link is made", step(linkEnd, SessionStep{Link: link}) == nil, true)
	}
	equal(t, "the oldest session works", s.Authenticate(session, linkEnd) != nil, false)
	equal(t, "indexed secrets", s.tokenHashes.Len(), 1+MaxSessions)

	equal(t, "the newest link works", s.AuthenticateLink(link, linkEnd) != nil, true)
	apply(&Command{Restore: &Restore{Epoch: 2}})
	equal(t, "it works after a restore", s.AuthenticateLink(link, linkEnd) != nil, false)
}
