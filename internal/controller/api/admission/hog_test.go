package admission

import (
	"testing"
	"time"
)

// It asks for half of what makes a runaway, and the cluster can do far less than the ordinary floor.
func TestAHogDoesNotFillASmallCluster(t *testing.T) {
	const length, settle = 8 * time.Second, 2 * time.Second
	hog := &demand{perSecond: 3000, first: 1, tenants: 1, edits: 1, hosts: 4, length: length, settle: settle}
	others := &demand{perSecond: 60, first: 2, tenants: 4, edits: 1, hosts: 3, length: length, settle: settle}
	(&fleet{capacity: 150_000, hosts: 7, base: 3 * time.Millisecond}).run(t, hog, others)
	if took := percentile(others.served, 99); len(others.refused) > 0 || took > 75*time.Millisecond {
		t.Errorf("the others had %d refused, and a p99 of %v", len(others.refused), took)
	}
	if len(hog.served) < 7000 {
		t.Errorf("the hog had %d served, where there was room for 8,300", len(hog.served))
	}
}

func TestAHogIsServedWhileThereIsRoom(t *testing.T) {
	for name, f := range map[string]*fleet{
		"a quick disk": {base: 3 * time.Millisecond},
		"a slow disk":  {base: 80 * time.Millisecond},
		"a hiccup":     {base: 3 * time.Millisecond, stall: 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var from time.Duration
			if f.stall == 0 {
				from = 15 * time.Second // the base is known by then
			}
			hog := &demand{perSecond: 4000, first: 1, tenants: 1, edits: 1, hosts: 4, from: from, length: 5 * time.Second}
			others := &demand{perSecond: 200, first: 2, tenants: 4, edits: 1, hosts: 3, length: from + hog.length}
			f.capacity, f.hosts = 1e6, 7
			f.run(t, hog, others)
			if took := percentile(hog.served, 90); len(hog.refused)+len(others.refused) > 0 || took > 100*time.Millisecond {
				t.Errorf("%d and %d were refused, and the hog's p90 was %v", len(hog.refused), len(others.refused), took)
			}
		})
	}
}
