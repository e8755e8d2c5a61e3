package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/controller/usage"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestAChangeIsNotAgedWhileTheLogIsReplayed(t *testing.T) {
	now := time.Unix(1e9, 0)
	clock, then := func() time.Time { return now }, model.TimeOf(now.Add(-time.Hour))
	c := &controller{Config: Config{Now: clock, Wall: clock, Node: new(home.Controller)}, replica: replica.New(now, replica.Config{})}
	c.leadership.Store(new(leadership))
	run := func(command apply.Command) replica.Applied {
		command.At = then
		results, err := c.replica.Apply(now, [][]byte{command.Encode()})
		if err != nil || results[0].Err != nil {
			t.Fatal(results, err)
		}
		return results[0]
	}
	operator := run(apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	run(apply.Command{Actor: operator, AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}})
	if age := c.overview().Rollouts[0].Age; age != 0 {
		t.Errorf("during the replay its age is %v", age)
	}
	c.submissions.current.Store(true)
	if age := c.overview().Rollouts[0].Age; age != time.Hour {
		t.Errorf("after the replay its age is %v", age)
	}
}

// If a reader held a lock for which the applier waits, this would hang.
func TestCommandsApplyWhileReadersAreStuck(t *testing.T) {
	c := &controller{Config: Config{Now: time.Now}, replica: replica.New(time.Now(), replica.Config{})}
	c.enforcing, c.watching = newWaiters(c.replica.State), newWaiters(c.replica.State)
	kept, err := history.Open(t.TempDir(), history.Retention{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer kept.Close()
	c.history.Store, c.usage = kept, new(usage.Keeper)
	go c.watching.run(t.Context())
	do := func(command apply.Command) {
		machine{c}.Apply([][]byte{command.Encode()})
		machine{c}.Release(uint64(id.Forever))
	}

	waiting, stuck := make(chan struct{}), make(chan struct{})
	go c.Await(t.Context(), id.Fleet, func(s *store.View) bool { //nolint:errcheck // it ends with the test
		if s.Ledger().Epoch() == 0 {
			close(waiting)
			return false
		}
		close(stuck)
		<-t.Context().Done()
		return true
	})
	<-waiting
	do(apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: model.HashToken("secret"), Revision: revision.Current}})
	<-stuck
	c.Peek(func(before *store.View) {
		operator := before.Authenticate(model.HashToken("secret"), 0).ID
		do(apply.Command{Actor: operator, CreateTenant: &apply.CreateTenant{Name: "acme"}})
		c.Peek(func(after *store.View) {
			if was, is := before.Counts().Tenants, after.Counts().Tenants; was != 0 || is != 1 {
				t.Errorf("the older reader sees %d tenants, and the newer %d", was, is)
			}
		})
	})
}

func TestAControllerThatWasOutOfTouchCallsNoHostQuiet(t *testing.T) {
	now := time.Unix(1e9, 0)
	clock := func() time.Time { return now }
	c := &controller{Config: Config{Now: clock, Wall: clock, Node: new(home.Controller)}, replica: replica.New(now, replica.Config{})}
	c.leadership.Store(&leadership{leader: 2, term: 1})
	run := func(command apply.Command) replica.Applied {
		results, err := c.replica.Apply(now, [][]byte{command.Encode()})
		if err != nil || results[0].Err != nil {
			t.Fatal(results, err)
		}
		return results[0]
	}
	operator := run(apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	host := run(apply.Command{Actor: operator, EnrolHost: &apply.EnrolHost{Name: "h", Capacity: model.Size{CPUs: 1, MemoryMiB: 512}}}).Host
	run(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: host, Token: 1, Lease: timing.Lease}}})
	// A follower on its own side of the cut is heard throughout, and the leader only once it has healed.
	after := func(d time.Duration, hearsLeader bool) rollout.HostState {
		for range d / timing.Share {
			now = now.Add(timing.Share)
			c.contact.hear(now)
			if hearsLeader {
				c.contact.follow(now, 1)
			}
		}
		return c.overview().Hosts[0].State
	}
	got := []rollout.HostState{after(timing.Lease, false), after(timing.Renew, true), after(timing.Late, true)}
	if want := []rollout.HostState{rollout.HostUnknown, rollout.HostUnknown, rollout.HostQuiet}; !slices.Equal(got, want) {
		t.Errorf("a host that it has not heard is %v, want %v", got, want)
	}
}
