package check

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// This file judges 429s. The record shows no capacity, but the controllers can do what they did in their best second.
// A tenant is surely under its fair share if they could have served laneShare times its load for each tenant that asked.

// laneShare allows for a kind of change having only one turn in three.
const laneShare = 3

// load counts requests, their edits, and the hosts that they may concern. A cost is some mix of those.
type load [3]int

func (l load) plus(m load) load { return load{l[0] + m[0], l[1] + m[1], l[2] + m[2]} }

// A lane is the revocations, or else the other changes, of one second.
type lane struct {
	second      int64
	revocations bool
}

func secondOf(t record.Time) int64 { return int64(t) / int64(time.Second) }

// isRevocation is true of a change that does nothing else.
func isRevocation(c *record.Change) bool {
	return len(c.Edits) > 0 && !slices.ContainsFunc(c.Edits, func(e record.Edit) bool { return !revokes(e) || e.Op == record.MoveVM || e.Op == record.Float })
}

// overloads lists, in order, when anyone got a 429.
func overloads(rec *record.Record) (times []record.Time) {
	for i := range rec.Changes {
		if c := &rec.Changes[i]; c.Overloaded {
			times = append(times, c.Answered)
		}
	}
	slices.Sort(times)
	return times
}

// queued is how long a change may have waited for its turn. Only an overload, which a 429 shows, makes one wait, and no revocation.
func (c *checker) queued(change *record.Change, ended record.Time) time.Duration {
	longest := c.rec.Timing.Queue
	if i, _ := slices.BinarySearch(c.overloads, change.Sent.Add(-longest)); i < len(c.overloads) && c.overloads[i] <= ended.Add(longest) && !isRevocation(change) {
		return longest
	}
	return 0
}

// width is how many hosts have ever held the tenant.
func (t *tenant) width() int {
	hosts := map[record.Host]bool{}
	for _, l := range t.vms {
		for _, v := range l.states {
			hosts[v.host] = true
		}
	}
	return len(hosts)
}

// loads returns what each tenant asked for, and the most that was served in a second.
func (c *checker) loads() (asked map[lane]map[record.Tenant]load, capacity load) {
	widths := map[record.Tenant]int{}
	for id, t := range c.tenants {
		widths[id] = t.width()
	}
	asked = map[lane]map[record.Tenant]load{}
	served := map[int64]load{}
	for i := range c.rec.Changes {
		change := &c.rec.Changes[i]
		if change.Outcome == record.Initial {
			continue
		}
		in, l := lane{secondOf(change.Sent), isRevocation(change)}, load{1, len(change.Edits), widths[change.Tenant]}
		if asked[in] == nil {
			asked[in] = map[record.Tenant]load{}
		}
		asked[in][change.Tenant] = asked[in][change.Tenant].plus(l)
		if acknowledged(change) {
			served[secondOf(change.Answered)] = served[secondOf(change.Answered)].plus(l)
		}
	}
	for _, l := range served {
		for i := range l {
			capacity[i] = max(capacity[i], l[i])
		}
	}
	return asked, capacity
}

// refusing is the shortest wait in line that earns a 429. Stalls that add up to less cannot explain one.
const refusing = 100 * time.Millisecond

// checkRefusals holds each 429 to Good neighbours, or that of a revocation to Revocations never queue.
func (c *checker) checkRefusals() {
	if len(c.overloads) == 0 {
		return
	}
	asked, capacity := c.loads()
	underShare := func(change *record.Change) bool {
		for second := secondOf(change.Sent) - 1; second <= secondOf(change.Answered); second++ {
			tenants := asked[lane{second, isRevocation(change)}]
			for i, own := range tenants[change.Tenant] {
				if laneShare*own*len(tenants) > capacity[i] {
					return false
				}
			}
		}
		return true
	}
	for i := range c.rec.Changes {
		change, broken := &c.rec.Changes[i], GoodNeighbours
		if !change.Overloaded || !underShare(change) {
			continue
		}
		if isRevocation(change) {
			broken = NeverQueue
		}
		if c.hosts.stalled(change.Sent, change.Answered) > 0 && c.hosts.stalled(change.Sent.Add(-time.Second), change.Answered) >= refusing {
			c.result.SlowUnderStrain++
		} else {
			c.report(broken, change.Tenant, change.Sent, "%v got a 429, and its tenant was under its fair share", change.Edits[:min(len(change.Edits), 2)])
		}
	}
}
