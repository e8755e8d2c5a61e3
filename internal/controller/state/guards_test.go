package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// withoutDisk returns a copy of a state in which db names a disk that has no record, as only a bug could leave it.
func (f *fixture) withoutDisk() *Live {
	s := reload(f.t, f.Live)
	s.txn.StoreDisk(model.Diff[model.Disk]{Before: s.Disk(f.vm("db").Disk)})
	return s
}

func TestAPanicInPlanningIsARefusalOnEveryReplica(t *testing.T) {
	f := savedFixture(t)
	command := func(edits ...change.Edit) *apply.Command {
		c := f.edits(edits...)
		c.Actor, c.At, c.IdempotencyKey, c.SentAfter = f.operator, f.now, fmt.Sprint(len(edits)), new(f.Ledger().Version())
		return &c
	}
	replicas := []*Live{f.withoutDisk(), f.withoutDisk()}
	for _, s := range replicas {
		*private[bool](s.applier, "planner.Guarded") = true
		got := s.Apply(command(createGroup("web"), moveTo("db", 0)))
		equal(t, "a refusal with a trace", got.Err != nil && strings.Contains(got.Panic, "(*MoveVM).apply"), true)
		equal(t, "the group of the edit before", s.Group(f.tenant, named("web")), nil)
		again := s.Apply(command(createGroup("web"), moveTo("db", 0)))
		equal(t, "its retry", again.Replayed && again.Err.Code == got.Err.Code && again.Panic == "", true)
		equal(t, "the next change's refusal", s.Apply(command(createGroup("web"))).Err, nil)
	}
	equal(t, "the replicas' results", replicas[0].Results(), replicas[1].Results())
	equal(t, "their states", string(snapshot(t, replicas[0])), string(snapshot(t, replicas[1])))

	defer func() { equal(t, "in a test, planning panics", recover() != nil, true) }()
	f.withoutDisk().Apply(command(moveTo("db", 0)))
}

func TestPlanningStopsAtItsMostSteps(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/16")
	f.join(f.enrol(model.Size{CPUs: 1000, MemoryMiB: 1 << 20}))
	f.change(createVMs("v", 200), createGroup("full", slices.Concat(manyRules(200), times(200, func(i int) model.RuleSpec { return toName(uint16(i), "a.example") }))...))
	sweeps := []change.Edit{{SuspendTenant: &change.SuspendTenant{}}, {ResumeTenant: &change.ResumeTenant{}}}
	f.refused(f.edits(slices.Repeat(sweeps, model.MaxEdits/2)...), model.CodeInvalid, "split it")

	g := f.Group(f.tenant, named("full"))
	dearest := []change.Edit{{RemoveRule: &change.RemoveRule{Group: named("full"), ID: model.RuleID(g.ID, g.Rules[399])}}, addRule("full", toName(199, "a.example"))}
	f.change(slices.Repeat(dearest, model.MaxEdits/2)...)
}

// The work is counted in allocations, which do not depend on the machine.
func TestRepeatedEditsGoThroughAStoredObjectOnce(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(change.Edit{PutList: &change.PutList{Name: "long", Entries: policy.NetworksOf(times(5000, lonelyAddr)...)}}, createGroup("wide", manyRules(200)...))
	f.change(times(200, func(i int) change.Edit { return createGroup(fmt.Sprint("g", i), tcp(1, "@long")) })...)
	const repeats = 100
	relist := []change.Edit{deleteList("long"), putList("long", "192.0.2.0/24")}
	for name, edits := range map[string][]change.Edit{
		"a list that is deleted and put again": relist,
		"a group that is given its rules":      {{SetRules: &change.SetRules{Group: named("wide"), Rules: manyRules(1)}}},
	} {
		once, often := f.edits(edits...), f.edits(slices.Repeat(edits, repeats)...)
		often.Actor = f.operator
		if first, all := once.Impact(f.View), often.Impact(f.View); all.Ops > repeats/10*first.Ops {
			t.Errorf("%s weighs %d ops once, and %d if that is repeated", name, first.Ops, all.Ops)
		}
		allocations := testing.AllocsPerRun(1, func() { equal(t, "the refusal", model.Refusal(often.DryRun(f.View)), nil) })
		if allocations > float64(20*len(often.Change.Edits)) {
			t.Errorf("%s takes %v allocations to plan", name, allocations)
		}
	}
	f.refused(f.edits(append(relist, deleteList("long"))...), model.CodeInUse, "address list long")
	f.refused(f.edits(putList("brief"), addRule("g0", tcp(2, "@brief")), deleteList("brief"), putList("brief")), model.CodeInUse, "address list brief")
}
