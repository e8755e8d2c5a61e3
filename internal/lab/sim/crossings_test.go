package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// crossing is long enough that syncs and timers never add up to another.
const crossing = 30 * time.Millisecond

// crossings counts those from a change's arrival at the clients' controller until that can answer it.
func (w *world) crossings(d draft) int {
	t, before := w.tenants[0], len(w.rec.Changes)
	w.pass(500 * time.Millisecond)
	began := w.now
	w.send(t, d)
	done := func() bool {
		if len(w.rec.Changes) == before {
			return false
		}
		s, v := w.via.replica.State(), id.Version(w.rec.Changes[before].Version)
		return (s.Enforced(t.id, v) || w.via.confirmed == v) && len(s.Operation(t.id, v).Open) == 0
	}
	for !done() && !w.halted && w.now.Sub(began) < 2*time.Second {
		w.pass(time.Millisecond)
	}
	return int(w.now.Sub(began) / crossing)
}

// countCrossings returns those of a revocation, a swap and a create of a tenant that is on every host. Each is the least of a few.
func (w *world) countCrossings(via *controller) [3]int {
	w.via = via
	least, group := [3]int{99, 99, 99}, w.tenants[0].groups[0]
	for range 2 {
		rule := func(n int) policy.Rule {
			return policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: uint16(7000 + n), Hi: uint16(7000 + n)}
		}
		var grant, swap, revocation, deletion draft
		grant.addRule(group, rule(1))
		swap.removeRule(group, rule(1))
		swap.addRule(group, rule(2))
		revocation.removeRule(group, rule(2))
		w.crossings(grant)
		least[1] = min(least[1], w.crossings(swap))
		least[0] = min(least[0], w.crossings(revocation))
		least[2] = min(least[2], w.crossings(draft{edits: []change.Edit{{CreateVM: &change.CreateVM{Groups: []model.GroupRef{{ID: group}}}}}}))
		deletion.deleteVM(slices.MaxFunc(w.vmsOf(w.tenants[0].id), func(a, b *model.VM) int { return cmp.Compare(a.Placed, b.Placed) }).ID)
		w.crossings(deletion)
	}
	return least
}

// fillGroup leaves the first tenant with one VM on each host, all in its first group.
func (w *world) fillGroup() {
	t := w.tenants[0]
	for _, v := range w.vmsOf(t.id) {
		var d draft
		d.deleteVM(v.ID)
		w.send(t, d)
	}
	w.pass(2 * time.Second)
	for _, h := range w.hosts {
		h.reportTime = time.Microsecond
		w.awaitRunning(w.createOn(h, ""), 3*time.Second)
	}
}

// A client's own request and answer are two more. The counts are through a follower in another zone, and then through the leader.
func TestTheCrossingsThatAChangeTakes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		voters       int
		betweenZones bool
		want         string
	}{
		{3, false, "[[12 20 12] [10 18 12]]"},
		{5, false, "[[13 22 14] [11 20 13]]"},
		{3, true, "[[8 12 8] [6 10 8]]"},
		{5, true, "[[8 12 8] [6 10 8]]"},
	} {
		t.Run(fmt.Sprint(test.voters, " voters, only between zones: ", test.betweenZones), func(t *testing.T) {
			shape := func(w *world) {
				ideal(w)
				w.voters, w.nonVoters, w.zones, w.racks, w.fleet, w.tenantCount, w.pool.Bits = test.voters, 0, 3, 1, 15, 1, 27
				w.smallTenant, w.laneStalls, w.unscheduled = 1, 0, true
			}
			scriptOn(t, shape, func(w *world) {
				w.fillGroup()
				zones := map[*node]int{}
				for n := range w.zones {
					for _, h := range w.zone(n).hosts {
						zones[h.node] = n
					}
					for _, c := range w.zone(n).controllers {
						zones[c.node] = n
					}
				}
				end := w.begin("distance", true, w.hosts...)
				w.net.distance = func(from, to *node) time.Duration {
					if from == to || test.betweenZones && zones[from] == zones[to] {
						return 0
					}
					return crossing
				}
				w.pass(2 * time.Second)
				far := slices.IndexFunc(w.controllers, func(c *controller) bool { return zones[c.node] != zones[w.leader().node] })
				if got := fmt.Sprint([][3]int{w.countCrossings(w.controllers[far]), w.countCrossings(w.leader())}); got != test.want {
					w.fail(Progress, "a revocation, a swap and a create take %s crossings, want %s", got, test.want)
				}
				w.net.distance, w.via = nil, nil
				end()
			})
		})
	}
}
