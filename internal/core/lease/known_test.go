package lease

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Bug 50. The odd hosts are in one rack and the even in the other, and the tenant is in both.
func TestKnownLosingOneOfTwoRacksStopsBarriers(t *testing.T) {
	const hosts = 12
	confirmsWithout := func(rack id.Host) bool {
		w := newWorld(t, 0)
		for h := id.Host(1); h <= hosts; h++ {
			w.do(func() { w.AddHost(h, []string{"even", "odd"}[h%2]) })
			w.join(h, id.Token(h))
		}
		w.run(5 * time.Second)
		w.place(1, hosts-1, hosts)
		for h := id.Host(1); h <= hosts; h++ {
			w.silent[h] = h%2 == rack
		}
		v := w.rule(1, policy.RemoveRule)
		w.run(2 * time.Minute)
		return w.Enforced(1, v)
	}
	even, odd := confirmsWithout(0), confirmsWithout(1)
	if !even && !odd {
		t.Fatal("neither rack can be lost")
	}
	known.Issue(t, !even || !odd)
}
