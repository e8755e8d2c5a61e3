package api_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// Each round begins a holding and a quarantine, corrects the date, and ends both by what was read. The round before has given marks that must be refused.
func TestAMarkOutlastsCorrectionsOfTheDate(t *testing.T) {
	t.Parallel()
	c, ctx, random := apitest.Start(t), t.Context(), rand.New(rand.NewPCG(1, 0))
	acme, a := openTenant(t, c, "acme"), client.QuarantineTarget{VM: "a"}
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/24", Floating: true}))
	lift := func(seen client.SeenQuarantine) []client.Edit {
		return []client.Edit{{LiftQuarantine: &client.LiftQuarantine{QuarantineTarget: a}, IfQuarantine: &seen}}
	}
	c.CorrectDate(time.Minute) // Only the times since a recent setting are dated anew.
	tenant := must(acme.Get(ctx)).Mark
	formerHolding, formerQuarantine := tenant, tenant
	for round := range 12 {
		c.Set(apitest.Faults{ClockOffset: time.Duration(round+1) * time.Second})
		taken := must(acme.TakeAddress(ctx, client.FloatingSpec{})).Results[0]
		must(acme.Quarantine(ctx, client.AddQuarantine{QuarantineTarget: a}))
		seen := must(acme.VM(ctx, "a")).Quarantines[0]
		c.CorrectDate(time.Duration(2+random.IntN(5000)) * time.Second * time.Duration(1-2*random.IntN(2)))
		held, quarantine := must(acme.FloatingAddress(ctx, taken.Address)), must(acme.VM(ctx, "a")).Quarantines[0]
		if held.Taken.Equal(taken.Taken) || held.Mark != taken.Mark || quarantine.Mark != seen.Mark || must(acme.Get(ctx)).Mark != tenant {
			t.Fatalf("round %d: %+v has become %+v, and %+v %+v", round, taken, held, seen, quarantine)
		}
		refusal(t, errOf(acme.Change(ctx, []client.Edit{{ReleaseAddress: held.Address, IfMark: formerHolding}})), client.CodeNotFound)
		refusal(t, errOf(acme.Change(ctx, lift(client.SeenQuarantine{Mark: formerQuarantine}))), client.CodeStale)
		refusal(t, errOf(acme.Change(ctx, lift(client.SeenQuarantine{Mark: "yesterday"}))), client.CodeInvalid, "not a mark")
		if err := acme.Check(ctx, append(lift(client.SeenQuarantine{Since: quarantine.Since}), client.Edit{ReleaseAddress: held.Address, IfTaken: &held.Taken})); err != nil {
			t.Fatalf("round %d: the present dates are refused: %v", round, err)
		}
		must(acme.Change(ctx, append(lift(client.SeenQuarantine{Mark: seen.Mark}), client.Edit{ReleaseAddress: held.Address, IfMark: taken.Mark})))
		formerHolding, formerQuarantine = taken.Mark, seen.Mark
	}
}

// Once the date has been set back, what began just before that shares its date with a later time.
func TestADateThatWasJustReadMatchesAfterTheDateWasSetBack(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme, a := openTenant(t, c, "acme"), client.QuarantineTarget{VM: "a"}
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/24", Floating: true}))
	address := must(acme.TakeAddress(ctx, client.FloatingSpec{})).Results[0].Address
	must(acme.Quarantine(ctx, client.AddQuarantine{QuarantineTarget: a}))
	c.Set(apitest.Faults{ClockOffset: time.Second})
	must(acme.CreateGroup(ctx, client.GroupSpec{Name: "later"}))
	c.CorrectDate(-time.Hour)
	taken, since := must(acme.FloatingAddress(ctx, address)).Taken, must(acme.VM(ctx, "a")).Quarantines[0].Since
	release := func(date time.Time) error {
		return acme.Check(ctx, []client.Edit{{ReleaseAddress: address, IfTaken: &date}})
	}
	lift := func(date time.Time) error {
		return acme.Check(ctx, []client.Edit{{LiftQuarantine: &client.LiftQuarantine{QuarantineTarget: a}, IfQuarantine: &client.SeenQuarantine{Since: date}}})
	}
	if err := errors.Join(release(taken), lift(since)); err != nil {
		t.Errorf("the present dates are refused: %v", err)
	}
	refusal(t, release(taken.Add(time.Millisecond)), client.CodeNotFound)
	refusal(t, lift(since.Add(time.Millisecond)), client.CodeStale)
}
