package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// A host that answers late, but within its lease, is never fenced, and delays every change of its tenants. Laggards finds such hosts.
// No promise rests on it.

const (
	// LaggardsEvery is how often Laggards should look.
	LaggardsEvery = 50 * time.Millisecond
	// slowLag is a delay that healthy hosts seldom reach.
	slowLag = 150 * time.Millisecond
	// slowAfter is how long a host must have been late to be called slow, and how long it stays so with no further evidence.
	slowAfter = time.Minute
	// A host gains two points for each second in which it is late, and loses one for each in which it is prompt.
	// It is slow from slowScore until it has none left.
	slowScore, maxScore = 10, 20
)

// SlowHost is a host that has long been late.
type SlowHost struct {
	Host id.Host `cbor:"1,keyasint"`
	// Delay is about how long it takes to acknowledge a change.
	Delay time.Duration `cbor:"2,keyasint"`
}

// Laggards is the leader's watch for slow hosts.
type Laggards struct {
	suspects map[id.Host]*suspect
	// second is when the present one began. It is void if so many hosts were late in it that the controllers are likelier at fault.
	second time.Time
	void   bool
	// few is the most hosts that can be blamed at once.
	few int
}

type suspect struct {
	firstLate, lastLate time.Time
	score               int
	slow                bool
	// charged is the newest version that concerned the host when the present second began, and worst its longest lag since.
	charged      id.Version
	worst, usual time.Duration
}

// NewLaggards goes on from the findings of an earlier leader.
func NewLaggards(now time.Time, slow []SlowHost) *Laggards {
	l := &Laggards{suspects: map[id.Host]*suspect{}, second: now, few: len(slow)}
	for _, h := range slow {
		l.suspects[h.Host] = &suspect{lastLate: now, score: maxScore, slow: true, usual: h.Delay}
	}
	return l
}

// Look notes which hosts are late now.
func (l *Laggards) Look(now time.Time, t *Tracker) {
	hosts := t.slots.Len()
	l.few = min(hosts/2, max(2, hosts/10))
	var late []slot
	overdue := t.VersionAt(now.Add(-slowLag))
	for s := slot(0); int(s) < len(t.newest) && !l.void; s++ {
		// A silent host is not slow, and is soon fenced.
		if t.Owes(s) <= overdue && t.HeardSince(s, now.Add(-timing.Late)) {
			late = append(late, s)
			l.void = len(late) > l.few
		}
	}
	for _, s := range late {
		host := t.ledger.HostAt(s).ID
		if l.suspects[host] == nil {
			l.suspects[host] = &suspect{firstLate: now}
		}
		l.suspects[host].worst = max(l.suspects[host].worst, t.Age(now, t.Owes(s)))
	}
	if now.Sub(l.second) >= time.Second {
		l.endSecond(now, t)
	}
}

func (l *Laggards) endSecond(now time.Time, t *Tracker) {
	for host, h := range l.suspects {
		s, exists := t.SlotOf(host)
		switch {
		case l.void || !exists:
		case h.worst > 0:
			h.score, h.lastLate, h.usual = min(h.score+2, maxScore), now, (7*cmp.Or(h.usual, h.worst)+h.worst)/8
		case min(t.newest[s], t.paid[s]) > h.charged:
			h.score--
		case h.slow && renewsSlowly(now, t.Latest(s)):
			// A drained host has no change to be late with. It stays slow while a third of its renewals are.
			h.lastLate = h.lastLate.Add(min(3*time.Second, now.Sub(h.lastLate)))
		}
		if !exists || h.score == 0 || now.Sub(h.lastLate) > slowAfter {
			delete(l.suspects, host)
			continue
		}
		h.slow = h.slow || h.score >= slowScore && h.lastLate.Sub(h.firstLate) >= slowAfter
		h.charged, h.worst = t.newest[s], 0
	}
	l.second, l.void = now, false
}

func renewsSlowly(now time.Time, v *View) bool {
	return v != nil && v.RoundTrip > slowLag && now.Sub(v.Granted) < timing.Lease
}

// Slow lists the slow hosts, the slowest first. They are never so many that placement would lose much of the fleet.
func (l *Laggards) Slow() (slow []SlowHost) {
	for host, h := range l.suspects {
		if h.slow {
			slow = append(slow, SlowHost{host, h.usual.Round(10 * time.Millisecond)})
		}
	}
	slices.SortFunc(slow, SlowestFirst)
	return slow[:min(len(slow), l.few)]
}

// SlowestFirst orders slow hosts.
func SlowestFirst(a, b SlowHost) int {
	return cmp.Or(cmp.Compare(b.Delay, a.Delay), cmp.Compare(a.Host, b.Host))
}
