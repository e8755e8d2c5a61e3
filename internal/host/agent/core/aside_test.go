package core

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

func TestAHostSaysNothingAheadOfWhatItIsLoadingOrUnsureOf(t *testing.T) {
	const behind, shed, current = 1, 2, 3
	for name, c := range map[string]struct {
		core   Core
		covers bool
	}{
		"sound":          {Core{epoch: 1, profile: new(wire.Profile)}, true},
		"after an error": {Core{profile: new(wire.Profile)}, false},
		"restarted":      {Core{epoch: 1}, false},
	} {
		c.core.position = position{head: 9, complete: 5, behind: []lag{{tenant: behind, head: 5}}}
		a := c.core.ahead([]id.Tenant{shed})
		if a.Covers(current, 9) != c.covers || a.Covers(current, 10) || a.Covers(behind, 6) || a.Covers(shed, 6) || a.Covers(id.Fleet, 6) || a.Received {
			t.Errorf("%s: it acknowledges %+v", name, a)
		}
	}
}

type takesAll struct{ filter.Filter }

func (takesAll) Apply(*policy.Update) error { return nil }

func TestAColdHostAsksAtOnceWhenTheLastEditThatItLackedIsPrepared(t *testing.T) {
	c, now := unanswered(), time.Unix(1, 0)
	c.Filter, c.epoch, c.link, c.witness = takesAll{}, 1, c.pulls.channel, new(lease.Witness)
	c.held = []id.Tenant{1, 2}
	var asides []*Aside
	for tenant := range id.Tenant(2) {
		asides = append(asides, &Aside{Edit: policy.Edit{Tenant: tenant + 1}, to: c.head, received: c.head})
		c.leaveAt(now, tenant+1, 5).aside = asides[tenant]
	}
	c.holder.Rest(now, timing.Renew)
	for i, want := range []time.Duration{timing.Renew, 0} {
		if c.Prepared(now, asides[i]); c.holder.Due.Sub(now) != want {
			t.Errorf("with %d of 2 edits prepared, it asks in %v", i+1, c.holder.Due.Sub(now))
		}
	}
}
