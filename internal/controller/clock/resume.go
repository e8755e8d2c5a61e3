package clock

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// enoughSurvivors outvote one host whose steady clock is wrong.
const enoughSurvivors = 3

// resume is for a leader that has rebooted. It takes the time from another controller or else from hosts, if any has run on.
// Only then does it ask how far the wall clocks have moved.
func (p *plan) resume() *state.SetClock {
	var controllers, hosts []state.Time
	silent := len(p.Members) + p.hostsThatMayAsk()
	for m := range p.heard {
		r, heard := p.recent(m)
		if !heard {
			continue
		}
		silent--
		if then, marked := p.clock.Read(r.steady); marked {
			controllers = append(controllers, then.Add(p.now.Sub(r.answered)))
		} else if r.time != 0 {
			hosts = append(hosts, r.time.Add(p.now.Sub(r.answered)))
		}
	}
	waited := p.now.Sub(p.since)
	switch {
	case controllers != nil:
		return p.goOnFrom(median(controllers), p.clock.Steady)
	case p.clock.Stopped == 0:
		return p.unchanged() // Once the log shows the stop, every controller listens for hosts that have run on.
	case silent > 0 && len(hosts) < enoughSurvivors && waited < timing.Off:
		return nil
	case hosts != nil:
		return p.goOnFrom(median(hosts), nil)
	}
	t, agreed := p.byWallClocks(p.clock.Reached.Add(waited - waited/50))
	if !agreed {
		return nil
	}
	next := p.goOnFrom(t, nil)
	next.AfterGap = true
	return next
}

func (p *plan) hostsThatMayAsk() (n int) {
	for _, key := range p.state.HostIDs() {
		if h, _ := p.state.Host(key); !h.Revoked && !h.Suspended && !p.state.Ledger().Host(key).Off {
			n++
		}
	}
	return n
}

func median(times []state.Time) state.Time {
	slices.Sort(times)
	return times[len(times)/2]
}

func (p *plan) goOnFrom(t state.Time, others []state.SteadyMark) *state.SetClock {
	next := p.unchanged()
	next.Steady = append(slices.Clone(others), state.SteadyMark{Clock: p.own.Clock, Zero: max(t, p.clock.Reached) - state.Time(p.own.MS)})
	return next
}

// byWallClocks is the time that most of the voters and the marked witnesses agree on, each by how far its own wall clock has moved.
// A clock that gives less than the time which has surely passed has been set back, and agrees with none.
func (p *plan) byWallClocks(passed state.Time) (_ state.Time, agreed bool) {
	var votes []state.Time
	electors := 0
	for _, m := range append(p.controllers(true), p.witnesses()...) {
		ahead, marked := p.wallMark(m)
		if !marked && m.Host != 0 {
			continue
		}
		electors++
		if r, heard := p.recent(m); heard && r.wallAt(p.now).Add(spread-ahead) >= passed {
			votes = append(votes, r.wallAt(p.now).Add(-ahead))
		}
	}
	most := closestMajority(votes, electors)
	if most == nil {
		return 0, false
	}
	gap := most[0].Sub(cmp.Or(p.clock.Reached, most[0]))
	return median(most), most[len(most)-1].Sub(most[0]) <= spread+max(gap, 0)/50 // Each may have run 1% off.
}
