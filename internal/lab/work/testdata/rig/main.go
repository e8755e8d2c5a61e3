// The rig applies commands to a tenant that is near its quotas of rules, sets and blocks, and whose hosts confirm nothing.
// For each command it writes the coverage counters to a folder, and prints that folder's name and the command's charge.
// It does the like for the API's reads. Its arguments are a folder, and "commands" or "reads".
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"reflect"
	"runtime/coverage"
	"slices"
	"time"

	. "github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const fullGroups, rulesInEach = 49, 398

type rig struct {
	*Live
	now       model.Time
	operator  model.TokenID
	tenant    id.Tenant
	tried     map[string]bool // the fields of Edit
	surprises error
}

func (r *rig) apply(c apply.Command) model.Result {
	r.now++
	c.At, c.Actor = r.now, r.operator
	return r.Apply(&c)
}

func (r *rig) must(c apply.Command) model.Result {
	result := r.apply(c)
	if result.Err != nil {
		log.Panic(result.Err)
	}
	return result
}

func (r *rig) edits(edits ...change.Edit) apply.Command {
	return apply.Command{Change: &change.Change{Tenant: r.tenant, Edits: edits}}
}

func measure(name string, act func() (charged int)) {
	count(name, func() { fmt.Println(name, act()) })
}

func count(name string, act func()) {
	dir := filepath.Join(os.Args[1], name)
	err := errors.Join(os.Mkdir(dir, 0o700), coverage.ClearCounters())
	act()
	if err := errors.Join(err, coverage.WriteCountersDir(dir), coverage.WriteMetaDir(dir)); err != nil {
		log.Fatal(err)
	}
}

// try weighs and applies a change, which must get a refusal with the code, or none.
func (r *rig) try(name string, want model.Code, edits ...change.Edit) {
	for field, value := range reflect.ValueOf(edits[0]).Fields() {
		r.tried[field.Name] = r.tried[field.Name] || !value.IsZero()
	}
	measure(name, func() int {
		c := r.edits(edits...)
		impact := c.Impact(r.View)
		if err := r.apply(c).Err; (err == nil) != (want == "") || err != nil && err.Code != want {
			r.surprises = errors.Join(r.surprises, fmt.Errorf("%s: got %#v, want %q", name, err, want))
		}
		return impact.Edits
	})
}

func many[T any](n int, one func(int) T) (all []T) {
	for i := range n {
		all = append(all, one(i))
	}
	return all
}

func group(i int) model.GroupRef { return model.GroupRef{Name: fmt.Sprint("g", i%fullGroups)} }
func vm(i int) model.VMRef       { return model.VMRef{Name: fmt.Sprint("v", i)} }
func set(i int) model.RuleSetID  { return model.RuleSetID(fmt.Sprint("s", i)) }

// rule counts down in the rules' order, since to insert at the front costs most.
func rule(i int) model.RuleSpec {
	return model.RuleSpec{
		Rule:        policy.Rule{Direction: policy.Ingress + policy.Direction(i%2), Proto: policy.TCP, Lo: 443, Hi: 443, CIDR: policy.Addr(12<<24 - i).Network(32)},
		Description: new("a rule"), Term: model.Term{Life: time.Duration(1+i/200%2) * time.Hour},
	}
}

func blocks(set model.RuleSetID, from, n int) *change.BlockList {
	return &change.BlockList{Set: set, Blocks: many(n, func(i int) model.BlockSpec {
		return model.BlockSpec{Flows: policy.Block{Direction: policy.Both, Proto: policy.AnyProto, Hi: 65535, CIDR: policy.Addr(14<<24 - from - i).Network(32)}}
	})}
}

func newRig() *rig {
	r := &rig{Live: New(), now: 1_700_000_000_000, tried: map[string]bool{}}
	r.operator = r.must(apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	for i := range 20 {
		name := fmt.Sprint("h", i)
		h := r.must(apply.Command{EnrolHost: &apply.EnrolHost{Name: name, Capacity: model.Size{CPUs: 1000, MemoryMiB: 1 << 20}, Key: model.HashToken(name)}}).Host
		r.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, Lease: time.Second}}})
	}
	r.must(apply.Command{AddPool: &apply.AddPool{Prefix: policy.Addr(10 << 24).Network(16)}})
	r.must(apply.Command{AddPool: &apply.AddPool{Prefix: policy.Addr(203 << 24).Network(24), Floating: true}})
	quotas := model.DefaultQuotas()
	quotas.Floating = new(fullGroups)
	r.tenant = r.must(apply.Command{CreateTenant: &apply.CreateTenant{Name: "acme", Quotas: &quotas}}).Tenant
	for range 2 {
		v := r.Ledger().Version()
		r.must(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: id.Fleet, Cleared: v, Opened: v}}}})
	}
	for g := range fullGroups {
		r.must(r.edits(change.Edit{CreateGroup: &change.CreateGroup{Name: group(g).Name}}))
		r.must(r.edits(many(model.MaxRuleSets, func(s int) change.Edit {
			return change.Edit{PutRuleSet: &change.PutRuleSet{Group: group(g), Set: set(s), Rules: many(rulesInEach, rule)}}
		})...))
	}
	for from := 0; from < 5*model.MaxVMsPerChange; from += model.MaxVMsPerChange {
		r.must(r.edits(many(model.MaxVMsPerChange, func(i int) change.Edit {
			return change.Edit{CreateVM: &change.CreateVM{Name: vm(from + i).Name, Groups: []model.GroupRef{group(i)}}}
		})...))
	}
	for i := range 3 {
		r.must(r.edits(change.Edit{SetBlocks: blocks("feed", (1+i)*model.MaxBlocks, 9000)}))
	}
	return r
}

// tryEachKind makes changes of n edits of one kind.
func (r *rig) tryEachKind(n int) {
	each := func(name string, want model.Code, edit func(int) change.Edit) {
		r.try(fmt.Sprint(name, "-", n), want, many(n, edit)...)
	}
	fresh := func(i int) string { return fmt.Sprint("fresh", i) }
	each("create-group", "", func(i int) change.Edit {
		return change.Edit{CreateGroup: &change.CreateGroup{Name: fresh(i), Rules: many(2, rule)}}
	})
	each("delete-group", "", func(i int) change.Edit { return change.Edit{DeleteGroup: &model.GroupRef{Name: fresh(i)}} })
	each("delete-used-group", model.CodeInUse, func(i int) change.Edit { return change.Edit{DeleteGroup: new(group(i))} })
	each("update-group", "", func(i int) change.Edit {
		return change.Edit{UpdateGroup: &change.UpdateGroup{Group: group(i), Description: new(fresh(n))}}
	})
	each("remove-rule", "", func(i int) change.Edit {
		return change.Edit{RemoveRule: &change.RemoveRule{Group: group(i), Rule: new(rule(0))}}
	})
	each("add-rule", "", func(i int) change.Edit { return change.Edit{AddRule: &change.AddRule{Group: group(i), Rule: rule(0)}} })
	each("set-rules", "", func(i int) change.Edit {
		return change.Edit{SetRules: &change.SetRules{Group: group(i), Rules: many(rulesInEach, rule)}}
	})
	each("delete-rule-set", "", func(i int) change.Edit {
		return change.Edit{DeleteRuleSet: &change.DeleteRuleSet{Group: group(i), Set: set(0)}}
	})
	each("put-rule-set", "", func(i int) change.Edit {
		return change.Edit{PutRuleSet: &change.PutRuleSet{Group: group(i), Set: set(0), Rules: many(1, rule)}}
	})
	each("add-blocks", "", func(i int) change.Edit { return change.Edit{AddBlocks: blocks(set(i), i, 1)} })
	each("remove-blocks", "", func(i int) change.Edit { return change.Edit{RemoveBlocks: blocks(set(i), i, 1)} })
	each("add-member", "", func(i int) change.Edit { return change.Edit{AddMember: &change.Member{Group: group(i + 1), VM: vm(i)}} })
	each("remove-member", "", func(i int) change.Edit {
		return change.Edit{RemoveMember: &change.Member{Group: group(i + 1), VM: vm(i)}}
	})
	each("create-vm", "", func(i int) change.Edit { return change.Edit{CreateVM: &change.CreateVM{Name: fresh(i)}} })
	each("delete-vm", "", func(i int) change.Edit { return change.Edit{DeleteVM: &model.VMRef{Name: fresh(i)}} })
	each("update-vm", "", func(i int) change.Edit {
		return change.Edit{UpdateVM: &change.UpdateVM{VM: vm(i), Groups: &[]model.GroupRef{group(i + n + 1)}}}
	})
	each("stop-vm", "", func(i int) change.Edit { return change.Edit{StopVM: new(vm(i))} })
	each("recover-vm", model.CodeInvalid, func(i int) change.Edit { return change.Edit{RecoverVM: new(vm(i))} })
	each("reset-disk", model.CodeInvalid, func(i int) change.Edit { return change.Edit{ResetDisk: new(vm(i))} })
	each("import-disk", model.CodeNotFound, func(i int) change.Edit {
		return change.Edit{ImportDisk: &change.ImportDisk{VM: vm(i), Snapshot: model.SnapshotRef{Name: "none"}}}
	})
	each("start-vm", "", func(i int) change.Edit { return change.Edit{StartVM: new(vm(i))} })
	each("reboot-vm", "", func(i int) change.Edit { return change.Edit{RebootVM: new(vm(i))} })
	each("rescue-vm", model.CodeInvalid, func(i int) change.Edit { return change.Edit{RescueVM: &change.RescueVM{VM: vm(i), Image: "none"}} })
	each("unrescue-vm", "", func(i int) change.Edit { return change.Edit{UnrescueVM: new(vm(i))} })
	each("move-vm", "", func(i int) change.Edit { return change.Edit{MoveVM: &change.MoveVM{VM: vm(i), LoseDisk: true}} })
	each("limit-vm", "", func(i int) change.Edit {
		return change.Edit{LimitVM: &change.LimitVM{VM: vm(i), Limits: change.LimitsPatch{DiskIOPS: new(1000 + n)}}}
	})
	each("cut-vm", "", func(i int) change.Edit { return change.Edit{Cut: &change.Cut{VM: new(vm(i))}} })
	each("lift-vm", "", func(i int) change.Edit { return change.Edit{Lift: &change.Lift{VM: new(vm(i))}} })
	each("take", "", func(i int) change.Edit { return change.Edit{Take: &change.Take{VM: new(vm(i))}} })
	taken := many(n, func(i int) policy.Addr { return r.VM(r.tenant, vm(i)).Floating })
	each("attach", "", func(i int) change.Edit { return change.Edit{Attach: &change.Attach{Addr: taken[i], VM: vm(i)}} })
	each("detach", "", func(i int) change.Edit { return change.Edit{Detach: &taken[i]} })
	each("release", "", func(i int) change.Edit { return change.Edit{Release: &taken[i]} })
}

func (r *rig) tryTheLargest() {
	huge := many(model.MaxRulesPerChange, rule)
	r.try("set-blocks-small", "", many(8, func(i int) change.Edit { return change.Edit{SetBlocks: blocks(set(i), i, 1)} })...)
	r.try("set-blocks-whole", "", change.Edit{SetBlocks: blocks("feed", 5*model.MaxBlocks, 9000)})
	r.try("set-blocks-too-often", model.CodeInvalid, many(model.MaxEdits, func(i int) change.Edit { return change.Edit{SetBlocks: blocks(set(i), i, 1)} })...)
	r.try("put-rule-set-often", "", slices.Repeat([]change.Edit{{PutRuleSet: &change.PutRuleSet{Group: group(0), Set: set(0)}}}, 500)...)
	r.try("put-rule-set-huge", model.CodeQuota, change.Edit{PutRuleSet: &change.PutRuleSet{Group: group(0), Set: set(0), Rules: huge}})
	target := r.Group(r.tenant, group(0)).ID
	r.try("remove-from-huge", model.CodeQuota, append([]change.Edit{{SetRules: &change.SetRules{Group: group(0), Rules: huge}}}, many(model.MaxEdits-1, func(i int) change.Edit {
		return change.Edit{RemoveRule: &change.RemoveRule{Group: group(0), ID: model.RuleID(target, huge[i].Rule)}}
	})...)...)
	r.try("remove-rule-4000", "", many(4000, func(i int) change.Edit {
		return change.Edit{RemoveRule: &change.RemoveRule{Group: group(i), Rule: new(rule(i / fullGroups))}}
	})...)
	r.try("create-vm-count", "", change.Edit{CreateVM: &change.CreateVM{Name: "more", Count: model.MaxVMsPerChange}})
	r.try("cut-tenant", "", change.Edit{Cut: &change.Cut{}})
	r.try("lift-tenant", "", change.Edit{Lift: &change.Lift{}})
	r.try("suspend", "", change.Edit{SuspendTenant: &change.SuspendTenant{}})
	r.try("resume", "", change.Edit{ResumeTenant: &change.ResumeTenant{}})
}

// tryExpiries ends some of each group's rules, and then the rest. No scheduler sees these, so each may do about what its window holds.
func (r *rig) tryExpiries() {
	const window = 4096
	for hour := range 2 {
		r.now += model.Time(time.Hour.Milliseconds())
		measure(fmt.Sprint("expiry-", hour), func() int {
			r.must(apply.Command{Expire: new(apply.ExpiryTurns).Next(r.View, r.now)})
			return window
		})
	}
}

func main() {
	if os.Args[2] == "reads" {
		tryReads()
		return
	}
	r := newRig()
	r.tryEachKind(1)
	r.tryEachKind(16)
	r.tryTheLargest()
	r.tryExpiries()
	r.tryLists()
	r.tryRanges()
	if r.surprises != nil {
		log.Fatal(r.surprises)
	}
	for field := range reflect.TypeFor[change.Edit]().Fields() {
		if field.Type.Kind() == reflect.Pointer && field.Name != "IfTaken" && field.Name != "IfQuarantine" && !r.tried[field.Name] {
			log.Fatalf("no change tries %s", field.Name)
		}
	}
}
