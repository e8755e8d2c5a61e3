package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	statechange "github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// floods is a fleet of quick hosts and one other, which a loud and a quiet tenant share. A far tenant is as loud, elsewhere.
type floods struct {
	*sole
	slow             id.Host
	loud, quiet, far *sender
	scheduler        *scheduler.Scheduler
}

type sender struct {
	tenant        id.Tenant
	rules         int // in each change
	made, refused int
}

func newFloods(t *testing.T) *floods {
	return floodsIn(t, apply.Genesis{Epoch: 1, Revision: revision.Current})
}

func floodsIn(t *testing.T, genesis apply.Genesis) *floods {
	s := &sole{t: t, now: time.Unix(1e9, 0)}
	s.Replica = New(s.now, Config{Self: 1, Salt: 1})
	s.apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}})
	s.apply(&apply.Command{Rollout: &rollout.Command{Start: 1}})
	s.apply(&apply.Command{Actor: s.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}})
	for i := range 8 {
		name, at := fmt.Sprint("host-", i), policy.Endpoint{Addr: 11<<24 + policy.Addr(i), Port: 1}
		host := s.apply(&apply.Command{Actor: s.operator(), EnrolHost: &apply.EnrolHost{Name: name, Key: model.HashToken(name), Capacity: model.Size{CPUs: 8, MemoryMiB: 8192}}}).Host
		s.apply(&apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: host, Token: 77, Lease: timing.Lease, Tunnel: at, Witness: at}}})
		s.up = append(s.up, host)
	}
	s.run(2 * timing.Lease)
	on := func(name string, host id.Host, rules int) *sender {
		tenant := s.apply(&apply.Command{Actor: s.operator(), CreateTenant: &apply.CreateTenant{Name: name}}).Tenant
		s.apply(&apply.Command{Actor: s.operator(), Change: &statechange.Change{Tenant: tenant, Edits: []statechange.Edit{{CreateVM: &statechange.CreateVM{Host: host}}}}})
		return &sender{tenant: tenant, rules: rules}
	}
	f := &floods{s, s.up[0], on("loud", s.up[0], 200), on("quiet", s.up[0], 5), on("far", s.up[1], 200), scheduler.New(scheduler.Config{Outpaced: func() bool { return false }})}
	s.run(timing.Renew)
	s.up = s.up[1:]
	return f
}

// beat has each tenant replace some rules, if the scheduler lets it at once.
func (f *floods) beat(direction policy.Direction) {
	f.scheduler.Hear(f.now, f.backlog)
	for _, s := range []*sender{f.loud, f.quiet, f.far} {
		set := &statechange.SetRules{Group: model.GroupRef{Name: model.DefaultGroupName}}
		for i := range s.rules {
			port := uint16(1 + i + s.made%2*s.rules)
			set.Rules = append(set.Rules, model.RuleSpec{Rule: policy.Rule{Direction: direction, Proto: policy.TCP, Lo: port, Hi: port}})
		}
		if f.try(&apply.Command{Actor: f.operator(), Change: &statechange.Change{Tenant: s.tenant, Edits: []statechange.Edit{{SetRules: set}}}}) {
			s.made++
		} else {
			s.refused++
		}
	}
	f.run(timing.Beat)
}

func (f *floods) try(c *apply.Command) bool {
	impact := c.Impact(f.State())
	ticket, _ := f.scheduler.Submit(f.now, scheduler.Request{Tenant: c.Change.Tenant, Impact: impact, Class: scheduler.ClassOf(impact)})
	f.scheduler.Step(f.now)
	if ticket.Outcome != scheduler.Started {
		f.scheduler.Withdraw(f.now, ticket)
		return false
	}
	version := f.apply(c).Version
	f.scheduler.Applied([]scheduler.Change{{Cost: f.state.CostOf(c), Version: version, At: f.now}})
	f.scheduler.Finish(f.now, ticket, true, version)
	return true
}

// longestLag floods a host that can apply one part in so many of what the loud tenant asks for. It takes all that it lacks at once.
func (f *floods) longestLag(direction policy.Direction, parts int, answersMeanwhile bool) (longest time.Duration) {
	f.beat(direction) // the first has less to remove
	head := f.state.Ledger().Version()
	f.acknowledge(f.slow, head)
	f.beat(direction)
	f.beat(direction)
	perByte := time.Duration(parts) * 2 * timing.Beat / time.Duration(f.lacks(head))
	for end := f.now.Add(3 * timing.Recovery); f.now.Before(end) && longest < timing.Fence; {
		to := f.state.Ledger().Version()
		for done := f.now.Add(perByte * time.Duration(f.lacks(head))); !f.now.After(done) && longest < timing.Fence; {
			f.beat(direction)
			if answersMeanwhile {
				f.acknowledge(f.slow, head)
			}
			longest = max(longest, f.tracker.Age(f.now, head+1))
		}
		head = to
		f.acknowledge(f.slow, head)
	}
	return longest
}

func TestATenantThatSwampsAHostIsHeldToItsPace(t *testing.T) {
	for name, try := range map[string]struct {
		direction policy.Direction
		parts     int
		answers   bool
	}{
		"edits for all its hosts":   {policy.Egress, 8, true},
		"edits for that host alone": {policy.Ingress, 8, true},
		"a host that is silent":     {policy.Egress, 3, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, direction := newFloods(t), try.direction
			if f.longestLag(direction, try.parts, try.answers) >= timing.Fence {
				t.Fatalf("the host is due a fence, after %d of the loud tenant's changes", f.loud.made)
			}
			if f.quiet.refused+f.far.refused > 0 || 2*try.parts*f.loud.made < f.loud.made+f.loud.refused {
				t.Errorf("loud %+v, quiet %+v, far %+v", *f.loud, *f.quiet, *f.far)
			}
			f.up = append(f.up, f.slow)
			f.run(timing.Beat)
			f.loud.refused = 0
			for range timing.Renew / timing.Beat {
				f.beat(direction)
			}
			if f.loud.refused > 0 {
				t.Errorf("%d changes were refused once the host was quick", f.loud.refused)
			}
		})
	}
}

func TestADeadHostCostsNoTenantARefusal(t *testing.T) {
	f := newFloods(t)
	for range timing.Lease / timing.Beat {
		f.beat(policy.Egress)
	}
	if f.loud.refused+f.quiet.refused+f.far.refused > 0 {
		t.Errorf("loud %+v, quiet %+v, far %+v", *f.loud, *f.quiet, *f.far)
	}
}

func TestAHostThatHearsNothingCostsNoTenantARefusal(t *testing.T) {
	f := newFloods(t)
	head := f.state.Ledger().Version()
	for range 2 * timing.Lease / timing.Beat {
		f.acknowledge(f.slow, head)
		f.beat(policy.Egress)
	}
	if f.loud.refused+f.quiet.refused+f.far.refused > 0 {
		t.Errorf("loud %+v, quiet %+v, far %+v", *f.loud, *f.quiet, *f.far)
	}
}

func TestAHostThatGoesDeafInAFloodHoldsItForUnderASecond(t *testing.T) {
	f := newFloods(t)
	f.beat(policy.Egress)
	head := f.state.Ledger().Version()
	for range timing.Lease / timing.Beat {
		f.acknowledge(f.slow, head)
		f.beat(policy.Egress)
	}
	if held := time.Duration(f.loud.refused) * timing.Beat; held >= timing.Turn || f.quiet.refused+f.far.refused > 0 {
		t.Errorf("loud %+v, quiet %+v, far %+v", *f.loud, *f.quiet, *f.far)
	}
}

func TestTheSchedulerIsToldOfALargeWriteOffOnce(t *testing.T) {
	s := rackedIn(t, Config{}, 2, 40)
	for _, hosts := range [][]id.Host{s.up[:1], s.up[1 : 1+manySessions], nil} {
		fence := new(rollout.Command)
		for _, host := range hosts {
			fence.Fences = append(fence.Fences, rollout.SessionRef{Host: host, Session: s.state.Ledger().Host(host).Latest})
		}
		s.apply(&apply.Command{Rollout: fence})
		s.run(timing.Beat)
		if s.backlog.WritesOff != (len(hosts) == manySessions) {
			t.Errorf("after %d fences, WritesOff is %v", len(hosts), s.backlog.WritesOff)
		}
	}
}

func TestAReplicaLagsFromTheFirstBeatThatItHasNotReached(t *testing.T) {
	f := newFloods(t)
	lagAfter := func(d time.Duration, ahead id.Version) time.Duration {
		f.noteLeader(f.now, &heartbeat{Version: f.tracker.Version() + ahead})
		f.now = f.now.Add(d)
		f.follow()
		return f.lag(f.now)
	}
	lags := []time.Duration{lagAfter(timing.Beat, 0), lagAfter(timing.Beat, 1), lagAfter(timing.Beat, 2)}
	f.apply(f.createTenant("next"))
	lags = append(lags, lagAfter(timing.Beat, 5), lagAfter(timing.Turn, 5))
	if want := []time.Duration{0, timing.Beat, 2 * timing.Beat, 2 * timing.Beat, 0}; !slices.Equal(lags, want) {
		t.Errorf("the lags were %v, and not %v", lags, want)
	}
}
