// Package clock keeps the cluster's clock, which package state holds and reads. It reads no clock itself.
//
// The leader asks the other controllers for their readings a few times a second, and logs a command only when a mark has to change.
// Steady clocks carry the time from one leader to the next. Wall clocks have three uses, each of which needs most of them to agree:
// they set the date, they trim the clock's rate by up to 1%, and they measure a time through which no steady clock has run.
package clock

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// Every is how often the leader asks.
	Every = 200 * time.Millisecond
	// Slack is how far a controller's time may be from the leader's, and that from the wall clocks, before it is corrected.
	Slack = 100 * time.Millisecond
	// trimEvery keeps corrections within 1% of the time that passes.
	trimEvery = 100 * Slack
	// spread is how far wall clocks may differ and still agree.
	spread = 2 * model.DateTolerance
	// longestTrip bounds the doubt about a reading.
	longestTrip = time.Second
	// Recent is how long a reading stands for the present.
	Recent = 2 * time.Second
	// forgetAfter is how long a machine keeps its marks while it is not heard. Its clocks drift meanwhile, and it may be gone for good.
	forgetAfter = time.Minute
)

// Readings are what a controller tells the leader.
type Readings struct {
	Steady model.SteadyReading `cbor:"1,keyasint"`
	Wall   model.Date          `cbor:"2,keyasint"`
	Hosts  []HostReading       `cbor:"3,keyasint,omitempty"`
}

// HostReading is what a host has said in a request for a lease, moved on to the moment of the controller's own Readings.
type HostReading struct {
	Host id.Host    `cbor:"1,keyasint"`
	Wall model.Date `cbor:"2,keyasint"`
	// Time is the cluster's, as the host has counted on from its last grant. It is zero after a reboot.
	Time model.Time `cbor:"3,keyasint,omitempty"`
}

// After returns what the host's clocks will show a little later.
func (h HostReading) After(d time.Duration) HostReading {
	if h.Wall += model.Date(d.Milliseconds()); h.Time != 0 {
		h.Time = h.Time.Add(d)
	}
	return h
}

// Keeper is the leader's. The zero value is ready. Its times are readings of the leader's steady clock.
type Keeper struct {
	mu    sync.Mutex
	heard map[model.Machine]reading
	// since is when it began to lead, and planned the last call of Plan.
	since, planned, trimmed time.Time
}

// reading was taken at some moment from asked to answered.
type reading struct {
	asked, answered time.Time
	steady          model.SteadyReading // of a controller
	time            model.Time          // of a host
	wall            model.Date
}

// wallAt is what the wall clock shows at a later moment, give or take half of the round trip.
func (r reading) wallAt(now time.Time) model.Time {
	return model.Time(r.wall).Add(now.Sub(r.asked) - r.answered.Sub(r.asked)/2)
}

// Hear takes a controller's answer, be it the leader's own.
func (k *Keeper) Hear(controller uint64, r Readings, asked, now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	from := model.Machine{Controller: controller}
	if now.Sub(asked) > longestTrip || asked.Before(k.heard[from].asked) {
		return
	}
	if k.heard == nil {
		k.heard = map[model.Machine]reading{}
	}
	k.heard[from] = reading{asked: asked, answered: now, steady: r.Steady, wall: r.Wall}
	for _, h := range r.Hosts {
		host := model.Machine{Host: h.Host}
		// A host's request may have been long on its way, which can only make its time seem earlier.
		if was := k.heard[host]; was.time == 0 || now.Sub(was.answered) > Recent/2 || h.Time >= was.time.Add(now.Sub(was.answered)) {
			k.heard[host] = reading{asked: asked, answered: now, time: h.Time, wall: h.Wall}
		}
	}
}

// Cluster is what the leader knows beside the state.
type Cluster struct {
	Self uint64
	// Members has every controller, and whether it votes.
	Members map[uint64]bool
	// Named is what a controller would call the leader's steady clock, if it ran in this boot of the leader's machine.
	Named func(controller uint64) model.SteadyClock
}

// Plan returns the command that the clock needs, or nil. The leader calls it after each round of Hear, with a state that is up to date.
func (k *Keeper) Plan(s *store.View, c Cluster, now time.Time) *apply.SetClock {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.since.IsZero() || now.Sub(k.planned) > Recent {
		k.since, k.trimmed = now, now
	}
	k.planned = now
	maps.DeleteFunc(k.heard, func(_ model.Machine, r reading) bool { return now.Sub(r.answered) > forgetAfter })
	p := plan{Keeper: k, Cluster: c, state: s, clock: s.Clock(), now: now}
	own, heard := p.recent(model.Machine{Controller: c.Self})
	if !heard {
		return nil
	}
	p.own = model.SteadyReading{Clock: own.steady.Clock, MS: now.UnixMilli()}
	if t, marked := p.clock.Read(p.own); marked {
		return p.keep(t)
	}
	return p.resume()
}

// plan is one call of Plan.
type plan struct {
	*Keeper
	Cluster
	state *store.View
	clock *model.Clock
	now   time.Time
	own   model.SteadyReading
}

func (p *plan) recent(m model.Machine) (reading, bool) {
	r, heard := p.heard[m]
	return r, heard && p.now.Sub(r.asked) <= Recent
}

// remembers reports whether a machine keeps its marks. A new leader must first have had the time to hear it.
func (p *plan) remembers(heard bool) bool { return heard || p.now.Sub(p.since) <= forgetAfter }

func (p *plan) controllers(onlyVoters bool) (all []model.Machine) {
	for _, c := range slices.Sorted(maps.Keys(p.Members)) {
		if p.Members[c] || !onlyVoters {
			all = append(all, model.Machine{Controller: c})
		}
	}
	return all
}

func (p *plan) witnesses() (all []model.Machine) {
	for _, seat := range p.state.Ledger().Panel().Seats {
		if h := p.state.Ledger().Host(seat.Host); h != nil && !h.Off {
			all = append(all, model.Machine{Host: seat.Host})
		}
	}
	return all
}

// unchanged is a command that would leave all as it is.
func (p *plan) unchanged() *apply.SetClock {
	return &apply.SetClock{After: p.clock.Set, Steady: p.clock.Steady, Walls: p.clock.Walls, Offset: p.clock.Calendar.Offset()}
}

// keep is for a leader that knows the time.
func (p *plan) keep(t model.Time) *apply.SetClock {
	was, next := p.unchanged(), p.unchanged()
	next.Steady, next.Walls = p.steadyMarks(t), p.wallMarks(t)
	ahead, doubt, agreed := p.wallsAhead(t.Add(was.Offset))
	leaps := ahead.Abs() > model.DateTolerance+doubt
	next.Agreed = p.clock.Restored && agreed && !leaps
	switch {
	case leaps:
		if !p.clock.Restored || p.voterIsSeconded() {
			next.Offset += ahead
		}
	case ahead.Abs() > Slack/2+doubt && p.now.Sub(p.trimmed) >= trimEvery:
		p.trimmed = p.now
		for i, m := range next.Steady {
			next.Steady[i].Zero = m.Zero.Add(max(-Slack, min(ahead, Slack)))
		}
	}
	same := !next.Agreed && next.Offset == was.Offset && slices.Equal(next.Steady, was.Steady) && slices.Equal(next.Walls, was.Walls)
	if same && p.clock.Stopped == 0 && t.Sub(p.clock.Ticked) < model.TickEvery {
		return nil
	}
	return next
}

// steadyMarks gives no controller a time that is later than the leader's.
func (p *plan) steadyMarks(t model.Time) []model.SteadyMark {
	marks := slices.DeleteFunc(slices.Clone(p.clock.Steady), func(m model.SteadyMark) bool {
		return !p.remembers(slices.ContainsFunc(p.controllers(false), func(c model.Machine) bool { return p.heard[c].steady.Clock == m.Clock }))
	})
	for _, c := range p.controllers(false) {
		r, heard := p.recent(c)
		earliest, latest := t.Add(r.asked.Sub(p.now)), t.Add(r.answered.Sub(p.now))
		if then, marked := p.clock.Read(r.steady); heard && (!marked || earliest.Sub(then) > Slack || then.Sub(latest) > Slack) {
			marks = slices.DeleteFunc(marks, func(m model.SteadyMark) bool { return m.Clock == r.steady.Clock })
			marks = append(marks, model.SteadyMark{Clock: r.steady.Clock, Zero: earliest - model.Time(r.steady.MS)})
		}
	}
	return marks
}

// wallMarks are those of the voters and the witnesses.
func (p *plan) wallMarks(t model.Time) (marks []model.WallMark) {
	for _, m := range append(p.controllers(true), p.witnesses()...) {
		r, isRecent := p.recent(m)
		ahead := r.wallAt(p.now).Sub(t)
		if m.Host != 0 { // It read both at one moment, however long they were on their way.
			ahead, isRecent = model.Time(r.wall).Sub(r.time), isRecent && r.time != 0
		}
		_, heard := p.heard[m]
		switch logged, marked := p.wallMark(m); {
		case isRecent && (!marked || (ahead-logged).Abs() > model.DateTolerance):
			marks = append(marks, model.WallMark{Machine: m, Ahead: ahead})
		case marked && (m.Host == 0 || p.remembers(heard)):
			marks = append(marks, model.WallMark{Machine: m, Ahead: logged})
		}
	}
	return marks
}

// wallMark takes a clock that has none to show the date.
func (p *plan) wallMark(m model.Machine) (ahead time.Duration, marked bool) {
	if i := slices.IndexFunc(p.clock.Walls, func(w model.WallMark) bool { return w.Machine == m }); i >= 0 {
		return p.clock.Walls[i].Ahead, true
	}
	return p.clock.Calendar.Offset(), false
}

// wallsAhead is how far most voters' clocks agree that they are ahead of a date, at the least. It is zero if they do not agree.
func (p *plan) wallsAhead(date model.Time) (ahead, doubt time.Duration, agreed bool) {
	var votes []model.Time
	voters := p.controllers(true)
	for _, v := range voters {
		if r, heard := p.recent(v); heard {
			votes, doubt = append(votes, r.wallAt(p.now)), max(doubt, r.answered.Sub(r.asked)/2)
		}
	}
	most := closestMajority(votes, len(voters))
	if most == nil || most[len(most)-1].Sub(most[0]) > spread {
		return 0, 0, false
	}
	return max(most[0], min(date, most[len(most)-1])).Sub(date), doubt, true
}

// voterIsSeconded reports whether a lone voter's wall clock agrees with another, and with most of its own and the witnesses'. Several voters second each other.
func (p *plan) voterIsSeconded() bool {
	voters := p.controllers(true)
	if len(voters) != 1 {
		return true
	}
	own, _ := p.recent(voters[0])
	alike, witnesses := 1, p.witnesses()
	for _, m := range witnesses {
		if r, heard := p.recent(m); heard && r.wallAt(p.now).Sub(own.wallAt(p.now)).Abs() <= spread {
			alike++
		}
	}
	return alike > 1 && alike > (1+len(witnesses))/2
}

// closestMajority returns, in order, the votes of most electors that lie closest together, or nil if too few have voted.
func closestMajority(votes []model.Time, electors int) (most []model.Time) {
	slices.Sort(votes)
	for n := electors/2 + 1; len(votes) >= n; votes = votes[1:] {
		if most == nil || votes[n-1]-votes[0] < most[n-1]-most[0] {
			most = votes[:n]
		}
	}
	return most
}
