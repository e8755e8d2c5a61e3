package agent

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

type unheard struct{ Env }

func (unheard) Send(policy.Endpoint, []byte) {}

// No pull is ever answered here, as when a replica's link is full of snapshots.
func TestChangesNeverWaitInOrBehindAPullOfSnapshots(t *testing.T) {
	for earlier := range wire.MaxPulls {
		c, now := &Core{CoreConfig: CoreConfig{Env: unheard{}, Rand: rand.New(rand.NewPCG(1, 1))}}, time.Unix(1, 0)
		c.newHolder()
		c.head, c.pulls.channel = 9, c.sealer.Channel(1, wire.Key{})
		for i := range earlier {
			c.loading = append(c.loading, loading{tenant: id.Tenant(10 + i)})
			c.pullTenants(now)
		}
		c.loading = append(c.loading, loading{tenant: 99})
		for tenant := range id.Tenant(largePulls + 1) {
			c.leaveAt(now, tenant+1, 5)
		}
		c.pullTenants(now)
		if c.pulls.count(func(p *Pull) bool { return p.asksFor(1, false) && !p.asksFor(99, true) }) != 1 {
			t.Errorf("behind %d snapshots, no pull asks for changes alone", earlier)
		}
	}
}
