package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// The witness's tenants stand before the point where its log and this one part, and its fences after it.
func TestAWitnessAcknowledgesNoFenceWithAnotherLogsVersions(t *testing.T) {
	behind := false
	s := rackedIn(t, Config{Behind: func(id.Host) { behind = true }}, 1, 1)
	ack := &wire.Ack{Token: 77, Head: s.state.Ledger().Version(), Start: s.state.Ledger().Starts().Latest()}
	ack.Vouches = &wire.Vouches{Head: s.apply(&state.Command{Rollout: &rollout.Command{Start: 2}}).Version}
	s.hearFrom(s.up[0], ack)
	if told := s.Step(func() time.Time { return s.now }, 2, 1).ToLeader; told != nil || !behind {
		t.Errorf("its word counts: the leader is told %x, and whether the replica is behind is %v", told, behind)
	}
}

func TestKnownTheFencesOfALargeZoneMakeEveryHostPull(t *testing.T) {
	const zone, limit = 5000 / 10, wire.MaxUpdate / 10 // both at a tenth of their size
	s := rackedIn(t, Config{Lanes: 1}, zone/40+1, 40)
	from, fence := s.state.Ledger().Version(), new(rollout.Command)
	for _, host := range s.up[:zone] {
		fence.Fences = append(fence.Fences, rollout.SessionRef{Host: host, Session: s.state.Ledger().Host(host).Latest})
	}
	s.apply(&state.Command{Rollout: fence})
	s.lanes[0].Turn(s.now, new(Outbox))
	var u wire.Update
	slot, _ := s.lanes[0].slots.Of(s.up[len(s.up)-1])
	s.lanes[0].update(&u, slot, 77, from, limit, true)
	known.Issue(t, u.Omitted)
}
