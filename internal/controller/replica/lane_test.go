package replica

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	statechange "github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// racked has racks of hosts that have joined, with a lane for each rack.
func racked(t *testing.T, racks, hostsEach int) *sole {
	return rackedIn(t, Config{Lanes: racks, RacksPerDeal: 1}, racks, hostsEach)
}

func rackedIn(t testing.TB, cfg Config, racks, hostsEach int) *sole {
	cfg.Self, cfg.Salt = 1, 1
	s := &sole{t: t, now: time.Unix(1e9, 0)}
	s.Replica = New(s.now, cfg)
	s.apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}})
	s.apply(&apply.Command{Rollout: &rollout.Command{Start: 1}})
	for i := range racks * hostsEach {
		name, at := fmt.Sprint("host-", i), policy.Endpoint{Addr: 11<<24 + policy.Addr(i), Port: 1}
		enrol := &apply.EnrolHost{Name: name, Rack: fmt.Sprint("rack-", i/hostsEach), Key: model.HashToken(name), Capacity: model.Size{CPUs: 128, MemoryMiB: 1 << 20}}
		host := s.apply(&apply.Command{Actor: s.operator(), EnrolHost: enrol}).Host
		s.apply(&apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: host, Token: 77, Lease: timing.Lease, Tunnel: at, Witness: at}}})
		s.up = append(s.up, host)
	}
	s.run(timing.Renew)
	return s
}

func (s *sole) step() Effects { return s.Step(func() time.Time { return s.now }, 1, 1) }

func (s *sole) headOf(host id.Host) id.Version {
	slot, _ := s.tracker.SlotOf(host)
	_, head := s.tracker.Head(slot)
	return head
}

func TestALaneTalliesOnlyTheSessionsOwnFilter(t *testing.T) {
	s := racked(t, 2, 2)
	host, v := s.up[3], s.apply(&apply.Command{Rollout: new(rollout.Command)}).Version
	s.hearFrom(host, &wire.Ack{Token: 78, Head: v, Leased: true})
	s.step()
	if s.headOf(host) == v {
		t.Error("a clone's acknowledgement counts for the session")
	}
	s.hearFrom(host, &wire.Ack{Token: 77, Head: v, Leased: true})
	s.step()
	if s.headOf(host) != v {
		t.Error("the session's own acknowledgement does not count")
	}
}

func TestCommandsApplyWhileStepAndTheLanesAreBusy(t *testing.T) {
	s := racked(t, 2, 2)
	var v id.Version
	s.track(func() { v = s.apply(&apply.Command{Rollout: new(rollout.Command)}).Version })
	for _, l := range s.lanes {
		behind := l.edition.version < v
		l.Turn(s.now, new(Outbox))
		if !behind || l.edition.version != v {
			t.Errorf("lane %d was behind: %v, and is now at %d of %d", l.index, behind, l.edition.version, v)
		}
	}
}

func TestALostBundleIsRepeatedThroughAnotherRelayAndThenToEachHost(t *testing.T) {
	const hosts = 40
	s := racked(t, 3, hosts)
	for _, host := range slices.Concat(s.up, s.up) { // which settles the last probe of a witness
		s.acknowledge(host, s.state.Ledger().Version())
	}
	turn := func() []Datagram {
		out := new(Outbox)
		s.lanes[0].Turn(s.now, out)
		s.now = s.now.Add(timing.MinChase)
		return out.Seal()
	}
	s.apply(&apply.Command{Actor: s.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}})
	first, second, third := turn(), turn(), turn()
	if len(first) != 1 || len(second) != 1 || first[0].Addr == second[0].Addr || len(third) != hosts {
		t.Errorf("the round took %d datagrams, and its chases %d and %d", len(first), len(second), len(third))
	}
}

func TestAHostThatIsOnlyALittleSlowIsNoRelay(t *testing.T) {
	s := racked(t, 3, 40)
	sent, v := stamp(s.lanes[0].rounds.clock(s.now)), s.state.Ledger().Version()
	for _, host := range slices.Backward(s.up[:40]) {
		s.now = s.now.Add(timing.MinChase / 50)
		s.hearFrom(host, &wire.Ack{Token: 77, Head: v, Stamp: sent, Leased: true})
	}
	s.apply(&apply.Command{Actor: s.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}})
	out := new(Outbox)
	s.lanes[0].Turn(s.now, out)
	if quickest := s.state.Ledger().Host(s.up[39]).Tunnel; len(out.bundles) != 1 || out.bundles[0].relay.addr != quickest {
		t.Errorf("the round did not go through %v", quickest)
	}
}

func TestOnlyRoundsThatNeverPauseAreSpaced(t *testing.T) {
	s := rackedIn(t, Config{}, 10, 40)
	s.now = s.now.Add(timing.Retry)
	var racks [40]int
	for i := range racks {
		for _, host := range s.up {
			s.hearFrom(host, &wire.Ack{Token: 77, Head: s.lanes[0].rounds.links[s.lanes[0].slots.Get(host)].sent, Leased: true})
		}
		s.now = s.now.Add(timing.Step)
		s.apply(&apply.Command{Actor: s.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: policy.Addr(10<<24 + i<<8), Bits: 24}}})
		var wait time.Duration
		for out := new(Outbox); wait == 0; racks[i] += len(out.bundles) {
			wait = s.lanes[0].Turn(s.now, out)
		}
		if wait < 0 || wait > timing.MinChase {
			t.Fatalf("the next turn is in %v", wait)
		}
	}
	// A lone change and its floor both go at once.
	if racks[0] != 10 || racks[1] != 10 || slices.Min(racks[30:]) == 0 || slices.Max(racks[30:]) > 3 {
		t.Errorf("with a change each millisecond, so many racks were sent to in each: %v", racks)
	}
}

// leaveSomePacketsBehind makes that many changes for the first host, and returns the version before them.
func (s *sole) leaveSomePacketsBehind() id.Version {
	host := s.up[0]
	s.apply(&apply.Command{Actor: s.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}})
	s.run(timing.Retry)
	tenant := s.apply(&apply.Command{Actor: s.operator(), CreateTenant: &apply.CreateTenant{Name: "acme"}}).Tenant
	change := func(e statechange.Edit) id.Version {
		return s.apply(&apply.Command{Actor: s.operator(), Change: &statechange.Change{Tenant: tenant, Edits: []statechange.Edit{e}}}).Version
	}
	head := change(statechange.Edit{CreateVM: &statechange.CreateVM{Host: host}})
	for port := range uint16(150) {
		rule := policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port}
		change(statechange.Edit{AddRule: &statechange.AddRule{Group: model.GroupRef{Name: model.DefaultGroupName}, Rule: model.RuleSpec{Rule: rule}}})
	}
	return head
}

func TestAGrantNeverWaitsForAnotherReplicasRound(t *testing.T) {
	s := racked(t, 1, 1)
	host, l, head := s.up[0], s.lanes[0], s.leaveSomePacketsBehind()
	s.orders.Store(&orders{senders: senders{Live: []Peer{2}}})
	out := new(Outbox)
	l.Turn(s.now, out)
	out.reset(wire.Key{}, wire.MaxUpdate)
	l.answerRequest(l.rounds.clock(s.now), &request{host: host, token: 77, head: head, Request: &wire.Request{ID: wire.RequestID{At: s.now.UnixNano()}}, ack: new(wire.Ack)}, 1, out)
	if u := out.parcels[0].Update; u.From != head || len(u.Edits) <= onePacket {
		t.Errorf("the host is at %d, and its answer has %d bytes from %d", head, len(u.Edits), u.From)
	}
}

func TestAPromptUpdateOfSomePacketsWaitsForNoRoundWhileTheLaneCanAffordIt(t *testing.T) {
	s := racked(t, 1, 1)
	l, head := s.lanes[0], s.leaveSomePacketsBehind()
	slot, out := l.slots.Get(s.up[0]), new(Outbox)
	l.Turn(s.now, out)
	// send returns the bytes that go at once to the host, which is in the next round.
	send := func() int {
		l.rounds.links[slot].head = head
		l.rounds.gather(slot)
		out.reset(wire.Key{}, wire.MaxUpdate)
		l.sendAlone(l.rounds.clock(s.now), slot, out)
		if len(out.parcels) == 0 {
			return 0
		}
		return len(out.parcels[0].Edits)
	}
	const saved = int(repeatRate * savedRepeats / time.Second)
	sent := 0
	for range saved / onePacket {
		sent += send()
	}
	if sent < saved/2 || sent > saved+wire.MaxUpdate {
		t.Errorf("%d bytes went at one instant, and the lane had saved %d", sent, saved)
	}
	s.now = s.now.Add(timing.Batch)
	if size := send(); size <= onePacket {
		t.Errorf("a little later, %d bytes went", size)
	}
}

func TestALaneTalliesNoHostThatIsLoading(t *testing.T) {
	s := racked(t, 1, 1)
	v := s.apply(&apply.Command{Rollout: new(rollout.Command)}).Version
	for _, loading := range [][]id.Tenant{{5}, nil} {
		s.hearFrom(s.up[0], &wire.Ack{Token: 77, Head: v, Leased: true, Loading: loading})
		s.step()
		if known := s.tracker.Ack(0).Loading; !slices.Equal(known, loading) {
			t.Errorf("it has said %v, and the step takes it that it is loading %v", loading, known)
		}
	}
}

func TestAWholeRoundIsAsLongInEveryLane(t *testing.T) {
	s := rackedIn(t, Config{Lanes: 4, RacksPerDeal: 4}, 5, 10)
	for i, hosts := range []int{40, 10} {
		rounds := &s.lanes[i].rounds
		if got := rounds.restFor(hosts); rounds.mine != hosts || got != 25*restPerHost {
			t.Errorf("a round of %d hosts takes %v, want %v", rounds.mine, got, 25*restPerHost)
		}
	}
}

func TestALaneKeepsNoOutdatedLogForAHostThatWasOnceBehind(t *testing.T) {
	f := newFloods(t)
	f.beat(policy.Ingress)
	f.beat(policy.Ingress)
	f.up = append(f.up, f.slow)
	f.run(timing.Renew)
	lane := f.lanes[0]
	slot, _ := lane.slots.Of(f.slow)
	var outdated []weak.Pointer[tenantLog]
	for _, log := range lane.logsSince(lane.rounds.links[slot].indexes(), 0) {
		outdated = append(outdated, weak.Make(log))
	}
	if len(outdated) != 2 {
		t.Fatalf("the host lacks %d tenants' changes, want 2", len(outdated))
	}
	// From now on it lacks one tenant's at most.
	for _, s := range []*sender{f.loud, f.quiet} {
		none := &statechange.SetRules{Group: model.GroupRef{Name: model.DefaultGroupName}}
		f.apply(&apply.Command{Actor: f.operator(), Change: &statechange.Change{Tenant: s.tenant, Edits: []statechange.Edit{{SetRules: none}}}})
		f.run(timing.Renew)
	}
	runtime.GC()
	for i, log := range outdated {
		if log.Value() != nil {
			t.Errorf("log %d is still in memory", i)
		}
	}
	runtime.KeepAlive(f)
}

func TestARoutineAnswerGoesWithTheRoundThatIsDue(t *testing.T) {
	for name, c := range map[string]struct {
		unanswered time.Duration
		datagrams  int
	}{"routine": {0, 1}, "asked again": {timing.Retry, 2}} {
		s := racked(t, 3, 40)
		l, host, out := s.lanes[0], s.up[7], new(Outbox)
		for _, host := range slices.Concat(s.up, s.up) { // which settles the last probe of a witness
			s.acknowledge(host, s.state.Ledger().Version())
		}
		h := s.state.Ledger().Host(host)
		s.apply(&apply.Command{Actor: s.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}})
		asked := &wire.Request{ID: wire.RequestID{At: s.now.UnixNano()}, Session: h.Latest, Unanswered: c.unanswered}
		q := request{host: host, token: 77, came: s.now, from: route{addr: h.Tunnel}, Request: asked, ack: &wire.Ack{Leased: true}}
		l.answers.confirmed = []confirmed{{requests: []request{q}}}
		l.Turn(s.now, out)
		answered := slices.DeleteFunc(slices.Clone(out.parcels), func(p parcel) bool { return p.Answer == nil })
		if n := len(out.Seal()); n != c.datagrams || len(answered) != 1 || answered[0].Answer.Live != h.Latest || answered[0].Answer.InRound != (n == 1) {
			t.Errorf("%s: the round took %d datagrams, with %d answers", name, n, len(answered))
		}
	}
}
