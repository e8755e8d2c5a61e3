package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// SpreadReport follows a sample of the changes to the hosts that took them in before they were confirmed. It leaves creates out.
type SpreadReport struct {
	// Wide changes reached at least a hundred hosts, or half the fleet.
	Wide   Spread `json:"wide"`
	Narrow Spread `json:"narrow"`
	// Last counts the wide changes by why their last host was last.
	Last map[lateness]int `json:"last"`
	// WorstMachine is the address of the workers that most often held that host, and WorstMachineLast how often.
	WorstMachine     string `json:"worst_machine"`
	WorstMachineLast int    `json:"worst_machine_last"`
}

// Spread has the times of some changes, from when each was due.
type Spread struct {
	Hosts Round `json:"hosts"`
	// Floor is the second round, of those changes that both revoke and grant.
	Floor Round `json:"floor"`
	// Answer runs from the last host's part in a change until its client had the confirmation.
	Answer    Times `json:"answer"`
	Confirmed Times `json:"confirmed"`
}

// Round has when the first host had taken a change in, when half and nine tenths of them had, and when the last had.
type Round struct {
	First      Times `json:"first"`
	Half       Times `json:"half"`
	NineTenths Times `json:"nine_tenths"`
	Last       Times `json:"last"`
}

// A lateness is the first of these that holds for a change's last host.
type lateness string

const (
	stalledWorker lateness = "its worker stalled"
	moreWork      lateness = "it also loaded a tenant"
	lateRack      lateness = "its whole rack was in the last tenth"
	lateInRack    lateness = "it came after its rack"
)

// A trail is one change with its arrivals before its confirmation, in order.
type trail struct {
	*outcome
	hosts, floors []fleet.Arrival
}

// reportSpread fetches the hosts' arrivals, and sums them up for each phase.
func (r *run) reportSpread(ctx context.Context, outcomes []outcome, report *Report) error {
	trails := map[record.Version]*trail{}
	for i := range outcomes {
		if o := &outcomes[i]; o.state == record.Enforced && o.kind != workload.VMCreate && fleet.Traced(o.version) {
			trails[o.version] = &trail{outcome: o}
		}
	}
	var mu sync.Mutex
	stalls := make([][]record.Span, len(r.workers))
	err := forEach(ctx, len(r.workers), 32, func(ctx context.Context, w int) error {
		var clock conversion
		if r.clocks != nil {
			clock = r.clocks[w].since(r.start)
		}
		watched, err := fleet.Call[fleet.Watched](ctx, r.workers[w], "Stalls", fleet.None{})
		for _, s := range watched.Stalls {
			stalls[w] = append(stalls[w], record.Span{From: clock.local(s.From), To: clock.local(s.To)})
		}
		for more := true; more && err == nil; {
			var arrivals []fleet.Arrival
			arrivals, err = fleet.Call[[]fleet.Arrival](ctx, r.workers[w], "Arrivals", fleet.None{})
			more = len(arrivals) > 0
			mu.Lock()
			for _, a := range arrivals {
				if t := trails[a.Version]; t != nil {
					a.At = clock.local(a.At)
					t.add(a)
				}
			}
			mu.Unlock()
		}
		return err
	})
	phases := make([][]*trail, len(report.Phases))
	for _, t := range trails {
		if len(t.hosts) > 0 {
			t.sort()
			phases[t.phase] = append(phases[t.phase], t)
		}
	}
	for i, trails := range phases {
		report.Phases[i].Spread = r.spreadOf(trails, stalls)
	}
	return err
}

func (t *trail) add(a fleet.Arrival) {
	switch {
	case a.At > t.answered:
	case !a.Floor:
		t.hosts = append(t.hosts, a)
	case t.kind == workload.RuleReplace || t.kind == workload.MemberMove:
		t.floors = append(t.floors, a)
	}
}

func (t *trail) sort() {
	for _, round := range [][]fleet.Arrival{t.hosts, t.floors} {
		slices.SortFunc(round, func(a, b fleet.Arrival) int { return cmp.Compare(a.At, b.At) })
	}
}

// rank is the arrival by which so many tenths of a round had come.
func rank(round []fleet.Arrival, tenths int) fleet.Arrival {
	return round[max(1, (len(round)*tenths+9)/10)-1]
}

func (r *run) spreadOf(trails []*trail, stalls [][]record.Span) SpreadReport {
	var wide, narrow []*trail
	report, machines := SpreadReport{Last: map[lateness]int{}}, map[string]int{}
	for _, t := range trails {
		if len(t.hosts) < min(100, r.spec.Fleet.Hosts/2) {
			narrow = append(narrow, t)
			continue
		}
		w := r.workerOf(workload.HostIx(rank(t.hosts, 10).Host - 1))
		wide = append(wide, t)
		report.Last[whyLast(t.hosts, stalls[w], r.spec.Rack)]++
		machine := r.workers[w].Address
		if machines[machine]++; machines[machine] > report.WorstMachineLast {
			report.WorstMachine, report.WorstMachineLast = machine, machines[machine]
		}
	}
	report.Wide, report.Narrow = spreadOf(wide), spreadOf(narrow)
	return report
}

// whyLast takes a round, and the stalls of its last host's worker. A stall counts if it fills half of the round's tail.
func whyLast(round []fleet.Arrival, stalls []record.Span, rackOf func(workload.HostIx) int) lateness {
	tail, last := rank(round, 9).At, rank(round, 10)
	var stalled time.Duration
	for _, s := range stalls {
		stalled += max(0, min(s.To, last.At).Sub(max(s.From, tail)))
	}
	rack := rackOf(workload.HostIx(last.Host - 1))
	first := round[slices.IndexFunc(round, func(a fleet.Arrival) bool { return rackOf(workload.HostIx(a.Host-1)) == rack })]
	switch {
	case 2*stalled > last.At.Sub(tail):
		return stalledWorker
	case last.Loaded:
		return moreWork
	case first.At >= tail:
		return lateRack
	}
	return lateInRack
}

func spreadOf(trails []*trail) Spread {
	var answers, confirmations []time.Duration
	for _, t := range trails {
		last := rank(t.hosts, 10).At
		if len(t.floors) > 0 {
			last = max(last, rank(t.floors, 10).At)
		}
		answers, confirmations = append(answers, t.answered.Sub(last)), append(confirmations, t.took())
	}
	return Spread{
		Hosts:  roundOf(trails, func(t *trail) []fleet.Arrival { return t.hosts }),
		Floor:  roundOf(trails, func(t *trail) []fleet.Arrival { return t.floors }),
		Answer: timesOf(answers), Confirmed: timesOf(confirmations),
	}
}

func roundOf(trails []*trail, arrivals func(*trail) []fleet.Arrival) Round {
	at := func(tenths int) Times {
		var times []time.Duration
		for _, t := range trails {
			if round := arrivals(t); len(round) > 0 {
				times = append(times, rank(round, tenths).At.Sub(t.due))
			}
		}
		return timesOf(times)
	}
	return Round{at(0), at(5), at(9), at(10)}
}

// WriteTimeSpent writes where each phase's time went.
func (r *Report) WriteTimeSpent(w io.Writer) {
	for i, p := range r.Phases {
		fmt.Fprintf(w, "phase %d, in ms from when a change was due, as p50/p99:\n", i)
		p.Spread.Wide.write(w, "wide")
		p.Spread.Narrow.write(w, "narrow")
		fmt.Fprint(w, "  a wide change's last host:")
		for _, why := range slices.Sorted(maps.Keys(p.Spread.Last)) {
			fmt.Fprintf(w, " %s (%d);", why, p.Spread.Last[why])
		}
		fmt.Fprintf(w, " most often at %s (%d)\n  ", p.Spread.WorstMachine, p.Spread.WorstMachineLast)
		p.StagesMs.write(w)
		p.Machines.write(w)
	}
	r.writeQueues(w)
}

func (s Spread) write(w io.Writer, name string) {
	both := func(t Times) string { return fmt.Sprintf("%.0f/%.0f", t.P50, t.P99) }
	round := func(r Round) string {
		return fmt.Sprintf("first %s, half %s, 90%% %s, last %s", both(r.First), both(r.Half), both(r.NineTenths), both(r.Last))
	}
	fmt.Fprintf(w, "  %d %s changes at hosts: %s; %d floors: %s; the answer then takes %s; confirmed %s\n",
		s.Confirmed.Count, name, round(s.Hosts), s.Floor.Last.Count, round(s.Floor), both(s.Answer), both(s.Confirmed))
}
