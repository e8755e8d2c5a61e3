package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

type settlesAt struct {
	Tally
	at time.Time
}

func (s settlesAt) Settled() bool { return !time.Now().Before(s.at) }

func TestOnlyADrainedHostsStopWaitsForItsBytesToBeBooked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			drained       bool
			booked, stops time.Duration
		}{{false, time.Hour, 0}, {true, 2 * time.Second, 2 * time.Second}, {true, time.Hour, settleTime}} {
			began := time.Now()
			d := &daemon{Config: Config{Tally: settlesAt{at: began.Add(c.booked)}}}
			d.drained.Store(c.drained)
			asked, ask := context.WithCancel(t.Context())
			ctx, stop := d.untilSettled(asked)
			ask()
			<-ctx.Done()
			stop()
			if took := time.Since(began); took != c.stops {
				t.Errorf("%+v: it stops after %v", c, took)
			}
		}
	})
}

type runsOneGuest struct{ driver.Driver }

func (runsOneGuest) List() []vm.Status {
	return []vm.Status{{ID: 1, Phase: vm.Running, Instance: vm.Instance{Tenant: 2, Serial: 3}, Size: vm.Size{CPUs: 4}}}
}

func TestAnAgentWithNoAssignmentWatchesItsGuests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runs []vm.Run
		r := newReconciler(runsOneGuest{}, nil, nil)
		r.observe = func(want *vm.Assignment, listed []vm.Status) { runs = reconcile.Runs(want, listed, true) }
		ctx, cancel := context.WithTimeout(t.Context(), 3*vmPoll/2)
		defer cancel()
		r.run(ctx)
		if len(runs) != 2 || runs[0] != (vm.Run{Tenant: 2, VM: 1, Size: vm.Size{CPUs: 4}}) || runs[1].VM != vm.Unlisted {
			t.Errorf("it has seen %+v", runs)
		}
	})
}
