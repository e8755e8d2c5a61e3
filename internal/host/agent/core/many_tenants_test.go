package core

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// With so many tenants, work that grew as their square would take many minutes.
func TestPlanningPullsIsLinearInTheTenantsToLoad(t *testing.T) {
	c, done := unanswered(), make(chan struct{})
	c.loading = make([]loading, 600_000)
	for i := range c.loading {
		c.loading[i].tenant = id.Tenant(1 + i)
	}
	go func() {
		c.pullTenants(time.Unix(1, 0))
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Fatal("the core is still planning")
	}
}

func TestThousandsOfTenantsArePulledWidelyUnlessThatIsNotAnswered(t *testing.T) {
	c, now := unanswered(), time.Unix(1, 0)
	for tenant := range id.Tenant(8000) {
		c.leaveAt(now, tenant+1, 5)
	}
	c.pullTenants(now)
	if wide := c.pulls.count((*Pull).wide); wide != 1 || len(c.pulls.open) != smallPulls {
		t.Fatalf("%d of %d pulls are wide", wide, len(c.pulls.open))
	}
	p := c.pulls.open[0]
	for p.left == 0 {
		c.tickTransfer(p.due, p)
	}
	if p.wide() {
		t.Error("the next replica too is sent a request that needs several packets")
	}
}

// lastSent is an Env that keeps the last datagram.
type lastSent struct {
	assignee
	datagram []byte
}

func (l *lastSent) Send(_ policy.Endpoint, datagram []byte) { l.datagram = datagram }

func TestAFullHostsRequestFitsADatagramWhileItLoadsEveryTenant(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		for i := range h.vms {
			h.loading = append(h.loading, loading{tenant: id.Tenant(1<<23 + i)})
		}
		env := new(lastSent)
		h.Core.Env = env
		h.ask(h.now)
		if size := len(env.datagram); wire.KindOf(env.datagram) != wire.KindRequest || size > wire.MaxDatagram || size < len(h.vms) {
			t.Errorf("it sends %d bytes of kind %d", size, wire.KindOf(env.datagram))
		}
	})
}
