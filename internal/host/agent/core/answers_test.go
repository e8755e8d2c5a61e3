package core

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
)

// withOneVM calls play on a core that has a session, a tenant and a VM of it.
func withOneVM(t *testing.T, play func(*testing.T, time.Time, *Core)) {
	const tenant = 1
	now := time.Unix(1000, 0)
	f := userspace.NewCore(userspace.Config{Host: 1, Token: 1, Now: func() time.Time { return now }})
	c, err := New(now, Config{Host: 1, Filter: f, Env: new(assignee), Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	c.useKeys(wire.EpochKeys{Epoch: 1, Keys: wire.Keys{Link: wire.Key{1}}})
	profile := &wire.Profile{Session: 1, Tenants: []id.Tenant{tenant}}
	answer := &wire.Pulled{Epoch: 1, Reset: true, Update: wire.Update{To: 1, Profile: profile, VMsAt: 1}}
	loaded := Catchup{Edit: policy.Edit{Tenant: tenant}, To: 1, Table: policy.NewTable()}
	if err := c.pulled(now, new(Pull), &Pulled{Pulled: answer, Amendment: whole(vm.Spec{ID: 1, Tenant: tenant, Placed: 1, UserData: "text"}), Catchups: []Catchup{loaded}}); err != nil {
		t.Fatal(err)
	}
	play(t, now, c)
}

func TestAnAnswerThatLeavesTheVMsOutRemovesNone(t *testing.T) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		answer := &wire.Pulled{Epoch: 1, Update: wire.Update{From: 1, To: 2, Profile: c.profile, VMsAt: 2}}
		err := c.pulled(now, new(Pull), &Pulled{Pulled: answer})
		if err != nil || len(c.vms.Specs) != 1 || !c.lacksVMs() {
			t.Errorf("it has %v, as of version %d: %v", c.vms.Specs, c.vms.at, err)
		}
	})
}

func TestAnAnswerThatLeavesOutTextWhichTheHostLacksIsNotUsed(t *testing.T) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		m := whole(c.vms.Specs[0], vm.Spec{ID: 2, Placed: 1})
		m.LeaveOutText(1)
		answer := &wire.Pulled{Epoch: 1, Update: wire.Update{From: 1, To: 2, Profile: c.profile, VMsAt: 2}}
		err := c.pulled(now, new(Pull), &Pulled{Pulled: answer, Amendment: m})
		if !errors.Is(err, errTextGone) || len(c.vms.Specs) != 1 || !c.lacksVMs() {
			t.Errorf("it has %v, as of version %d: %v", c.vms.Specs, c.vms.at, err)
		}
	})
}

func TestOnlyAnAmendmentThatContinuesTheAssignmentIsUsed(t *testing.T) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		push := func(after, at id.Version, boot uint32) {
			m := vm.Amendment{VMs: []id.VM{1}, Assignment: c.vms.Only(1)}
			m.Specs[0].Boot = boot
			m.LeaveOutText(after)
			c.Datagram(now, c.replica, c.link.Seal(nil, &wire.Update{Token: 1, From: 1, To: 9, VMsAt: at, Amendment: wire.Marshal(&m)}))
		}
		expect := func(when string, boot uint32, pulls bool) {
			t.Helper()
			if spec := c.Env.(*assignee).Specs[0]; spec.Boot != boot || spec.UserData != "text" || c.lacksVMs() != pulls {
				t.Errorf("after %s the host has %+v, and pulls: %v", when, spec, c.lacksVMs())
			}
		}
		push(1, 3, 3)
		expect("the next", 3, false)
		push(1, 2, 2)
		expect("a late one", 3, false)
		push(4, 5, 5)
		expect("a gap", 3, true)
		push(2, 6, 6)
		expect("one that spans the gap", 6, false)
	})
}

// failing is a filter of which one call fails, though it has its effect.
type failing struct {
	filter.Filter
	calls, at int
}

func (f *failing) then(err error) error {
	f.calls++
	if f.calls == f.at {
		return errors.New("no memory")
	}
	return err
}

func (f *failing) Apply(u *policy.Update) error { return f.then(f.Filter.Apply(u)) }
func (f *failing) Remember(memo []byte) error   { return f.then(f.Filter.Remember(memo)) }

// The restored list of VMs is older than the host's, so nothing but a reset would bring it.
func TestANewEpochsResetBringsItsVMsOrIsAskedForAgain(t *testing.T) {
	for at, failed := 1, true; failed; at++ {
		withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
			c.Filter, c.vms.at = &failing{Filter: c.Filter, at: at}, 9
			profile, keys := *c.profile, c.memo.Keys
			keys.Link[0]++
			c.useKeys(wire.EpochKeys{Epoch: 2, Keys: keys})
			answer := &wire.Pulled{Epoch: 2, Reset: true, Update: wire.Update{To: 100, Profile: &profile, VMsAt: 1}}
			failed = c.pulled(now, &Pull{Pull: wire.Pull{Directory: true}}, &Pulled{Pulled: answer, Amendment: whole()}) != nil
			if failed && c.epoch != 0 || !failed && (at == 1 || c.vms.at != 1) {
				t.Errorf("call %d failed: %v; it is in epoch %d, with the VMs of version %d", at, failed, c.epoch, c.vms.at)
			}
		})
	}
}

func TestAPullBeginsAgainIfItsReplicaHasMadeAnotherAnswer(t *testing.T) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		p := new(Pull)
		c.beginPull(now, p)
		first := p.id
		for answer := range uint64(2) {
			parts := &wire.Parts{ID: first, Turn: p.number, Answer: answer, Size: 2 * wire.PartSize, Bytes: make([]byte, wire.PartSize)}
			c.Datagram(now, p.From, c.pulls.channel.Seal(nil, parts))
		}
		if p.id == first || p.answer != nil {
			t.Error("it waits for parts of an answer that no replica has")
		}
	})
}
