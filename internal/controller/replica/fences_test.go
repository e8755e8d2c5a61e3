package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// The witness's tenants stand before the point where its log and this one part, and its fences after it.
func TestAWitnessAcknowledgesNoFenceWithAnotherLogsVersions(t *testing.T) {
	behind := false
	s := rackedIn(t, Config{Behind: func(id.Host) { behind = true }}, 1, 1)
	ack := &wire.Ack{Token: 77, Head: s.state.Ledger().Version(), Start: s.state.Ledger().Starts().Latest()}
	ack.Vouches = &wire.Vouches{Head: s.apply(&apply.Command{Rollout: &rollout.Command{Start: 2}}).Version}
	s.hearFrom(s.up[0], ack)
	if told := s.Step(func() time.Time { return s.now }, 2, 1).ToLeader; told != nil || !behind {
		t.Errorf("its word counts: the leader is told %x, and whether the replica is behind is %v", told, behind)
	}
}

func TestTheFencesOfALargeZoneGoOnlyToHostsThatNeedThem(t *testing.T) {
	const zone, limit = 5000 / 10, wire.MaxUpdate / 10 // both at a tenth of their size
	s := rackedIn(t, Config{Lanes: 1}, zone/40+1, 40)
	ledger, lane := s.state.Ledger(), s.lanes[0]
	witness, mover, ordinary := s.up[zone], s.up[zone+1], s.up[zone+2]
	s.apply(&apply.Command{Rollout: &rollout.Command{Panel: &rollout.PanelChange{Replaces: ledger.Panel().ID, Seats: []rollout.Seat{{Host: witness}}}}})
	from := ledger.Version()
	fence := func(hosts []id.Host) {
		fence := new(rollout.Command)
		for _, host := range hosts {
			fence.Fences = append(fence.Fences, rollout.SessionRef{Host: host, Session: ledger.Host(host).Latest})
		}
		s.apply(&apply.Command{Rollout: fence})
	}
	expect := func(who string, host id.Host, limit, entries int, skips bool) {
		t.Helper()
		for lane.edition.version < ledger.Version() {
			lane.Turn(s.now, new(Outbox))
		}
		var u wire.Update
		slot, _ := lane.slots.Of(host)
		lane.update(&u, slot, 77, from, limit, true)
		if got, err := wire.ParseEntries(u.Directory); err != nil || u.Omitted || len(got) != entries || u.SkipsFences != skips {
			t.Errorf("%s is sent %d entries, not %d: omitted %v, skips fences %v, %v", who, len(got), entries, u.Omitted, u.SkipsFences, err)
		}
	}
	fence(s.up[:10])
	expect("after a few fences, a host", ordinary, limit, 10, false)

	fence(s.up[10:zone])
	away := policy.Endpoint{Addr: 12 << 24, Port: 1}
	s.apply(&apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: mover, Token: 77, After: ledger.Host(mover).Latest, Tunnel: away, Witness: away}}})
	expect("after a zone's, a host", ordinary, limit, 1, true)
	expect("a witness", witness, wire.MaxUpdate, zone+1, false)
	expect("a host that has joined since", mover, wire.MaxUpdate, zone+1, false)
}
