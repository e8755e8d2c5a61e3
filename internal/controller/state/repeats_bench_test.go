package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func times[T any](n int, item func(i int) T) (items []T) {
	for i := range n {
		items = append(items, item(i))
	}
	return items
}

func lonelyAddr(i int) policy.Prefix {
	return policy.Prefix{Addr: 11<<24 + policy.Addr(2*i), Bits: 32}
}

// newFullTenant is at the default quota of groups, rules, lists, entries, names and blocks, and has 20,000 VMs in its ranges.
func newFullTenant(b testing.TB) *fixture {
	f := newFixture(b, 0, "10.0.0.0/16")
	for range 4 {
		f.join(f.enrol(model.Size{CPUs: 1 << 16, MemoryMiB: 1 << 26}))
	}
	do := func(edits ...change.Edit) {
		c := f.edits(edits...)
		c.Actor, c.At = f.operator, f.now
		equal(b, "a refusal", f.Apply(&c).Err, nil)
	}
	do(change.Edit{PutList: &change.PutList{Name: "long", Entries: policy.NetworksOf(times(49_000, lonelyAddr)...)}}, change.Edit{AddRange: new(prefix("10.8.0.0/16"))})
	do(times(99, func(i int) change.Edit { return putList(fmt.Sprint("l", i), lonelyAddr(50_000+i).String()) })...)
	for half := range 2 {
		do(times(4990, func(i int) change.Edit { return createGroup(fmt.Sprint("g", half*4990+i), tcp(1, "@long")) })...)
	}
	do(times(10, func(g int) change.Edit {
		return createGroup(fmt.Sprint("wide", g), append(manyRules(200), times(200, func(i int) model.RuleSpec { return toName(1, fmt.Sprintf("n%d.example", 200*g+i)) })...)...)
	})...)
	do(change.Edit{AddBlocks: blocks(times(model.MaxBlocks, func(i int) string { return lonelyAddr(i).String() })...)})
	for n := range 20 {
		do(createVMs(fmt.Sprint("v", n), 1000))
	}
	do(createVM("member", times(10, func(g int) string { return fmt.Sprint("wide", g) })...))
	f.clear(f.tenant)
	return f
}

// BenchmarkRepeatedEdits weighs and applies changes of the most edits, each of which names the largest object of its kind.
func BenchmarkRepeatedEdits(b *testing.B) {
	f := newFullTenant(b)
	wide, member, last := named("wide0"), &model.VMRef{Name: "member"}, f.Group(f.tenant, named("wide0"))
	saved, lastRule := snapshot(b, f.Live), toName(1, strings.TrimPrefix(f.PeerName(f.tenant, last.Rules[len(last.Rules)-1].Peer), domain.Mark))
	ranged, highest := prefix("10.8.0.0/16"), last.Rules[0]
	highest.Lo, highest.Hi = 3998, 3998
	repeat := func(edits ...change.Edit) []change.Edit { return slices.Repeat(edits, model.MaxEdits/len(edits)) }
	each := func(edit func(i int) change.Edit) []change.Edit { return times(model.MaxEdits, edit) }
	for _, shape := range []struct {
		name  string
		edits []change.Edit
	}{
		{"delete a list", repeat(deleteList("long"))},
		{"delete and put a list", repeat(deleteList("long"), putList("long", "192.0.2.0/24"))},
		{"put a list", repeat(putList("long", "192.0.2.0/24"))},
		{"put new lists", each(func(i int) change.Edit { return putList(fmt.Sprint("new", i), "192.0.2.0/24") })},
		{"put and delete new lists", each(func(i int) change.Edit {
			return []change.Edit{putList(fmt.Sprint("new", i/2), "192.0.2.0/24"), deleteList(fmt.Sprint("new", i/2))}[i%2]
		})},
		{"swap a list", []change.Edit{{PutList: &change.PutList{Name: "long", Entries: policy.NetworksOf(times(49_000, func(i int) policy.Prefix { return lonelyAddr(100_000 + i) })...)}}}},
		{"swap all lists", append(times(99, func(i int) change.Edit {
			return change.Edit{PutList: &change.PutList{Name: fmt.Sprint("l", i), Entries: policy.NetworksOf(times(500, func(n int) policy.Prefix { return lonelyAddr(100*n + i) })...)}}
		}), putList("long"))},
		{"swap all names", times(10, func(g int) change.Edit {
			return change.Edit{SetRules: &change.SetRules{Group: named(fmt.Sprint("wide", g)), Rules: times(200, func(i int) model.RuleSpec { return toName(1, fmt.Sprintf("x%d.example", 200*g+i)) })}}
		})},
		{"name a name", each(func(i int) change.Edit {
			return addRule(fmt.Sprint("g", i), toName(1, fmt.Sprint("n", i%2000, ".example")))
		})},
		{"widen a range", []change.Edit{{RemoveRange: &ranged}, {AddRange: new(prefix("10.8.0.0/15"))}}},
		{"create VMs in a range", []change.Edit{createVMs("more", model.MaxVMsPerChange)}},
		{"rename VMs", each(func(i int) change.Edit {
			return change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: fmt.Sprint("v", i/1000, "-", 1+i%1000)}, Name: new(fmt.Sprint("a.b", i))}}
		})},
		{"name a list", each(func(i int) change.Edit { return addRule(fmt.Sprint("g", i), tcp(2, "@long")) })},
		{"add new names", each(func(i int) change.Edit { return addRule(fmt.Sprint("g", i), toName(1, fmt.Sprint("x", i, ".example"))) })},
		{"remove and add a rule", repeat(removeRule("wide0", lastRule), addRule("wide0", lastRule))},
		{"remove and add a rule by id", repeat(change.Edit{RemoveRule: &change.RemoveRule{Group: wide, ID: model.RuleID(last.ID, last.Rules[len(last.Rules)-1])}}, addRule("wide0", lastRule))},
		{"remove by id from a swollen group", slices.Concat([]change.Edit{{SetRules: &change.SetRules{Group: wide, Rules: manyRules(3999)}}},
			repeat(change.Edit{RemoveRule: &change.RemoveRule{Group: wide, ID: model.RuleID(last.ID, highest)}}, addRule("wide0", tcp(3998, "default")))[2:])},
		{"swap timed rules of a swollen group", slices.Concat([]change.Edit{{SetRules: &change.SetRules{Group: wide, Rules: times(3999, func(i int) model.RuleSpec {
			r := lasting(time.Hour, tcp(uint16(i), "default"))
			r.Description = new("x")
			return r
		})}}}, repeat(removeRule("wide0", tcp(0, "default")), addRule("wide0", lasting(time.Hour, tcp(0, "default"))))[2:])},
		{"retime a rule", repeat(addRule("wide0", lasting(time.Hour, tcp(1, "default"))))},
		{"set rules", repeat(change.Edit{SetRules: &change.SetRules{Group: wide, Rules: manyRules(1)}})},
		{"put a rule set", repeat(change.Edit{PutRuleSet: &change.PutRuleSet{Group: wide, Set: "s", Rules: manyRules(1)}})},
		{"rename a group", each(func(i int) change.Edit {
			return change.Edit{UpdateGroup: &change.UpdateGroup{Group: model.GroupRef{ID: last.ID}, Name: new(fmt.Sprint("r", i))}}
		})},
		{"delete groups", each(func(i int) change.Edit { return deleteGroup(fmt.Sprint("g", i)) })},
		{"set blocks", repeat(change.Edit{SetBlocks: blocks("192.0.2.0/24")})},
		{"add and remove a block", repeat(change.Edit{AddBlocks: blocks("192.0.2.0/24")}, change.Edit{RemoveBlocks: blocks("192.0.2.0/24")})},
		{"remove and add a range", repeat(change.Edit{RemoveRange: &ranged}, change.Edit{AddRange: &ranged})},
		{"create and delete a VM", repeat(createVM("brief"), deleteVM("brief"))[:2*model.MaxVMsPerChange]},
		{"delete VMs", each(func(i int) change.Edit { return deleteVM(fmt.Sprint("v", i/1000, "-", 1+i%1000)) })},
		{"give VMs a ttl", each(func(i int) change.Edit {
			return safeguard(fmt.Sprint("v", i/1000, "-", 1+i%1000), change.SafeguardsPatch{Life: new(60)})
		})},
		{"leave and join a group", repeat(removeMember("wide0", "member"), addMember("wide0", "member"))},
		{"join if unchanged", repeat(change.Edit{AddMember: &change.Member{Group: wide, VM: *member, IfGroup: last.Version}})},
		{"quarantine a VM", repeat(change.Edit{Cut: &change.Cut{VM: member}}, change.Edit{Lift: &change.Lift{VM: member}})},
		{"quarantine the tenant", repeat(change.Edit{Cut: &change.Cut{}}, change.Edit{Lift: &change.Lift{}})},
		{"suspend and resume", repeat(change.Edit{SuspendTenant: &change.SuspendTenant{}}, change.Edit{ResumeTenant: &change.ResumeTenant{}})},
	} {
		f.timeChange(b, shape.name, saved, shape.edits)
	}
}

// timeChange weighs a change, and applies it to a copy of the state that was saved.
func (f *fixture) timeChange(b *testing.B, name string, saved []byte, edits []change.Edit) {
	c := apply.Command{Actor: f.operator, At: f.now, Change: &change.Change{Tenant: f.tenant, Edits: edits}}
	b.Run(name+"/weigh", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(c.Impact(f.View).Edits), "edits")
		}
	})
	b.Run(name+"/apply", func(b *testing.B) {
		var refusal *model.Error
		for b.Loop() {
			b.StopTimer()
			s := must(Load(bytes.NewReader(saved)))
			b.StartTimer()
			refusal = s.Apply(&c).Err
		}
		if refusal != nil {
			b.Logf("refused at edit %d: %.70s", refusal.Edit, refusal.Message)
		}
	})

}

// BenchmarkEditsOfManyGuests has changes of the most edits, each of another guest that has a disk and a snapshot.
func BenchmarkEditsOfManyGuests(b *testing.B) {
	f := newFixture(b, 0, "10.0.0.0/16")
	do := func(c apply.Command) {
		c.Actor, c.At = f.operator, f.now
		equal(b, "a refusal", f.Apply(&c).Err, nil)
	}
	quotas := model.DefaultQuotas()
	quotas.Snapshots = new(2 * model.MaxEdits)
	do(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Quotas: quotas}})
	do(apply.Command{AddImage: new(debian)})
	for range 100 {
		f.join(f.enrol(model.Size{CPUs: 1000, MemoryMiB: 1 << 20}))
	}
	for _, h := range f.hostIDs {
		f.noteStore(h, vm.StoreStatus{ID: id.Store(h), Generation: 1, HoldsMiB: 1 << 30})
	}
	do(apply.Command{SetRepository: &apply.SetRepository{Location: bucket}})
	for _, h := range append([]id.Host{f.Repository().Marker}, f.hostIDs...) {
		f.noteStore(h, vm.StoreStatus{ID: id.Store(h), Generation: 1, HoldsMiB: 1 << 30, Repository: vm.RepositoryStatus{Version: f.Repository().Version}})
	}
	each := func(edit func(v model.VMRef) change.Edit) apply.Command {
		return f.edits(times(model.MaxEdits, func(i int) change.Edit { return edit(model.VMRef{Name: fmt.Sprint("v", i)}) })...)
	}
	for i := range model.MaxEdits {
		create := createGuest(fmt.Sprint("v", i))
		create.CreateVM.Host = f.hostIDs[i%25]
		do(f.edits(create))
	}
	work := (&randomCommands{fixture: f}).work
	work(3)
	for v := range f.Freeze().AllVMs() {
		do(apply.Command{CreateSnapshot: &apply.CreateSnapshot{Tenant: f.tenant, VM: model.VMRef{ID: v.ID}, Name: v.Name}})
		taken := f.Capturing(v.ID)
		do(apply.Command{SnapshotReports: []model.SnapshotReport{{Host: v.Host, Status: vm.SnapshotStatus{SnapshotJob: taken.Job(), Stored: vm.Stored{Bytes: 1 << 20}}}}})
	}
	measure := func(name string, edit func(v model.VMRef) change.Edit) {
		f.timeChange(b, name, snapshot(b, f.Live), each(edit).Change.Edits)
	}
	measure("schedule", func(v model.VMRef) change.Edit { return hourly(v.Name, 3) })
	measure("protect", func(v model.VMRef) change.Edit { return protect(v.Name, true) })
	measure("rescue", func(v model.VMRef) change.Edit {
		return change.Edit{RescueVM: &change.RescueVM{VM: v, Image: "debian"}}
	})
	measure("move", func(v model.VMRef) change.Edit { return moveTo(v.Name, 0) })
	measure("delete", func(v model.VMRef) change.Edit { return deleteVM(v.Name) })
	do(each(func(v model.VMRef) change.Edit { return change.Edit{StopVM: &v} }))
	work(1)
	measure("reset", func(v model.VMRef) change.Edit { return change.Edit{ResetDisk: &v} })
	for _, h := range f.hostIDs[:25] {
		lost := []rollout.SessionRef{{Host: h, Session: f.Ledger().Host(h).Latest}}
		do(apply.Command{Rollout: &rollout.Command{Fences: lost, Losses: lost}})
	}
	measure("recover", func(v model.VMRef) change.Edit { return recoverVM(v.Name) })
}
