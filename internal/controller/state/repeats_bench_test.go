package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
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
	return f
}

// BenchmarkRepeatedEdits weighs and plans changes of the most edits, each of which names the largest object of its kind.
func BenchmarkRepeatedEdits(b *testing.B) {
	f := newFullTenant(b)
	wide, member, last := named("wide0"), &model.VMRef{Name: "member"}, f.Group(f.tenant, named("wide0"))
	lastRule := toName(1, "n199.example")
	for _, r := range last.Rules {
		lastRule = toName(1, f.PeerName(f.tenant, r.Peer)[min(4, len(f.PeerName(f.tenant, r.Peer))):])
	}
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
		c := apply.Command{Actor: f.operator, At: f.now, Change: &change.Change{Tenant: f.tenant, Edits: shape.edits}}
		b.Run(shape.name+"/weigh", func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(c.Impact(f.View).Edits), "edits")
			}
		})
		b.Run(shape.name+"/plan", func(b *testing.B) {
			var refusal *model.Error
			for b.Loop() {
				_, refusal = c.DryRun(f.View)
			}
			if refusal != nil {
				b.Logf("refused at edit %d: %.70s", refusal.Edit, refusal.Message)
			}
		})
	}
}
