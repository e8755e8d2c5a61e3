package core

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	issues "github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestALoadResumesOnlyWithoutAGap(t *testing.T) {
	snapshot := func(at id.Version) Catchup { return Catchup{To: at, Table: new(policy.Table)} }
	changes := func(from, to id.Version) Catchup { return Catchup{From: from, To: to} }
	for name, c := range map[string]struct {
		resumesFrom id.Version
		pulled      []Catchup
		want        id.Version
	}{
		"in two strides":               {10, []Catchup{snapshot(10), changes(10, 20), changes(15, 30)}, 30},
		"changes after a gap":          {10, []Catchup{snapshot(10), changes(11, 30)}, 10},
		"changes with no snapshot":     {10, []Catchup{changes(10, 30)}, 0},
		"older answers":                {10, []Catchup{snapshot(20), snapshot(10), changes(10, 15)}, 20},
		"a snapshot of a former stay":  {10, []Catchup{snapshot(9), changes(9, 30)}, 0},
		"a tenant that was never shed": {0, []Catchup{snapshot(10)}, 0},
	} {
		l := loading{since: 30, resumesFrom: c.resumesFrom}
		var last Catchup
		for _, k := range c.pulled {
			last = l.resume(k)
		}
		whole := last.Table != nil && last.To >= l.since
		if got := l.pulledUpTo(); got != c.want || whole != (c.want == l.since) {
			t.Errorf("%s: pulled up to %d, want %d; whole: %v", name, got, c.want, whole)
		}
	}
}

func TestAResumedLoadStillTellsOfADetachmentThatItsSnapshotHides(t *testing.T) {
	c, now, floating := unanswered(), time.Unix(1, 0), policy.Addr(7)
	c.loading = []loading{{tenant: 1, since: 30, resumesFrom: 10}}
	snapshot, err := Decode(&wire.Pulled{Tenants: []wire.Catchup{{Tenant: 1, To: 20, Attached: policy.Attached{floating: 15}}}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	c.takeCatchups(now, snapshot, new(policy.Update))
	var completed policy.Update
	c.takeCatchups(now, &Pulled{Pulled: new(wire.Pulled), Catchups: []Catchup{{Edit: policy.Edit{Tenant: 1}, From: 20, To: 30}}}, &completed)
	if len(completed.Loads) != 1 || completed.Loads[0].Attached[floating] != 15 {
		t.Errorf("the filter is given %+v", completed.Loads)
	}
}

func TestAResumedLoadPullsWhatItSkippedAtOnce(t *testing.T) {
	c := unanswered()
	c.LongestStride = 1
	c.loading = []loading{{tenant: 1, since: 9, overtaken: &Catchup{To: 5}}}
	c.pullTenants(time.Unix(1, 0))
	if p := c.pulls.open[0]; p.Tenants[0].Head != 5 || p.Stride < longestStride {
		t.Errorf("it asks for %v, in strides of %d bytes", p.Tenants, p.Stride)
	}
}

func TestSmallTenantsThatLagTogetherOverwhelmNoHost(t *testing.T) {
	c, now := unanswered(), time.Unix(1, 0)
	for tenant := range id.Tenant(20) {
		l := c.leaveAt(now, tenant+1, 5)
		l.asks, l.pulled = asksBeforeShed, bulky/10
	}
	if c.overwhelms(now, c.behind[0], c.leastHeavy(), 0) {
		t.Error("a tenant with small changes would be shed")
	}
}

func TestLargeTenantsOverwhelmAHostWhileTheyWaitToBePulledOrPrepared(t *testing.T) {
	c, now := unanswered(), time.Unix(1, 0)
	for tenant := range id.Tenant(largePulls + 1) {
		c.leaveAt(now, tenant+1, 5).asks = asksBeforeShed
		c.pulls.large = append(c.pulls.large, tenant+1)
	}
	c.pullTenants(now)
	overwhelms := func(l lag) bool { return c.overwhelms(now.Add(timing.Late), l, c.leastHeavy(), timing.MaxRetry) }
	if slices.ContainsFunc(c.behind, overwhelms) {
		t.Error("a tenant would be shed because the replica is silent")
	}
	for _, p := range c.pulls.open {
		p.answer, p.heard = make([]byte, longestStride), now
	}
	for _, l := range c.behind {
		if !overwhelms(l) {
			t.Errorf("tenant %v would get the host fenced", l.tenant)
		}
	}
}

func TestATenantThatLagsWithRulesYetToEndIsShedBeforeTheFence(t *testing.T) {
	c, f := atSharedEnd(t, 0)
	c.expireRules(f.now)
	c.extend(f.now.Add(timing.Fence), false)
	c.leaveAt(f.now.Add(-timing.Renew), expiringTenants, 9)
	if c.shedIfDue(f.now, 10, 10); !slices.Equal(c.shedTenants(), []id.Tenant{expiringTenants}) {
		t.Errorf("it has shed %v", c.shedTenants())
	}
}

func TestANewTenantsSnapshotLeavesASlowLinkToOthersChanges(t *testing.T) {
	c, now := unanswered(), time.Unix(100, 0)
	snapshot, changes := new(Pull), new(Pull)
	snapshot.Tenants, changes.Tenants = policy.Lags{{Tenant: 2}, {Tenant: 3}}, policy.Lags{{Tenant: 1, Head: 5}}
	c.pulls.gauge.slowAt = now
	if c.yieldsLink(now, snapshot) {
		t.Error("it waits though no tenant is behind")
	}
	c.storedBehind = changes.Tenants
	if !c.yieldsLink(now, snapshot) || c.yieldsLink(now, changes) {
		t.Error("it does not go after the changes")
	}
}

func TestAShedTenantsChangesLeaveASlowLinkToOthers(t *testing.T) {
	c, now := unanswered(), time.Unix(100, 0)
	shed, behind := policy.Lag{Tenant: 1, Head: 5}, policy.Lag{Tenant: 2, Head: 5}
	c.pulls.gauge.slowAt, c.storedBehind, c.loading = now, policy.Lags{behind}, []loading{{tenant: shed.Tenant, shed: true}}
	alone, together := new(Pull), new(Pull)
	alone.Tenants, together.Tenants = policy.Lags{shed}, policy.Lags{shed, behind}
	if !c.yieldsLink(now, alone) {
		t.Error("its pull does not wait")
	}
	if c.yieldsLink(now, together) {
		t.Error("a pull waits for the changes that it would bring itself")
	}
}

func TestKnownANewTenantsSnapshotSharesALinkOfOneMegabitWithOthersChanges(t *testing.T) {
	const parts, partTime = 16, 8 * wire.PartSize * time.Microsecond
	c, now, snapshot := unanswered(), time.Unix(100, 0), new(Pull)
	c.pulls.gauge.time(&turn{got: parts, firstAt: now.Add(-(parts - 1) * partTime), lastAt: now})
	snapshot.Tenants, c.storedBehind = policy.Lags{{Tenant: 2}}, policy.Lags{{Tenant: 1, Head: 5}}
	issues.Issue(t, !c.yieldsLink(now, snapshot))
}
