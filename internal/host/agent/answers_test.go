package agent

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// withOneVM calls play on the core of a running agent.
func withOneVM(t *testing.T, play func(*testing.T, time.Time, *Core)) {
	synctest.Test(t, func(t *testing.T) {
		f := userspace.NewCore(userspace.Config{Host: 1, Token: 1, Now: boottime.Now})
		d := serve(t, f, &fateDriver{fates: fates{}}, 1).agent
		d.do(func(now time.Time) { play(t, now, d.core) })
	})
}

func TestAnAnswerThatLeavesTheVMsOutRemovesNone(t *testing.T) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		profile := *c.profile
		profile.VMsAt = 2
		answer := &wire.Pulled{Epoch: 1, NoVMs: true, Update: wire.Update{From: 1, To: 2, Profile: &profile}}
		err := c.pulled(now, new(Pull), &Pulled{Pulled: answer})
		if specs := c.reports.assignment.Specs; err != nil || len(specs) != 1 || !c.lacksVMs() {
			t.Errorf("it has %v, as of version %d: %v", specs, c.reports.vmsAt, err)
		}
	})
}

func TestAnAnswerThatLeavesOutTextWhichTheHostLacksIsNotUsed(t *testing.T) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		profile, had := *c.profile, c.reports.assignment.Specs[0]
		profile.VMsAt = 2
		answer := &wire.Pulled{Epoch: 1, Update: wire.Update{From: 1, To: 2, Profile: &profile}}
		answer.VMs, answer.TextKept = []vm.Spec{had, {ID: had.ID + 1}}, []id.VM{had.ID + 1}
		err := c.pulled(now, new(Pull), &Pulled{Pulled: answer})
		if specs := c.reports.assignment.Specs; !errors.Is(err, errTextGone) || len(specs) != 1 || !c.lacksVMs() {
			t.Errorf("it has %v, as of version %d: %v", specs, c.reports.vmsAt, err)
		}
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
			c.Filter, c.reports.vmsAt = &failing{Filter: c.Filter, at: at}, 9
			profile, keys := *c.profile, c.memo.Keys
			keys.Link[0]++
			c.useKeys(wire.EpochKeys{Epoch: 2, Keys: keys})
			answer := &wire.Pulled{Epoch: 2, Reset: true, Update: wire.Update{To: 100, Profile: &profile}}
			failed = c.pulled(now, &Pull{Pull: wire.Pull{Directory: true}}, &Pulled{Pulled: answer}) != nil
			if failed && c.epoch != 0 || !failed && (at == 1 || c.reports.vmsAt != profile.VMsAt) {
				t.Errorf("call %d failed: %v; it is in epoch %d, with the VMs of version %d", at, failed, c.epoch, c.reports.vmsAt)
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
