package clock

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// crowd adds tenants whose rules all end after a minute.
func (w *world) crowd(tenants, groups, rules int) {
	var list []model.RuleSpec
	for port := range uint16(rules) {
		list = append(list, model.RuleSpec{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port}, Term: model.Term{Life: time.Minute}})
	}
	var edits []change.Edit
	for g := range groups {
		edits = append(edits, change.Edit{CreateGroup: &change.CreateGroup{Name: fmt.Sprint("g", g), Rules: list}})
	}
	for i := range tenants {
		tenant := w.must(apply.Command{CreateTenant: &apply.CreateTenant{Name: fmt.Sprint("crowd", i)}}).Tenant
		w.must(apply.Command{Change: &change.Change{Tenant: tenant, Edits: edits}})
	}
}

func TestOtherTenantsExpiriesKeepNoBlock(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	w.crowd(3, 500, 1)
	w.change(addBlock(1, model.Term{Expires: model.DateOf(noon.Add(time.Hour))}))
	w.now = noon.Add(time.Hour)
	for range 3 {
		w.endWhatIsDue()
	}
	if w.block(1) != nil || w.NextRuleDeadline() == 0 {
		t.Error("the block is not lifted before the other tenants' rules have all ended")
	}
}

func TestExpiriesAreBoundedAndTakeTurns(t *testing.T) {
	const tenants, groups, rules = 30, 2, 200
	w := newWorld(t, 0, 1, 0)
	w.crowd(tenants, groups, rules)
	w.now = w.now.Add(time.Hour)
	turns := map[id.Tenant]int{}
	for w.NextRuleDeadline() != 0 {
		ended := 0
		for _, r := range w.must(apply.Command{Expire: w.turns.Next(w.View, w.leader.present().Time)}).Records {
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
