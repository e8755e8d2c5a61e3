package clock

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// enoughSurvivors outvote one host whose steady clock is wrong.
const enoughSurvivors = 3

// resume is for a leader that has rebooted. It takes the time from another controller or else from hosts, if any has run on.
// Only then does it ask how far the wall clocks have moved.
//
// A restore leaves one voter, on a machine that the log may never have known. So after one, each of these needs a second clock that agrees.
func (p *plan) resume() *apply.SetClock {
	var controllers, survivors []model.Time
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
			survivors = append(survivors, r.time.Add(p.now.Sub(r.answered)))
		}
	}
	if t, ranOn := p.byFormerController(); ranOn {
		survivors = append(survivors, t)
	}
	waited := p.now.Sub(p.since)
	switch {
	case controllers != nil:
		return p.goOnFrom(median(controllers), p.clock.Steady)
	case p.clock.Stopped == 0:
		return p.unchanged() // Once the log shows the stop, every controller listens for hosts that have run on.
	case silent > 0 && len(survivors) < enoughSurvivors && waited < timing.Off:
		return nil
	case survivors != nil && p.clock.Restored && !p.isSeconded(median(survivors), survivors):
		return nil
	case survivors != nil:
		return p.goOnFrom(median(survivors), nil)
	}
	t, agreed := p.byWallClocks(p.clock.Reached.Add(waited - waited/50))
	if !agreed {
		return nil
	}
	next := p.goOnFrom(t, nil)
	next.AfterGap = true
	return next
}

// byFormerController is the time by the leader's own steady clock, if a controller of the backup had marked that.
func (p *plan) byFormerController() (_ model.Time, ranOn bool) {
	for _, former := range p.clock.Former {
		if t, marked := p.clock.Read(model.SteadyReading{Clock: p.Named(former), MS: p.own.MS}); marked {
			return t, true
		}
	}
	return 0, false
}

// isSeconded reports whether one survivor's time agrees with another's, or with the wall clock of a voter or a witness.
func (p *plan) isSeconded(t model.Time, survivors []model.Time) bool {
	walls, _ := p.wallVotes()
	differs := func(other model.Time) bool { return !p.agree(min(t, other), max(t, other)) }
	return len(slices.DeleteFunc(slices.Concat(survivors, walls), differs)) > 1
}

// agree allows for each clock to have run 1% off since the cluster's stopped.
func (p *plan) agree(earlier, later model.Time) bool {
	gap := earlier.Sub(cmp.Or(p.clock.Reached, earlier))
	return later.Sub(earlier) <= spread+max(gap, 0)/50
}

func (p *plan) hostsThatMayAsk() (n int) {
	for _, key := range p.state.HostIDs() {
		if h, _ := p.state.Host(key); !h.Revoked && !h.Suspended && !p.state.Ledger().Host(key).Off {
			n++
		}
	}
	return n
}

func median(times []model.Time) model.Time {
	slices.Sort(times)
	return times[len(times)/2]
}

func (p *plan) goOnFrom(t model.Time, others []model.SteadyMark) *apply.SetClock {
	next := p.unchanged()
	next.Steady = append(slices.Clone(others), model.SteadyMark{Clock: p.own.Clock, Zero: max(t, p.clock.Reached) - model.Time(p.own.MS)})
	return next
}

// byWallClocks is the time that most of the voters and witnesses agree on.
// A clock that gives less than the time which has surely passed has been set back, and agrees with none.
func (p *plan) byWallClocks(passed model.Time) (_ model.Time, agreed bool) {
	votes, electors := p.wallVotes()
	if p.clock.Restored {
		electors = max(electors, 2)
	}
	most := closestMajority(slices.DeleteFunc(votes, func(t model.Time) bool { return t.Add(spread) < passed }), electors)
	if most == nil {
		return 0, false
	}
	return median(most), p.agree(most[0], most[len(most)-1])
}

// wallVotes has the time by each voter and marked witness that is heard, going by how far its own wall clock has moved.
// A restore drops the marks, and the witnesses that are seated afterwards vote with none.
func (p *plan) wallVotes() (votes []model.Time, electors int) {
	for _, m := range append(p.controllers(true), p.witnesses()...) {
		ahead, marked := p.wallMark(m)
		if !marked && m.Host != 0 && !p.clock.Restored {
			continue
		}
		electors++
		if r, heard := p.recent(m); heard {
			votes = append(votes, r.wallAt(p.now).Add(-ahead))
		}
	}
	return votes, electors
}
