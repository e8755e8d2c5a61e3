package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// many are a tenth of a fleet of 40, whose witnesses are hosts 1, 3, 5, 7 and 9.
var many = []id.Host{34, 36, 38, 40}

// keepLit makes hosts silent to the leader, while every witness says that it vouches for them.
func (w *world) keepLit(hosts ...id.Host) {
	for _, h := range hosts {
		w.silent[h] = true
	}
	for _, witness := range w.witnesses() {
		w.dependants[witness] = hosts
	}
}

func TestManyLateHostsGetThirtySecondsOnlyIfAMajorityMayBeVouchingForThem(t *testing.T) {
	for name, c := range map[string]struct {
		vouching, unheard []id.Host
		patient           bool
	}{
		"no witness vouches":        {},
		"two do":                    {vouching: []id.Host{1, 3}},
		"none, and two are unheard": {unheard: []id.Host{1, 3}},
		"three do":                  {vouching: []id.Host{1, 3, 5}, patient: true},
		"two, and one is unheard":   {vouching: []id.Host{1, 3}, unheard: []id.Host{5}, patient: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 40)
			w.place(1, many...)
			for _, h := range slices.Concat(many, c.unheard) {
				w.silent[h] = true
			}
			for _, witness := range c.vouching {
				w.dependants[witness] = many
			}
			v := w.rule(1, policy.RemoveRule)
			if !c.patient {
				w.enforcedAfter(1, v, lease, boundedWait)
				return
			}
			w.run(29 * time.Second)
			if slices.ContainsFunc(many, func(h id.Host) bool { return !w.Live(h) }) {
				t.Fatalf("fenced %v", w.seen.Fenced)
			}
			w.enforcedAfter(1, v, 0, 1100*time.Millisecond)
		})
	}
}

// askFor has hosts ask for a time, though they acknowledge nothing. The deaf hear no answer.
func (w *world) askFor(d time.Duration, deaf bool, hosts ...id.Host) {
	for began := w.now; w.now.Sub(began) < d; w.run(timing.Retry) {
		for _, h := range hosts {
			r := Renewal{Host: h}
			if deaf {
				r.Unanswered = w.now.Sub(began)
			}
			w.silent[h] = true
			w.renew(r)
		}
	}
}

func TestManyLateHostsThatAskGetPatienceOnlyIfTheyHearTheAnswers(t *testing.T) {
	for _, deaf := range []bool{false, true} {
		w := newWorld(t, 40)
		w.place(1, many...)
		v := w.rule(1, policy.RemoveRule)
		w.askFor(boundedWait, deaf, many...)
		if fenced := len(w.seen.Fenced) > 0; fenced != deaf || w.Enforced(1, v) != deaf {
			t.Errorf("deaf is %v: fenced %v, and enforced is %v", deaf, w.seen.Fenced, w.Enforced(1, v))
		}
	}
}

func TestDeadHostsEarnASlowOneNoPatience(t *testing.T) {
	w := newWorld(t, 40)
	w.place(1, 20)
	for _, h := range many {
		w.silent[h] = true
	}
	v := w.rule(1, policy.RemoveRule)
	w.askFor(boundedWait, false, 20)
	w.enforcedAfter(1, v, 0, 0)
}

func TestAWitnessListsTheHostsThatRelyOnIt(t *testing.T) {
	now := time.Unix(1e9, 0)
	w := NewWitness(1, now)
	w.Resume(nil)
	expect := func(want ...id.Host) {
		t.Helper()
		var v wire.Vouches
		if err := wire.Unmarshal(wire.Marshal(wire.Vouches{Dependants: w.Dependants(now, false)}), &v); err != nil || v.Dependants == nil || !slices.Equal(*v.Dependants, want) {
			t.Fatalf("got %v and %v, want %v", v.Dependants, err, want)
		}
	}
	const session = 2
	expect()
	w.Asked(now, 7, askFor(session, now, 0), true)
	w.Asked(now, 5, askFor(session, now, 0), false)
	expect(7)
	now = now.Add(timing.Retry)
	w.Asked(now, 5, askFor(session, now, timing.Retry), false)
	expect(5, 7)
	w.Asked(now, 5, askFor(0, now, timing.Retry), false) // it has found that it is deaf
	expect(7)
	now = now.Add(timing.Fence - timing.Retry)
	expect()

	for h := range id.Host(mostListed + 1) {
		w.Asked(now, h+1, askFor(session, now, 0), true)
	}
	if got := w.Dependants(now, true); got != nil {
		t.Errorf("it lists %d of %d hosts", len(*got), mostListed+1)
	}
}

func TestAWitnessCanListAllThatARegionHasLeftOnceAZoneIsLost(t *testing.T) {
	w, want := NewWitness(1, start), wire.HostList{}
	w.Resume(nil)
	for i := range id.Host(8000) {
		want = append(want, i*2654435761) // ids are random
		w.Asked(start, want[i], askFor(2, start, 0), true)
	}
	slices.Sort(want)
	var got wire.Vouches
	sent := wire.Marshal(wire.Vouches{Dependants: w.Dependants(start, false)})
	if err := wire.Unmarshal(sent, &got); err != nil || len(sent) > wire.MaxDatagram/2 || got.Dependants == nil || !slices.Equal(*got.Dependants, want) {
		t.Errorf("%d bytes do not list them: %v", len(sent), err)
	}
}
