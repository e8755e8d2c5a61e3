package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	statechange "github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// playRack has a change for all hosts come each millisecond, for a second. All racks answer in the next, but for the first: that takes a time
// for each bundle, one after another, and loses those that lost picks. It returns the longest that a change waited for it in the last half second.
func playRack(t *testing.T, service time.Duration, lost func(bundle int) bool) (longest time.Duration) {
	const racks, hosts = 16, 8
	s := rackedIn(t, Config{}, racks, hosts)
	l := s.lanes[0]
	watched := &l.rounds.links[l.slots.Get(s.up[0])]
	type answer struct {
		at       time.Time
		datagram []byte
	}
	var answers []answer
	began, first, bundles := s.now, s.state.Ledger().Version(), 0
	for free := s.now; s.now.Sub(began) < time.Second; s.now = s.now.Add(timing.Step) {
		for _, a := range answers {
			if a.at.Equal(s.now) {
				s.Receive(Datagram{Data: a.datagram})
			}
		}
		v := s.apply(&apply.Command{Rollout: new(rollout.Command)}).Version
		l.follow(s.now)
		l.rounds.await(&barrier{hosts: s.state.Ledger().Members(id.Fleet)}, v)
		out := new(Outbox)
		l.Turn(s.now, out)
		for _, b := range out.bundles {
			a, slow := answer{s.now.Add(timing.Step), wire.BeginGathered(nil, s.up[0])}, false
			for _, p := range out.parcels[b.first:b.end] {
				ack := p.to.channel.Seal(nil, &wire.Ack{Token: 77, Head: p.To, Stamp: p.Stamp, Leased: true})
				a.datagram, slow = wire.AppendGathered(a.datagram, ack), l.rounds.links[l.slots.Get(wire.HostOf(ack))].rack == watched.rack
			}
			if slow {
				bundles++
				free = s.now.Add(max(free.Sub(s.now), 0) + service)
				a.at = free
			}
			if !slow || !lost(bundles) {
				answers = append(answers, a)
			}
		}
		if s.now.Sub(began) > time.Second/2 {
			longest = max(longest, time.Duration(v-max(watched.head, first))*timing.Step)
		}
	}
	return longest
}

func TestASlowRackIsSentNoMoreThanItAnswers(t *testing.T) {
	const service = 8 * time.Millisecond
	if waited := playRack(t, service, func(int) bool { return false }); waited > 2*service {
		t.Errorf("a change waited %v for a rack that takes %v", waited, service)
	}
}

func TestTheNextRoundRepairsALostBundle(t *testing.T) {
	if waited := playRack(t, timing.Step, func(n int) bool { return n%50 == 0 }); waited >= timing.MinChase {
		t.Errorf("a change waited %v", waited)
	}
}

func TestAHostThatIsFarBehindDoesNotCostItsRackTheSharedEdits(t *testing.T) {
	s := rackedIn(t, Config{MaxUpdate: 200}, 1, 16)
	s.apply(&apply.Command{Actor: s.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 16}}})
	s.run(timing.Retry)
	quotas := &model.Quotas{VMs: 1000, CPUs: 1 << 20, MemoryMiB: 1 << 30, Groups: 1, Rules: 10, RulesPerGroup: 10, GroupsPerVM: 1, MembersPerGroup: 1000}
	change := &statechange.Change{Tenant: s.apply(&apply.Command{Actor: s.operator(), CreateTenant: &apply.CreateTenant{Name: "acme", Quotas: quotas}}).Tenant}
	for _, host := range s.up {
		change.Edits = append(change.Edits, statechange.Edit{CreateVM: &statechange.CreateVM{Host: host}})
	}
	var versions [8]id.Version
	for i := range versions {
		versions[i] = s.apply(&apply.Command{Actor: s.operator(), Change: change}).Version
	}
	for i, host := range s.up {
		s.hearFrom(host, &wire.Ack{Token: 77, Head: versions[min(i, 1)*6], Leased: true})
	}
	l, out := s.lanes[0], new(Outbox)
	slots := slices.Clone(s.state.Ledger().Members(id.Fleet))
	for _, slot := range slots {
		l.rounds.gather(slot)
	}
	l.sendRack(l.rounds.clock(s.now), slots, out)
	pulling := slices.DeleteFunc(slices.Clone(out.parcels), func(p parcel) bool { return !p.Omitted })
	if len(out.parcels) != len(s.up) || len(pulling) != 1 {
		t.Errorf("%d of %d hosts must pull", len(pulling), len(out.parcels))
	}
}
