package driver_test

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// twoVMs has one VM that runs and one that is stopped, with the same drops.
type twoVMs struct {
	driver.Driver
	filter.Meter
	drops packet.Drops
}

func (*twoVMs) List() []vm.Status {
	return []vm.Status{{ID: 1, Phase: vm.Running, Instance: vm.Instance{Tenant: 1, Serial: 1}}, {ID: 2, Phase: vm.Stopped}}
}

func (h *twoVMs) Drops(id.VM) (packet.Drops, error) { return h.drops, nil }

func TestAVMIsAtItsLimitWhileFlowsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(twoVMs)
		d := driver.Metered(h, h, t.TempDir(), slog.New(slog.DiscardHandler))
		for i, step := range []struct {
			counter *uint64
			wait    time.Duration
			want    string
		}{
			{&h.drops.To[packet.NoIngressRule], 0, ""},
			{&h.drops.To[packet.FlowLimit], 0, vm.AtFlowLimit.String()},
			{new(uint64), 50 * time.Second, vm.AtFlowLimit.String()},
			{new(uint64), 50 * time.Second, ""},
			{&h.drops.From[packet.FlowLimit], 0, vm.AtFlowLimit.String()},
		} {
			*step.counter++
			time.Sleep(step.wait)
			if list := d.List(); list[0].Reason != step.want || list[1].Reason != "" {
				t.Errorf("step %d: the list is %+v, want the reason %q for the first alone", i, list, step.want)
			}
		}
		if got, err := d.Call(t.Context(), vm.Call{VM: 1, Counters: true}); err != nil || *got.Counters != h.drops {
			t.Errorf("the counters are %v, %v", got.Counters, err)
		}
		if _, err := d.Call(t.Context(), vm.Call{VM: 2, Counters: true}); !errors.Is(err, vm.ErrNotRunning) {
			t.Errorf("a stopped VM's counters gave %v", err)
		}
	})
}

func TestARestartNeitherEndsNorRenewsTheMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, dir := new(twoVMs), t.TempDir()
		restarted := func(when, want string) driver.Driver {
			d := driver.Metered(h, h, dir, slog.New(slog.DiscardHandler))
			if got := d.List()[0].Reason; got != want {
				t.Errorf("%s, the reason is %q", when, got)
			}
			return d
		}
		h.drops.To[packet.FlowLimit]++
		d := restarted("with refusals that no agent has dated", "")
		h.drops.To[packet.FlowLimit]++
		d.List()
		time.Sleep(50 * time.Second)
		restarted("within the minute", vm.AtFlowLimit.String())
		time.Sleep(50 * time.Second)
		restarted("after it", "")
	})
}

func TestACallReachesNoOtherVMOfTheSameID(t *testing.T) {
	h := new(twoVMs)
	for _, call := range []vm.Call{{Console: true}, {Counters: true}} {
		call.VM, call.Instance = 1, vm.Instance{Tenant: 2, Serial: 1}
		if _, err := driver.Metered(h, h, t.TempDir(), slog.New(slog.DiscardHandler)).Call(t.Context(), call); !errors.Is(err, vm.ErrNotRunning) {
			t.Errorf("%+v gave %v", call, err)
		}
	}
}

type withDisks struct {
	twoVMs
	driver.Disks
}

// An agent that took such a driver for one with no disks would destroy VMs that a restore has forgotten.
func TestMeteringHidesNoDisks(t *testing.T) {
	for want, d := range map[bool]driver.Driver{false: new(twoVMs), true: new(withDisks)} {
		if _, got := driver.Metered(d, nil, t.TempDir(), nil).(driver.Disks); got != want {
			t.Errorf("%T keeps disks: %v", d, got)
		}
	}
}

func (*twoVMs) Refusals(id.VM, flow.Lane) (flow.Refused, error) { return flow.Refused{}, nil }
