package core

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestALateCopyOfAnOldGrantDisplacesNoNewerOne(t *testing.T) {
	var c Core
	for _, second := range []int64{1, 2, 3, 4, 5, 2} {
		c.keepGrant(grant{asked: time.Unix(second, 0)})
	}
	if got := c.newestGrant().asked.Unix(); got != 5 || len(c.grants) != grantsKept {
		t.Errorf("the newest of %d grants was asked for at %d", len(c.grants), got)
	}
}

func (c *Core) hearGrant(now time.Time, version id.Version, waived bool) {
	g := &wire.Grant{Request: c.holder.Ask(now).ID, Verdict: wire.Verdict{Session: c.memo.Session, Waived: waived}, Version: version}
	c.Datagram(now, c.replica, c.link.Seal(nil, g))
}

// A host that has just joined may take most of a lease to reach its first grant's version.
func TestAWaiverOnlyExtendsALease(t *testing.T) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		c.hearGrant(now, 2, false)
		later := now.Add(timing.Fence)
		if c.hearGrant(later, 3, true); !c.leasedUntil.IsZero() {
			t.Fatal("it has its first lease without a grant's version")
		}
		c.Datagram(later, c.replica, c.link.Seal(nil, &wire.Update{Token: 1, From: 1, To: 2}))
		if !c.leasedUntil.Equal(later.Add(timing.Lease)) {
			t.Errorf("it has %v of lease", c.leasedUntil.Sub(later))
		}
	})
}

func TestALeaderThatHasYetToApplyARevocationRenewsNoWitness(t *testing.T) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		c.Datagram(now, c.replica, c.link.Seal(nil, &wire.Update{Token: 1, From: 2, To: 2, Revoked: true}))
		if c.hearGrant(now, 1, false); c.served {
			t.Error("a revoked host counts as renewed, and so would vouch from a seat that is off")
		}
	})
}
