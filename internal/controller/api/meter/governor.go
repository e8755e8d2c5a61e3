package meter

import (
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

const (
	reviewGap = timing.Retry / 4
	// In an overload, requests lie unread for about standing. With less, the processors would often have nothing to do.
	standing = timing.Retry / 5
	// An overload begins once they lie for tooLong, and the age has grown over some reviews. After a stall it only falls.
	tooLong, growingReviews = timing.Retry, 3
	// Requests that all arrive within burst are no overload, however many they are.
	burst = reviewGap
	// drain is how long it takes to be rid of any more than that.
	drain = 5 * timing.Retry
	// Clients follow a new budget after about lag, besides the time that their requests lie unread. What they then send is averaged over settle.
	lag, settle = 3 * timing.Retry / 2, 3 * timing.Retry
	// leastWork is the cores below which requests are not why the controller is late, and refusals would cure nothing.
	leastWork = 0.1
)

// governor finds the largest budget, the same for every tenant, with which requests are read promptly.
type governor struct {
	// These are of the requests that were served or refused since the last review. shed were within their budgets, and refused only for being late.
	spent, unread         time.Duration
	served, refused, shed int

	// age is how late requests were at the last review: for how long they lay unread, on average, and for how long they then queued.
	age, queued time.Duration
	// usual is the cores that requests took while they were prompt.
	usual float64
	// late is the time since they were, and growing is the time over which their age has grown.
	late, growing stretch

	// active is how many tenants the last whole census found, and counted is how many this one has.
	censusAt        time.Time
	active, counted int

	// fair is the budget at which the age would stay as it is. It is zero unless there is an overload.
	fair     float64
	capacity float64       // the cores that requests have taken while others waited
	given    []given       // oldest first
	calm     time.Duration // for which requests have been prompt
	nearAt   time.Time     // when a tenant was last near its budget
}

// A stretch is some reviews in a row.
type stretch struct {
	reviews int
	// aged is by how much the age grew, and queued is the part of that which is the queue's.
	passed, spent, aged, queued time.Duration
}

func (s *stretch) add(more stretch) {
	*s = stretch{s.reviews + more.reviews, s.passed + more.passed, s.spent + more.spent, s.aged + more.aged, s.queued + more.queued}
}

// arriving is the time within which the requests that were read had arrived, and serving is the time that they take.
func (s *stretch) arriving() time.Duration { return s.passed - (s.aged - s.queued) }
func (s *stretch) serving() time.Duration  { return max(s.passed+s.queued, s.passed/2) }

// work is the cores that requests took.
func (s *stretch) work() float64 { return float64(s.spent) / float64(s.serving()) }

// excess is how many times as fast requests arrived as they were served.
func (s *stretch) excess() float64 {
	return float64(s.serving()) / float64(max(s.arriving(), s.passed/16))
}

type given struct {
	at     time.Time
	budget float64
}

// noteServed takes a request, and the mark of the census that last counted its tenant.
func (g *governor) noteServed(now time.Time, unread time.Duration, counted *time.Time) {
	g.unread += unread
	g.served++
	if now.Sub(g.censusAt) > memory {
		g.censusAt, g.active, g.counted = now, g.counted, 0
	}
	if !counted.Equal(g.censusAt) {
		*counted = g.censusAt
		g.counted++
	}
}

func (g *governor) budget() float64 {
	if g.fair == 0 {
		return math.Inf(1)
	}
	return g.given[len(g.given)-1].budget
}

// review ends a period, and reports whether an overload has begun.
func (g *governor) review(now time.Time, passed, queued time.Duration) (overload bool) {
	age := g.unread/time.Duration(max(g.served, 1)) + queued
	last := stretch{1, passed, g.spent, age - g.age, queued - g.queued}
	g.queued = queued
	asked := float64(g.served+g.shed+1) / float64(g.served+1)
	g.age, g.spent, g.unread, g.served, g.refused, g.shed = age, 0, 0, 0, 0, 0
	if g.fair > 0 {
		g.adjust(now, last, asked)
		return false
	}
	if age < standing {
		g.late, g.growing = stretch{}, stretch{}
		g.usual += (last.work() - g.usual) * min(float64(passed)/float64(2*timing.Turn), 1)
		return false
	}
	g.late.add(last)
	// The first period began before the requests came, and one that is far longer than a review's is a stall.
	if g.growing.add(last); g.late.reviews == 1 || g.growing.aged < 0 || passed > timing.Turn/4 {
		g.growing = stretch{}
	}
	// If clients ask for no more than they did, a fault has taken the time, and it will pass.
	steady := g.late.passed < timing.Recovery && float64(g.late.spent) < 1.25*g.usual*float64(g.late.arriving()+reviewGap)
	return age >= tooLong && g.growing.reviews >= growingReviews && last.aged > 0 && g.growing.arriving() > burst && g.growing.work() >= leastWork && !steady
}

// begin takes what each tenant has lately used, and cuts the heaviest down to what can be served.
func (g *governor) begin(now time.Time, uses []float64) {
	slices.Sort(uses)
	total := 0.0
	for _, use := range uses {
		total += use
	}
	g.capacity = g.growing.work()
	left, scale := g.capacity, g.growing.excess()*g.capacity/total
	for i, use := range uses {
		if g.fair = left / float64(len(uses)-i); use*scale >= g.fair {
			break
		}
		left -= use * scale
	}
	g.calm, g.nearAt = 0, now
	g.late, g.growing, g.given = stretch{}, stretch{}, nil
	g.give(now)
}

func (g *governor) equalPart() float64 { return g.capacity / float64(max(g.active, g.counted, 1)) }

func (g *governor) give(now time.Time) {
	g.fair = max(g.fair, g.equalPart()) // an equal part is never too much
	g.given = append(g.given, given{now, g.fair * max(1-float64(g.age-standing)/float64(drain+g.age), 0.4)})
}

// adjust compares what arrived with the budget that its senders knew then. To compare it with the present one would overshoot by all that lies unread.
// asked is how many times as many requests were within their budgets as were served.
func (g *governor) adjust(now time.Time, last stretch, asked float64) {
	weight := min(float64(last.passed)/float64(settle), 1)
	load := last.excess() * asked
	// A client hears of a new budget only with its next answer.
	follow := lag + min(time.Duration(float64(Request)/g.fair), memory)
	if g.age > standing/2 {
		g.calm, g.capacity = 0, g.capacity+(last.work()-g.capacity)*weight/2
	} else {
		// The longer all is calm, the likelier the overload is over, and the faster the budget grows.
		g.calm += last.passed
		load = math.Pow(min(last.work()/g.capacity, 0.95), 1+4*max(g.calm-follow-settle, 0).Seconds())
	}
	if g.age > tooLong {
		load = max(load, 1) // connections differ so much in age that the mean says little of its trend
	}
	known := now.Add(-g.age - follow)
	for len(g.given) > 1 && g.given[1].at.Before(known) {
		g.given = g.given[1:]
	}
	if then := g.given[0]; then.at.Before(known) {
		g.fair *= math.Pow(then.budget/min(max(load, 0.25), 4)/g.fair, weight)
	}
	if g.give(now); now.Sub(g.nearAt) > timing.Turn && g.calm > 0 {
		g.fair, g.given = 0, nil
	}
}
