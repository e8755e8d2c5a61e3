package lease

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// The witnesses are hosts 1, 3, 5, 7 and 9. In each story host 12 falls silent, and a revocation waits for it.
func silentHost(t *testing.T) (*world, id.Version) {
	w := newWorld(t, 12)
	w.place(1, 12)
	w.silent[12] = true
	return w, w.rule(1, policy.RemoveRule)
}

// vouch has witnesses vouch for host 12 now.
func (w *world) vouch(witnesses ...id.Host) {
	for _, h := range witnesses {
		w.vouched[h] = vouch{w.Host(12).Latest, w.now}
	}
}

func (w *world) witnessReport(h *rollout.Host) *wire.Vouches {
	v := &wire.Vouches{Addr: h.Live().Witness, Others: timing.Horizon, At: w.now.UnixNano(), Dependants: new(wire.HostList(w.dependants[h.ID]))}
	if last, ok := w.vouched[h.ID]; ok {
		v.Recent = []wire.Vouched{{Session: last.session, Ago: w.now.Sub(last.at)}}
	}
	return v
}

func (w *world) seat(hosts ...id.Host) {
	change := &rollout.PanelChange{Replaces: w.Panel().ID}
	for _, h := range hosts {
		change.Seats = append(change.Seats, rollout.Seat{Host: h, Addr: w.Host(h).Live().Witness})
	}
	w.apply(&rollout.Command{Panel: change})
}

func TestAWaitCountsFromTheLastVouchOfAMajority(t *testing.T) {
	for name, c := range map[string]struct {
		story   func(*world)
		vouched bool
	}{
		"a minority":                     {func(w *world) { w.vouch(1, 3) }, false},
		"a majority":                     {func(w *world) { w.vouch(1, 3, 5) }, true},
		"two, and one that is silent":    {func(w *world) { w.vouch(1, 3); w.silent[5] = true }, true},
		"two, and one declared off":      {func(w *world) { w.vouch(1, 3); w.do(func() { w.DeclareOff(5) }) }, true},
		"a panel that is being replaced": {func(w *world) { w.vouch(1, 3, 5); w.seat(2, 4, 6, 8, 10) }, true},
		"a panel that has been retired": {func(w *world) {
			w.vouch(1, 3, 5)
			w.seat(2, 4, 6, 8, 10)
			w.tracker.Hear(w.now, w.Host(12).Slot(), &wire.Ack{Token: 12, Head: w.Version()})
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := silentHost(t)
			const before = 3 * time.Second
			w.run(before)
			c.story(w)
			v, wait := w.rule(1, policy.RemoveRule), lease
			if !c.vouched {
				wait -= before
			}
			w.enforcedAfter(1, v, wait, wait+3*step)
		})
	}
}

// A host that renews and never acknowledges has grants that it cannot use.
func TestABarrierIsClearBeforeTheLeaseIsLostUnlessWitnessesVouched(t *testing.T) {
	for _, vouched := range []bool{false, true} {
		w, v := silentHost(t)
		w.run(3 * time.Second)
		w.renew(Renewal{Host: 12})
		wait := lease - 3*time.Second
		if vouched {
			w.vouch(1, 3, 5)
			wait = lease
		}
		w.enforcedAfter(1, v, wait, wait+4*step)
		if !vouched && len(w.Host(12).Sessions) == 0 {
			t.Error("the lease was lost within a lease of its last grant")
		}
	}
}

func TestAHoldEndsALeaseAfterTheLastHostHasJoined(t *testing.T) {
	w := newWorld(t, 2)
	w.do(func() { w.Restore(2, 0) })
	w.lead()
	w.join(1, 1)
	w.run(time.Minute)
	w.join(2, 2)
	w.run(timing.Lease)
	if !w.Held() {
		t.Fatal("the hold ended while a lease from before the restore could run")
	}
	w.run(timing.Lease / 10)
	if w.Held() {
		t.Error("the hold did not end")
	}
}

func TestAGrantWaitsForALoadThatOutlastsItsSession(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 1, 12)
	w.loading[12], w.sheds = []id.Tenant{1}, true
	grant := w.rule(1, policy.AddRule)
	w.run(time.Second)
	w.join(12, 12)
	w.stillPending(1, grant, 3*time.Second)
	delete(w.loading, 12)
	w.enforcedAfter(1, grant, 0, atOnce)
}

func TestADeadHostThatIsGivenAVMHoldsUpNoEarlierChange(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 10)
	w.silent[10] = true
	v := w.rule(1, policy.RemoveRule)
	w.run(4 * time.Second)
	w.silent[12] = true
	w.place(1, 12)
	later := w.rule(1, policy.RemoveRule)
	w.enforcedAfter(1, v, 0, boundedWait-4*time.Second)
	w.enforcedAfter(1, later, 3*time.Second, boundedWait-time.Second)
}

func TestAHostThatComesAndGoesDoesNotProlongAMassWait(t *testing.T) {
	w := newWorld(t, 40)
	w.place(1, 38, 40)
	w.keepLit(36, 38, 40)
	v := w.rule(1, policy.RemoveRule)
	for range 5 {
		w.stillPending(1, v, 5*time.Second)
		w.silent[36] = false
		w.run(2 * step)
		w.silent[36] = true
	}
	w.enforcedAfter(1, v, 0, 6*time.Second)
}
