package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A host says twice that its load has ended, with a request and without. A lane may take both in one turn.
func TestTheEndOfALoadIsPassedOnAtOnceThoughItIsSaidTwice(t *testing.T) {
	s := racked(t, 1, 1)
	host, v := s.up[0], s.apply(&apply.Command{Rollout: new(rollout.Command)}).Version
	tellsLeader := func() bool {
		var m message
		told := s.Step(func() time.Time { return s.now }, 2, 2).ToLeader
		return told != nil && wire.Unmarshal(told, &m) == nil && !m.empty()
	}
	s.hearFrom(host, &wire.Ack{Token: 77, Head: v, Leased: true, Loading: []id.Tenant{5}})
	if !tellsLeader() || tellsLeader() {
		t.Fatal("the leader is not told exactly once that the load has begun")
	}
	channel := s.lanes[0].channelTo(s.newest.Load().hosts.Get(host))
	s.Receive(Datagram{Data: channel.Seal(nil, &wire.Ack{Token: 77, Head: v, Leased: true, Request: new(wire.Request)})})
	s.hearFrom(host, &wire.Ack{Token: 77, Head: v, Leased: true})
	if !tellsLeader() {
		t.Error("the leader is not told that the load has ended")
	}
}
