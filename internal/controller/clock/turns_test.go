package clock

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// crowd adds tenants whose rules all end after a minute.
func (l *leader) crowd(tenants, groups, rules int) {
	var list []state.RuleSpec
	for port := range uint16(rules) {
		list = append(list, state.RuleSpec{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port}, Term: state.Term{Life: time.Minute}})
	}
	var edits []state.Edit
	for g := range groups {
		edits = append(edits, state.Edit{CreateGroup: &state.CreateGroup{Name: fmt.Sprint("g", g), Rules: list}})
	}
	for i := range tenants {
		tenant := l.log(0, state.Command{CreateTenant: &state.CreateTenant{Name: fmt.Sprint("crowd", i)}}).Tenant
		l.log(0, state.Command{Change: &state.Change{Tenant: tenant, Edits: edits}})
	}
}

func TestOtherTenantsExpiriesKeepNoBlock(t *testing.T) {
	l := newLeader(t)
	l.crowd(3, 500, 1)
	l.block(0, state.Term{Expires: state.DateOf(noon.Add(time.Hour))})
	if l.runUntil(time.Hour) || l.NextRuleDeadline() == 0 {
		t.Error("the block is not lifted before the other tenants' rules have all ended")
	}
}

func TestExpiriesAreBoundedAndTakeTurns(t *testing.T) {
	const tenants, groups, rules = 30, 2, 200
	l := newLeader(t)
	l.crowd(tenants, groups, rules)
	turns := map[id.Tenant]int{}
	for l.NextRuleDeadline() != 0 {
		ended := 0
		for _, r := range l.log(time.Hour, state.Command{Expire: l.deadlines.Due(l.State, noon.Add(time.Hour), boot.Add(time.Hour))}).Records {
			turns[r.Tenant] += len(r.Groups)
			ended += rules * len(r.Groups)
		}
		if ended == 0 || ended > 5000 {
			t.Fatalf("one command ends %d rules", ended)
		}
		if most := slices.Max(slices.Collect(maps.Values(turns))); most > 1 && len(turns) < tenants {
			t.Fatalf("one tenant has had %d turns, and only %d have had any", most, len(turns))
		}
	}
}
