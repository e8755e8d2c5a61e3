package replica

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Release links an edition before it makes that the newest. A step that runs in between excuses a new session from its barriers.
func TestAGrantNamesAVersionNoOlderThanAStepHasSeen(t *testing.T) {
	s := upgraded(t)
	s.run(timing.Renew)
	s.renew()
	hosts := slices.Collect(s.state.Ledger().Hosts())
	h := hosts[slices.IndexFunc(hosts, func(h *rollout.Host) bool { record, _ := s.state.Host(h.ID); return !record.Revoked })]
	at := policy.Endpoint{Addr: 1, Port: 1}
	s.apply(&apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h.ID, Token: 77, After: h.Latest, Lease: timing.Lease, Tunnel: at, Witness: at}}})
	joined := s.newest.Load()
	s.apply(&apply.Command{Rollout: new(rollout.Command)})
	s.newest.Store(joined)
	s.track(func() {})

	renewal := lease.Renewal{Host: h.ID, Token: 77, Session: s.state.Ledger().Host(h.ID).Latest, Asked: s.now.UnixNano(), Term: 1}
	if err := s.Hear(s.now, 2, wire.Marshal(&message{Epoch: joined.epoch, Ask: &renewalBatch{Requests: []lease.Renewal{renewal}}})); err != nil {
		t.Fatal(err)
	}
	reply := s.Renew(s.now, 1, 1).Read.batches[2][0]
	if reply.Verdicts[0].Session == 0 || reply.Version < s.tracker.Version() {
		t.Errorf("it grants %v at version %d, though the step has seen %d", reply.Verdicts[0], reply.Version, s.tracker.Version())
	}
}
