package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/importer"
	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// sole is a cluster of one replica, whose hosts of this release acknowledge everything at once.
type sole struct {
	*Replica
	t   testing.TB
	now time.Time
	up  []id.Host
	// backlog is the last step's.
	backlog *scheduler.Backlog
}

func (s *sole) apply(c *apply.Command) model.Result {
	s.t.Helper()
	results, err := s.Apply(s.now, [][]byte{c.Encode()})
	if err != nil || results[0].Err != nil {
		s.t.Fatal(err, results)
	}
	return results[0].Result
}

func (s *sole) acknowledge(host id.Host, head id.Version) {
	h := s.state.Ledger().Host(host)
	ack := &wire.Ack{Token: h.Token, Head: head, Request: &wire.Request{ID: wire.RequestID{At: s.now.UnixNano()}, Session: h.Latest}}
	s.hearFrom(host, ack)
}

func (s *sole) hearFrom(host id.Host, ack *wire.Ack) {
	channel := s.lanes[0].channelTo(s.newest.Load().hosts.Get(host))
	s.Receive(Datagram{Data: channel.Seal(nil, ack)})
	if ack.Request != nil {
		s.renewer.sentAt = time.Time{}
		s.renew()
	}
	s.lanes[s.newest.Load().hosts.Get(host).lane].Turn(s.now, new(Outbox))
}

// renew takes requests all the way to their grants, and returns those.
func (s *sole) renew() (grants []Datagram) {
	for busy := true; busy; {
		out := s.Renew(s.now, 1, 1)
		for _, d := range out.Datagrams {
			grants = append(grants, Datagram{d.Addr, bytes.Clone(d.Data)})
		}
		messages := out.ToLeader
		if out.Read != nil {
			messages = append(messages, s.Grants(out.Read, 1)[1], s.Confirm(out.Read, 1)[1])
		}
		for _, m := range messages {
			if m != nil && s.Hear(s.now, 1, m) != nil {
				s.t.Fatal("it cannot read its own message")
			}
		}
		busy = len(messages) > 0
	}
	return grants
}

func (s *sole) run(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(timing.Beat) {
		for _, host := range s.up {
			s.acknowledge(host, s.state.Ledger().Version())
		}
		out := s.Step(func() time.Time { return s.now }, 1, 1)
		s.backlog = out.Backlog
		for i := range out.Propose {
			s.apply(&out.Propose[i])
		}
		if out.Lead != nil {
			s.apply(out.Lead)
		}
	}
}

// upgraded has the state that 0.2.3 wrote, with changes in flight.
func upgraded(t *testing.T) *sole {
	imported, _, err := importer.Read(bytes.NewReader(bridgetest.HandOver(t, bridgetest.Log{Snapshot: bridgetest.File(t, "format2/snapshot")})[0]))
	if err != nil {
		t.Fatal(err)
	}
	snapshot := new(bytes.Buffer)
	if err := imported.Snapshot()(snapshot); err != nil {
		t.Fatal(err)
	}
	s := &sole{t: t, now: time.Unix(1e9, 0)}
	s.Replica = New(s.now, Config{Self: 1, Salt: 1})
	if err := s.Restore(s.now, snapshot); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAfterAnUpgradeNothingIsConfirmedUntilEveryHostHasJoinedOrIsOff(t *testing.T) {
	s := upgraded(t)
	pending := s.Overview(s.now).Pending
	s.run(timing.Renew)
	hosts := slices.Collect(s.state.Ledger().Hosts())
	for i, h := range hosts {
		s.run(2 * timing.MassFence)
		if pending == 0 || s.Overview(s.now).Pending < pending {
			t.Fatalf("with %d of %d hosts back, %d of %d changes are unconfirmed", i, len(hosts), s.Overview(s.now).Pending, pending)
		}
		if record, _ := s.state.Host(h.ID); record.Revoked { // it cannot join
			s.apply(&apply.Command{Actor: s.operator(), DeclareHostOff: &apply.HostCommand{Host: h.ID}})
			continue
		}
		at := policy.Endpoint{Addr: policy.Addr(i + 1), Port: 1}
		s.apply(&apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h.ID, Token: 77, After: h.Latest, Lease: timing.Lease, Tunnel: at, Witness: at}}})
		s.up = append(s.up, h.ID)
	}
	s.run(timing.Lease)
	if s.Overview(s.now).Pending < pending {
		t.Error("a change was confirmed while a lease of the old release could still run")
	}
	s.run(timing.Renew)
	if s.Overview(s.now).Pending > 0 {
		t.Errorf("%d changes are still unconfirmed", s.Overview(s.now).Pending)
	}
}

// Were a step's time older than a version that it has seen, the wait for a lease without that version would be short.
func TestAStepKnowsNothingNewerThanItsTime(t *testing.T) {
	s := upgraded(t)
	s.run(timing.Renew)
	s.Step(func() time.Time {
		s.apply(&apply.Command{Rollout: new(rollout.Command)})
		return s.now
	}, 1, 1)
	if s.tracker.Version() == s.state.Ledger().Version() {
		t.Error("the step knows of a command that was applied after it had read its clock")
	}
}

// The renewer reads its clock before it takes the requests. Were one noted at that time, its lease would outlast the wait for it.
func TestARequestIsNotedNoEarlierThanItCame(t *testing.T) {
	s := upgraded(t)
	s.run(timing.Renew)
	hosts := slices.Collect(s.state.Ledger().Hosts())
	h := hosts[slices.IndexFunc(hosts, func(h *rollout.Host) bool { record, _ := s.state.Host(h.ID); return !record.Revoked })]
	at := policy.Endpoint{Addr: 1, Port: 1}
	s.apply(&apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h.ID, Token: 77, After: h.Latest, Lease: timing.Lease, Tunnel: at, Witness: at}}})
	s.renew()
	s.run(timing.Retry)

	clockRead := s.now
	s.now = s.now.Add(timing.Late)
	came := s.now
	renewal := lease.Renewal{Host: h.ID, Token: 77, Session: s.state.Ledger().Host(h.ID).Latest, Asked: came.UnixNano(), Term: 1}
	if err := s.Hear(came, 2, wire.Marshal(&message{Epoch: s.state.Ledger().Epoch(), Ask: &renewalBatch{Requests: []lease.Renewal{renewal}}})); err != nil {
		t.Fatal(err)
	}
	s.Renew(clockRead, 1, 1)
	s.run(timing.Retry)
	if noted := s.tracker.Latest(h.Slot()).Granted; noted.Before(came) {
		t.Errorf("it is noted %v before it came", came.Sub(noted))
	}
}

func (s *sole) operator() model.TokenID {
	tokens := s.state.Tokens(id.Fleet, "", 100).Items
	return tokens[slices.IndexFunc(tokens, func(t *model.Token) bool { return t.Role == model.RoleOperator })].ID
}
