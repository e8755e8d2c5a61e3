package state

import (
	"fmt"
	"slices"
	"testing"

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
	awaited := func(e Edit) int {
		f.change(e)
		hosts, _ := f.Ledger().LastCost()
		return hosts
	}
	equal(t, "hosts awaited before", awaited(removeMember("web", "a")), 1)
	used := f.must(Command{Rollout: &rollout.Command{NamesGroups: f.tenant}}).Version
	equal(t, "hosts awaited after", awaited(removeMember("web", "b")), 8)
	equal(t, "version needed", f.LookUpName(f.tenant, names.Name{Text: "web", Group: true}).MembersFrom, used)
}

func TestHostsHearOfANewDottedNameWhoseParentsExistWithIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("plain"))
	equal(t, "ops for a plain name", len(f.toldOfNames()), 0)
	created := f.change(createVM("DB.West.eu")).Version
	equal(t, "digest", f.toldOfNames()[0].Name, names.Name{Text: "west.eu"}.Digest())
	equal(t, "last rename", f.Ledger().Naming(f.tenant).RenamedAt, created)
	for n, want := range map[names.Name]bool{{Text: "eu"}: true, {Text: "west.eu"}: true, {Text: "db.west.eu"}: false, {Text: "e"}: false, {Text: "eu", Group: true}: false} {
		equal(t, fmt.Sprint(n, " has children"), f.LookUpName(f.tenant, n).HasChildren, want)
	}
	f.change(Edit{DeleteVM: &VMRef{Name: "db.west.eu"}})
	equal(t, "children after the deletion", f.LookUpName(f.tenant, names.Name{Text: "eu"}).HasChildren, false)
}

func TestATenantsQuarantineEmptiesItsGroupsNames(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	for _, e := range []Edit{{Cut: &Cut{}}, {Lift: &Lift{}}} {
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
	f.must(Command{Rollout: &rollout.Command{NamesGroups: f.tenant}})
	equal(t, "it is logged again", f.MustNameGroups(f.tenant, web), false)
	f.change(createGroup("web"), addMember("web", "app0"))
	hosts, _ := f.Ledger().LastCost()
	equal(t, "hosts awaited", hosts, 8)
}

func TestHostsHearOfADeletedGroupWhoseNamePassesOn(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"), createGroup("web"), createGroup("next"))
	deletion := Edit{DeleteGroup: &GroupRef{Name: "web"}}
	for _, successor := range []Edit{{UpdateGroup: &UpdateGroup{Group: GroupRef{Name: "next"}, Name: new("Web")}}, createGroup("web")} {
		former := f.LookUpName(f.tenant, names.Name{Text: "web", Group: true}).Target.Group
		f.change(deletion, successor)
		ops := f.toldOfNames()
		equal(t, "hosts are told", slices.ContainsFunc(ops, func(op policy.Op) bool { return op.Group == former }), true)
	}
	f.change(deletion)
	equal(t, "ops for a mere deletion", len(f.toldOfNames()), 0)
}

func TestAStemIsVacantOnlyWithNoVMAtOrBeneathIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("DB.West.eu"), createVM("east.eu"))
	for text, want := range map[string]bool{"a.b.s3.corp": true, "a.north.eu": true, "a.west.eu": false, "db.west.eu": false, "a.east.eu": false, "a": false} {
		equal(t, text, f.LookUpName(f.tenant, names.Name{Text: text}).VacantStem, want)
	}
}
