package bench

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// evenRound has a hundred hosts, which take a change in a millisecond apart.
func evenRound() (round []fleet.Arrival) {
	for h := range record.Host(100) {
		round = append(round, fleet.Arrival{Host: h + 1, At: record.Time(0).Add(time.Duration(h+1) * time.Millisecond)})
	}
	return round
}

func TestASpreadCountsOnlyHostsThatCameBeforeTheConfirmation(t *testing.T) {
	change := &trail{outcome: &outcome{state: record.Enforced, kind: workload.RuleRemove, answered: record.Time(110 * time.Millisecond)}}
	change.add(fleet.Arrival{Host: 101, At: record.Time(time.Second)})
	for _, a := range evenRound() {
		change.add(a)
		a.Floor = true // a plain revocation waits for no floor
		change.add(a)
	}
	s := spreadOf([]*trail{change})
	got := [...]Figure{s.Hosts.First.P50, s.Hosts.Half.P50, s.Hosts.NineTenths.P50, s.Hosts.Last.P50, s.Answer.P50, s.Confirmed.P50}
	if want := [...]Figure{1, 50, 90, 100, 10, 110}; got != want || s.Floor.Last.Count != 0 {
		t.Errorf("got %v and %d floors, want %v and none", got, s.Floor.Last.Count, want)
	}
}

func TestWhyAHostWasLast(t *testing.T) {
	together, strewn := func(h workload.HostIx) int { return int(h) / 5 }, func(h workload.HostIx) int { return int(h) % 5 }
	stall := func(from, to int) []record.Span {
		return []record.Span{{From: record.Time(time.Duration(from) * time.Millisecond), To: record.Time(time.Duration(to) * time.Millisecond)}}
	}
	loading := evenRound()
	loading[99].Loaded = true
	for _, c := range []struct{ got, want lateness }{
		{whyLast(evenRound(), stall(80, 97), together), stalledWorker},
		{whyLast(loading, nil, together), moreWork},
		{whyLast(evenRound(), stall(10, 92), together), lateRack},
		{whyLast(evenRound(), nil, strewn), lateInRack},
	} {
		if c.got != c.want {
			t.Errorf("got %q, want %q", c.got, c.want)
		}
	}
}
