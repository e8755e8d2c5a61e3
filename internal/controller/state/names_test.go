package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// toldOfNames gives the policy.Renamed ops of the last command.
func (f *fixture) toldOfNames() (ops []policy.Op) {
	var d policy.Decoder
	for _, e := range f.Ledger().Events().Edits {
		for d.Reset(e.Ops); d.Next(); {
			if d.Op.Kind == policy.Renamed {
				ops = append(ops, d.Op)
			}
		}
	}
	return ops
}

func TestMembersConcernAllHostsOnceAGroupsNameIsUsed(t *testing.T) {
	f := newFixture(t, 8, "10.0.0.0/24")
	f.change(createGroup("web"), createVM("a", "web"), createVM("b", "web"))
	for i := range 16 {
		f.change(createVM(fmt.Sprint("app", i)))
	}
	awaited := func(e change.Edit) int {
		f.change(e)
		hosts, _ := f.Ledger().LastCost()
		return hosts
	}
	equal(t, "hosts awaited before", awaited(removeMember("web", "a")), 1)
	used := f.must(apply.Command{Rollout: &rollout.Command{NamesGroups: f.tenant}}).Version
	equal(t, "hosts awaited after", awaited(removeMember("web", "b")), 8)
	equal(t, "version needed", f.LookUpName(f.tenant, names.Name{Text: "web", Group: true}).MembersFrom, used)
}

func TestHostsHearOfANewDottedNameWhoseParentsExistWithIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("plain"))
	equal(t, "ops for a plain name", len(f.toldOfNames()), 0)
	created := f.change(createVM("DB.West.eu")).Version
	equal(t, "name", string(f.toldOfNames()[0].Name.Text), "db.west.eu")
	equal(t, "last rename", f.Ledger().Naming(f.tenant).RenamedAt, created)
	for n, want := range map[names.Name]bool{{Text: "eu"}: true, {Text: "west.eu"}: true, {Text: "db.west.eu"}: false, {Text: "e"}: false, {Text: "eu", Group: true}: false} {
		equal(t, fmt.Sprint(n, " has children"), f.LookUpName(f.tenant, n).HasChildren, want)
	}
	f.change(change.Edit{DeleteVM: &model.VMRef{Name: "db.west.eu"}})
	equal(t, "children after the deletion", f.LookUpName(f.tenant, names.Name{Text: "eu"}).HasChildren, false)
}

func TestATenantsQuarantineEmptiesItsGroupsNames(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	for _, e := range []change.Edit{{Cut: &change.Cut{}}, {Lift: &change.Lift{}}} {
		f.change(e)
		entered, tells := f.toldOfNames()[0].TellsOfQuarantine()
		equal(t, "hosts are told", tells && entered == (e.Cut != nil), true)
		equal(t, "a lookup says so", f.LookUpName(f.tenant, names.Name{Text: "default", Group: true}).Quarantined, e.Cut != nil)
	}
}

func TestAskingForAnAbsentGroupMakesItsFirstMemberConcernAllHosts(t *testing.T) {
	f, web := newFixture(t, 8, "10.0.0.0/24"), names.Name{Text: "web", Group: true}
	for i := range 16 {
		f.change(createVM(fmt.Sprint("app", i)))
	}
	equal(t, "a VM's name is logged", f.MustNameGroups(f.tenant, names.Name{Text: "web"}), false)
	equal(t, "an absent group's name is logged", f.MustNameGroups(f.tenant, web), true)
	f.must(apply.Command{Rollout: &rollout.Command{NamesGroups: f.tenant}})
	equal(t, "it is logged again", f.MustNameGroups(f.tenant, web), false)
	f.change(createGroup("web"), addMember("web", "app0"))
	hosts, _ := f.Ledger().LastCost()
	equal(t, "hosts awaited", hosts, 8)
}

func TestHostsHearOfADeletedGroupOnlyIfNamesLieAboveIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"), createGroup("web"), createGroup("eu.web"))
	f.must(apply.Command{Rollout: &rollout.Command{NamesGroups: f.tenant}})
	for name, want := range map[string]policy.Effect{"web": {}, "eu.web": {Revokes: true}} {
		f.change(change.Edit{DeleteGroup: &model.GroupRef{Name: name}})
		equal(t, name, f.Ledger().Facts(f.tenant).Effect(f.toldOfNames()), want)
	}
}

func TestNoVMTakesANameOfTheOperatorsAndNoneLosesItsOwn(t *testing.T) {
	f := newFixture(t, 8, "10.0.0.0/16")
	delegation := func(zones ...string) apply.Command {
		return apply.Command{SetNetwork: &apply.SetNetwork{DNSZones: &zones}}
	}
	f.change(createVM("Payroll.Corp"), createVM("db"))
	f.refused(delegation("corp"), model.CodeInvalid, "does not end in .internal")
	f.must(delegation("Corp.internal.", "corp.internal"))
	told, _ := reload(t, f.Live).Ledger().Network()
	equal(t, "what hosts are told", fmt.Sprint(told.Outside.Delegation), fmt.Sprint(policy.Delegation{Zones: []string{"corp"}, Kept: []policy.KeptName{{Tenant: f.tenant, Text: "payroll.corp"}}}))
	for _, e := range []change.Edit{createVM("corp"), createVM("a.b.CORP"), {UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: "db"}, Name: new("db.corp")}}} {
		f.refused(f.edits(e), model.CodeInvalid, "corp.internal are the operator's")
	}
	f.change(change.Edit{DeleteVM: &model.VMRef{Name: "payroll.corp"}}, createVM("acorp"))
	f.change(createVM("payroll.corp"))

	f.must(delegation())
	f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Patch: &apply.QuotaPatch{VMs: new(1000)}}})
	for i := range model.MaxKeptNames {
		f.change(createVM(fmt.Sprint(i, ".corp")))
	}
	f.refused(delegation("corp.internal"), model.CodeInUse, "narrower zones")
	f.must(delegation("mirror.corp.internal"))
}

// newest is a names.Directory that has all that is logged.
type newest struct{ *fixture }

func (d newest) VMAt(t id.Tenant, a policy.Addr) (policy.VM, bool) {
	return d.Ledger().Table(t).Newest(a), true
}

func (d newest) Members(id.Tenant) map[id.Group][]policy.Addr {
	members := map[id.Group][]policy.Addr{}
	for _, v := range slices.Collect(d.AllVMs()) {
		for _, g := range v.Groups {
			members[g] = append(members[g], v.Addr)
		}
	}
	return members
}

func TestAHostFollowsItsNamesByTheOpsAlone(t *testing.T) {
	const seed = 1
	f, rng := newFixture(t, 1, "10.0.0.0/22"), rand.New(rand.NewPCG(seed, 0))
	f.change(createVM("app"))
	f.must(apply.Command{Rollout: &rollout.Command{NamesGroups: f.tenant}})
	book, texts := names.NewBook(newest{f}, rng), []string{"db", "web", "s3.corp", "vm.s3.corp"}
	follow := func() {
		u := policy.Update{Epoch: 1, To: f.Ledger().Version(), Network: new(policy.Network)}
		for _, e := range f.Ledger().Events().Edits {
			u.Edits = append(u.Edits, policy.Edit{Tenant: f.tenant, Ops: e.Ops})
		}
		_ = book.Follow(&u, func(id.Tenant) bool { return true }, func(names.Serial) error { return nil })
	}
	follow()
	var used []names.Name
	for _, text := range texts {
		used = append(used, names.Name{Text: text}, names.Name{Text: text, Group: true})
	}
	for _, n := range used {
		ticket, _ := book.BeginAsking(0, f.tenant)
		book.Learn(ticket, n, f.LookUpName(f.tenant, n))
	}
	given, hadDB := 0, false
	for step := range 1000 {
		a, b := texts[rng.IntN(len(texts))], texts[rng.IntN(len(texts))]
		rename := func(from, to string) change.Edit {
			return change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: from}, Name: &to}}
		}
		dropGroup, makeGroup := []change.Edit{removeMember(a, "app"), {DeleteGroup: &model.GroupRef{Name: a}}}, []change.Edit{createGroup(a), addMember(a, "app")}
		choices := [][]change.Edit{
			{createVM(a)}, {{DeleteVM: &model.VMRef{Name: a}}}, {{DeleteVM: &model.VMRef{Name: a}}, createVM(a)}, {rename(a, b)}, {rename(a, "x"), rename(b, a), rename("x", b)},
			dropGroup, makeGroup, slices.Concat(dropGroup, makeGroup), {{UpdateGroup: &change.UpdateGroup{Group: model.GroupRef{Name: a}, Name: &b}}},
		}
		if f.Apply(&apply.Command{Actor: f.operator, Change: &change.Change{Tenant: f.tenant, Edits: choices[rng.IntN(len(choices))]}}).Err != nil {
			continue
		}
		follow()
		hadDB = hadDB || f.VM(f.tenant, model.VMRef{Name: "db"}) != nil
		for _, n := range used {
			to, got := f.TargetOf(f.tenant, n), book.Resolve(f.tenant, n, 9, book.Head())
			want := newest{f}.Members(f.tenant)[to.Group]
			if to.VM != 0 {
				want = []policy.Addr{to.Addr}
			}
			given += len(want)
			if gone := n == (names.Name{Text: "db"}) && to.VM == 0; gone && hadDB && got.Outcome != names.Absent {
				t.Fatalf("seed %d, step %d: db is gone, and gives %+v", seed, step, got)
			}
			if !slices.Equal(got.Addrs, want) || got.Outcome == names.Absent && f.LookUpName(f.tenant, n).HasChildren {
				t.Fatalf("seed %d, step %d: %v gives %+v, want %v", seed, step, n, got, want)
			}
		}
	}
	equal(t, "names had holders", given > 1000, true)
}
