package clock

import (
	"net/netip"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// The token lives for a day. Every machine was off for two, and the controller's clock says that one hour has passed.
func TestWitnessesOutvoteAClockThatIsSetBackInAPowerCut(t *testing.T) {
	w := newWorld(t, 0, 1, 3)
	w.addToken(1, day)
	w.powerOff(2*day, w.machines()...)
	setClocks(time.Hour-2*day, w.voters...)
	w.each = func() {
		if w.works(1) {
			t.Fatal("the token works again")
		}
	}
	for _, h := range w.hosts {
		h.down = true
	}
	w.run(2 * time.Minute)
	for _, h := range w.hosts {
		h.down = false
	}
	if w.run(time.Second); w.TokenWithHash(secret(1)) != nil {
		t.Error("the token is not deleted")
	}
}

func TestABlockEndsOnTimeThoughEveryMachineRebooted(t *testing.T) {
	for _, hosts := range []int{0, 3} {
		w := newWorld(t, 0, 1, hosts)
		setClocks(-700*day, w.hosts...) // It matters only how far each clock moves.
		w.run(time.Second)
		w.change(addBlock(1, model.Term{Life: day}), addBlock(2, model.Term{Life: 2*day + time.Minute}))
		w.powerOff(2*day, w.machines()...)
		if w.run(time.Second); w.block(1) != nil {
			t.Error("the block that has ended is not lifted")
		}
		w.endsAfter(59*time.Second, func() bool { return w.block(2) != nil })
	}
}

func TestOneHostThatHasRunOnOutweighsEveryWallClock(t *testing.T) {
	w := newWorld(t, 0, 3, 7)
	w.change(addBlock(1, model.Term{Life: time.Hour + time.Minute}))
	w.powerOff(time.Hour, w.machines()[:9]...)
	setClocks(day, w.machines()...)
	w.hosts[6].down = true
	w.run(2 * time.Second)
	w.hosts[6].down = false
	w.endsAfter(58*time.Second, func() bool { return w.block(1) != nil })
}

func TestALoneClockThatWentBackStopsTheClusterUntilItIsMended(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	w.addToken(1, time.Hour+3*time.Minute)
	w.powerOff(time.Hour, w.voters...)
	setClocks(-time.Hour-time.Minute, w.voters...)
	if w.run(2 * time.Minute); w.works(1) || w.TokenWithHash(secret(1)) == nil {
		t.Fatal("the token works, or is gone")
	}
	if err := w.change(addRule(1, model.Term{}), addBlock(1, model.Term{})).Err; err != nil {
		t.Errorf("what has no end is refused: %v", err)
	}
	setClocks(0, w.voters...)
	w.endsAfter(time.Minute, func() bool { return w.works(1) })
}

func TestTheOperatorStartsOnlyAClockThatHasStopped(t *testing.T) {
	w := newWorld(t, 0, 2, 0)
	w.addToken(1, time.Minute)
	if w.log(apply.Command{StartClock: model.DateOf(w.now.Add(day))}).Err == nil {
		t.Error("a running clock is set")
	}
	w.powerOff(time.Second, w.voters...)
	setClocks(-day, w.voters[0])
	w.run(5 * time.Second)
	w.must(apply.Command{StartClock: model.DateOf(w.now.Add(-time.Hour))})
	if got := w.leader.present(); got.Date().Time().Sub(w.now.Add(-time.Hour)).Abs() > time.Second {
		t.Errorf("the date is %v", got.Date())
	}
	w.endsAfter(time.Minute, func() bool { return w.works(1) })
}

func TestAWitnessThatHasLongBeenSilentHasNoVote(t *testing.T) {
	w := newWorld(t, 0, 1, 1)
	w.hosts[0].down = true
	w.run(forgetAfter + time.Second)
	w.powerOff(time.Hour, w.voters...)
	if w.run(4 * time.Second); w.leader.present().Guessed {
		t.Error("the clock is stopped")
	}
}

func TestNoClockChangesARest(t *testing.T) {
	for name, upset := range map[string]func(w *world, release func()){
		"a leap":      func(w *world, release func()) { release(); setClocks(day, w.voters...) },
		"a step back": func(w *world, release func()) { release(); setClocks(-day, w.voters...) },
		"a power cut": func(w *world, release func()) { release(); w.powerOff(10*time.Minute, w.voters...) },
		"a release that a slow guess has dated": func(w *world, release func()) {
			w.powerOff(day, w.voters...)
			setClocks(-day, w.leader)
			w.run(5 * time.Second)
			release()
			setClocks(0, w.leader)
		},
		"a take that a fast guess has dated": func(w *world, release func()) {
			release()
			w.powerOff(time.Second, w.voters...)
			setClocks(day, w.leader)
			if w.run(5 * time.Second); w.take() {
				w.t.Error("it is taken while the clock is stopped")
			}
			setClocks(0, w.leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, pool := newWorld(t, 0, 2, 0), policy.PrefixFrom(netip.MustParsePrefix("203.0.113.7/32"))
			w.must(apply.Command{AddPool: &apply.AddPool{Prefix: pool, Floating: true}})
			for range 2 {
				v := w.Ledger().Version()
				w.must(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: id.Fleet, Cleared: v, Opened: v}}}})
			}
			if !w.take() {
				t.Fatal("the first tenant gets no address")
			}
			var end time.Time
			upset(w, func() {
				w.change(change.Edit{Release: &pool.Addr})
				w.tenant, end = w.must(apply.Command{CreateTenant: &apply.CreateTenant{Name: "other"}}).Tenant, w.now.Add(model.DefaultFloatingRest)
			})
			w.run(time.Second)
			w.now = end.Add(-2 * time.Second)
			w.endsAfter(2*time.Second, func() bool { return !w.take() })
		})
	}
}

func (w *world) take() bool { return w.change(change.Edit{Take: &change.Take{}}).Err == nil }
