package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func TestLinksAndSessionsEnd(t *testing.T) {
	s, own := New(), model.HashToken("own")
	s.Apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: own, Revision: revision.Current}})
	token := s.Authenticate(own, 0).ID
	run := func(c *apply.Command) model.Result {
		check, result := watchTrail(t, s, c), s.Apply(c)
		check(result.Records)
		s = reload(t, s)
		return result
	}
	step := func(at model.Time, step apply.SessionStep) *model.Error {
		return run(&apply.Command{At: at, Actor: token, SessionStep: &step}).Err
	}
	link, session := model.HashToken("link"), model.HashToken("session")
	linkEnd := model.Time(model.LinkLife.Milliseconds())
	sessionEnd := linkEnd - 1 + model.Time(model.SessionLife.Milliseconds())

	equal(t, "a link is made", step(0, apply.SessionStep{Link: link}) == nil, true)
	equal(t, "a late link works", step(linkEnd, apply.SessionStep{Link: link, Hash: session}) == nil, false)
	equal(t, "a timely link works", step(linkEnd-1, apply.SessionStep{Link: link, Hash: session}) == nil, true)
	equal(t, "the session works before its end", s.Authenticate(session, sessionEnd-1) != nil, true)
	equal(t, "the session works at its end", s.Authenticate(session, sessionEnd) != nil, false)

	for i := range model.MaxSessions {
		link = model.HashToken(fmt.Sprint(i))
		equal(t, "a further link is made", step(linkEnd, apply.SessionStep{Link: link}) == nil, true)
	}
	equal(t, "the oldest session works", s.Authenticate(session, linkEnd) != nil, false)
	equal(t, "indexed secrets", lenOf(s.View, "tokenHashes"), 1+model.MaxSessions)

	equal(t, "the newest link works", s.AuthenticateLink(link, linkEnd) != nil, true)
	run(&apply.Command{Restore: &apply.Restore{Epoch: 2}})
	equal(t, "it works after a restore", s.AuthenticateLink(link, linkEnd) != nil, false)
}
