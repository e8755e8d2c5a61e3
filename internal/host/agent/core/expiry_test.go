package core

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

const (
	sharedEnd       policy.Time = 1_700_000_000_000
	expiringTenants id.Tenant   = 20
)

// laboured is a filter whose clock moves on for each tenant whose rules it ends.
type laboured struct {
	lasting
	Env
	now, leasedUntil time.Time
	perTenant        time.Duration
}

func (*laboured) Send(policy.Endpoint, []byte) {}
func (*laboured) AskForKeys(*KeyRequest)       {}
func (*laboured) Prepare(*Aside)               {}

func (f *laboured) unexpired() (tenants int) {
	for _, t := range f.set.Tenants() {
		if f.set.Table(t).Deadline(1, policy.Rule{Direction: policy.Egress}) != 0 {
			tenants++
		}
	}
	return tenants
}

func (f *laboured) State() (filter.State, error) {
	s, err := f.lasting.State()
	s.Expiry = f.set.Expiry()
	return s, err
}

func (f *laboured) Apply(u *policy.Update) error {
	before := f.unexpired()
	err := f.set.Apply(u)
	f.now = f.now.Add(f.perTenant * time.Duration(before-f.unexpired()-len(u.Drops)))
	return err
}

func (f *laboured) Extend(until time.Time) error {
	f.leasedUntil = until
	return nil
}

func endingAt(end policy.Time) *policy.Table {
	table := policy.NewTable()
	for i := range 5000 {
		table.Apply(0, &policy.Op{Kind: policy.AddRule, Group: id.Group(1 + i/100), Rule: policy.Rule{Direction: policy.Egress, Hi: uint16(i % 100)}, Expires: end})
	}
	return table
}

// atSharedEnd returns an agent that has just heard that it is the time at which all its tenants' rules end.
func atSharedEnd(t *testing.T, perTenant time.Duration) (*Core, *laboured) {
	f := &laboured{lasting: lasting{memo: wire.Marshal(memo{Epoch: 1, Keys: wire.Keys{Link: wire.Key{1}}})}, now: time.Unix(1e9, 0), perTenant: perTenant}
	u := policy.Update{Epoch: 1, To: 10, Reset: true}
	for tenant := range expiringTenants {
		u.Loads = append(u.Loads, policy.Load{Tenant: 1 + tenant, Table: endingAt(sharedEnd)})
	}
	if err := f.set.Apply(&u); err != nil {
		t.Fatal(err)
	}
	c, err := New(f.now, Config{Host: 1, Filter: f, Env: f, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)})
	if err == nil {
		err = c.markTime(f.now, f.now, sharedEnd)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c, f
}

func TestRulesThatShareAnEndNeitherSilenceTheHostNorOutlastTheirBound(t *testing.T) {
	for perTenant, sheds := range map[time.Duration]bool{400 * time.Millisecond: false, 900 * time.Millisecond: true} {
		c, f := atSharedEnd(t, perTenant)
		began := f.now
		for c.extend(began.Add(timing.Fence), false); f.unexpired() > 0; {
			if c.Due().After(f.now) {
				f.now = c.Due()
			}
			was := f.now
			c.Tick(f.now)
			if silent := f.now.Sub(was); silent > timing.Late || f.now.After(f.leasedUntil) {
				t.Fatalf("the host was silent for %v, and has %v of its lease left", silent, f.leasedUntil.Sub(f.now))
			}
			c.unansweredSince = time.Time{}
			c.extend(f.now.Add(timing.Lease), false)
			if lasts := f.leasedUntil.Sub(began); f.unexpired() > 0 && lasts > 10*time.Second {
				t.Fatalf("a rule passes packets for %v after its end", lasts)
			}
		}
		if left := f.leasedUntil.Sub(f.now); left != timing.Lease {
			t.Errorf("once all have ended, a new lease lasts for %v", left)
		}
		if shed := c.shedTenants(); len(shed) > 0 != sheds || len(shed)+len(c.held) != int(expiringTenants) {
			t.Errorf("at %v a tenant, it has shed %v, and holds %v", perTenant, shed, c.held)
		}
	}
}

func TestATenantWithFewDueRulesWaitsBehindNoOther(t *testing.T) {
	c, f := atSharedEnd(t, 0)
	table, rule := endingAt(sharedEnd+3_600_000), policy.Rule{Direction: policy.Ingress}
	table.Apply(0, &policy.Op{Kind: policy.AddRule, Group: 1, Rule: rule, Expires: sharedEnd + 1})
	if err := f.set.Apply(&policy.Update{Epoch: 1, From: 10, To: 10, Loads: []policy.Load{{Tenant: 99, Table: table}}}); err != nil {
		t.Fatal(err)
	}
	if c.expireRules(f.now.Add(time.Second)); f.set.Table(99).Deadline(1, rule) != 0 {
		t.Error("the first stride has left its rule")
	}
}

func TestARuleThatArrivesLongOverdueWaitsForNoStride(t *testing.T) {
	c, f := atSharedEnd(t, 0)
	c.expireRules(f.now)
	waiting := f.unexpired()
	u := &policy.Update{Epoch: 1, From: 10, To: 11, Loads: []policy.Load{{Tenant: 99, Table: endingAt(sharedEnd - 60_000)}}}
	if err := c.toFilter(f.now, u); err != nil || f.unexpired() != waiting {
		t.Errorf("%d tenants had expired rules, and now %d have: %v", waiting, f.unexpired(), err)
	}
}

// endInOutage has witnesses keep the lease while the rules end. It reports whether the host went dark.
func endInOutage(c *Core, f *laboured) (dark bool) {
	for c.extend(f.now.Add(timing.Fence), true); f.unexpired() > 0; c.extend(f.now.Add(timing.Lease), true) {
		if c.Due().After(f.now) {
			f.now = c.Due()
		}
		c.Tick(f.now)
		dark = dark || f.now.After(f.leasedUntil)
	}
	return dark
}

func TestAnAgentThatStartsInAnOutageHasAsLongToEndItsRules(t *testing.T) {
	last, f := atSharedEnd(t, 350*time.Millisecond)
	c, err := New(f.now, last.Config)
	if err != nil || endInOutage(c, f) || len(c.shedTenants()) > 0 {
		t.Errorf("it went dark, or shed some tenants: %v", err)
	}
}

func TestNoTenantIsShedForItsExpiredRulesInAnOutage(t *testing.T) {
	c, f := atSharedEnd(t, 900*time.Millisecond)
	if endInOutage(c, f); len(c.shedTenants()) > 0 {
		t.Errorf("it has shed %v", c.shedTenants())
	}
}

func TestARequestBetweenStridesOfExpiryWaitsForNoFurtherOne(t *testing.T) {
	c, f := atSharedEnd(t, time.Second)
	c.Tick(f.now)
	was := f.now
	if c.Tick(f.now); !f.now.Equal(was) || !c.holder.Due.After(was) {
		t.Errorf("it was silent for %v, or has not asked", f.now.Sub(was))
	}
}
