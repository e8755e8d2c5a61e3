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
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const fullGroups, rulesInEach = 49, 398

type rig struct {
	*Live
	now       Time
	operator  TokenID
	tenant    id.Tenant
	tried     map[string]bool // the fields of Edit
	surprises error
}

func (r *rig) apply(c Command) Result {
	r.now++
	c.At, c.Actor = r.now, r.operator
	return r.Apply(&c)
}

func (r *rig) must(c Command) Result {
	result := r.apply(c)
	if result.Err != nil {
		log.Panic(result.Err)
	}
	return result
}

func (r *rig) edits(edits ...Edit) Command {
	return Command{Change: &Change{Tenant: r.tenant, Edits: edits}}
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
func (r *rig) try(name string, want Code, edits ...Edit) {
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

func group(i int) GroupRef { return GroupRef{Name: fmt.Sprint("g", i%fullGroups)} }
func vm(i int) VMRef       { return VMRef{Name: fmt.Sprint("v", i)} }
func set(i int) RuleSetID  { return RuleSetID(fmt.Sprint("s", i)) }

// rule counts down in the rules' order, since to insert at the front costs most.
func rule(i int) RuleSpec {
	return RuleSpec{
		Rule:        policy.Rule{Direction: policy.Ingress + policy.Direction(i%2), Proto: policy.TCP, Lo: 443, Hi: 443, CIDR: policy.Addr(12<<24 - i).Network(32)},
		Description: new("a rule"), Term: Term{Life: time.Duration(1+i/200%2) * time.Hour},
	}
}

func blocks(set RuleSetID, from, n int) *BlockList {
	return &BlockList{Set: set, Blocks: many(n, func(i int) BlockSpec {
		return BlockSpec{Flows: policy.Block{Direction: policy.Both, Proto: policy.AnyProto, Hi: 65535, CIDR: policy.Addr(14<<24 - from - i).Network(32)}}
	})}
}

func newRig() *rig {
	r := &rig{Live: New(), now: 1_700_000_000_000, tried: map[string]bool{}}
	r.operator = r.must(Command{Genesis: &Genesis{Epoch: 1, Revision: revision.Current}}).Token
	for i := range 20 {
		name := fmt.Sprint("h", i)
		h := r.must(Command{EnrolHost: &EnrolHost{Name: name, Capacity: Size{CPUs: 1000, MemoryMiB: 1 << 20}, Key: HashToken(name)}}).Host
		r.must(Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, Lease: time.Second}}})
	}
	r.must(Command{AddPool: &AddPool{Prefix: policy.Addr(10 << 24).Network(16)}})
	r.must(Command{AddPool: &AddPool{Prefix: policy.Addr(203 << 24).Network(24), Floating: true}})
	quotas := DefaultQuotas()
	quotas.Floating = new(fullGroups)
	r.tenant = r.must(Command{CreateTenant: &CreateTenant{Name: "acme", Quotas: &quotas}}).Tenant
	for range 2 {
		v := r.Ledger().Version()
		r.must(Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: id.Fleet, Cleared: v, Opened: v}}}})
	}
	for g := range fullGroups {
		r.must(r.edits(Edit{CreateGroup: &CreateGroup{Name: group(g).Name}}))
		r.must(r.edits(many(MaxRuleSets, func(s int) Edit {
			return Edit{PutRuleSet: &PutRuleSet{Group: group(g), Set: set(s), Rules: many(rulesInEach, rule)}}
		})...))
	}
	for from := 0; from < 5*MaxVMsPerChange; from += MaxVMsPerChange {
		r.must(r.edits(many(MaxVMsPerChange, func(i int) Edit {
			return Edit{CreateVM: &CreateVM{Name: vm(from + i).Name, Groups: []GroupRef{group(i)}}}
		})...))
	}
	for i := range 3 {
		r.must(r.edits(Edit{SetBlocks: blocks("feed", (1+i)*MaxBlocks, 9000)}))
	}
	return r
}

// tryEachKind makes changes of n edits of one kind.
func (r *rig) tryEachKind(n int) {
	each := func(name string, want Code, edit func(int) Edit) {
		r.try(fmt.Sprint(name, "-", n), want, many(n, edit)...)
	}
	fresh := func(i int) string { return fmt.Sprint("fresh", i) }
	each("create-group", "", func(i int) Edit { return Edit{CreateGroup: &CreateGroup{Name: fresh(i), Rules: many(2, rule)}} })
	each("delete-group", "", func(i int) Edit { return Edit{DeleteGroup: &GroupRef{Name: fresh(i)}} })
	each("delete-used-group", CodeInUse, func(i int) Edit { return Edit{DeleteGroup: new(group(i))} })
	each("update-group", "", func(i int) Edit { return Edit{UpdateGroup: &UpdateGroup{Group: group(i), Description: new(fresh(n))}} })
	each("remove-rule", "", func(i int) Edit { return Edit{RemoveRule: &RemoveRule{Group: group(i), Rule: new(rule(0))}} })
	each("add-rule", "", func(i int) Edit { return Edit{AddRule: &AddRule{Group: group(i), Rule: rule(0)}} })
	each("set-rules", "", func(i int) Edit { return Edit{SetRules: &SetRules{Group: group(i), Rules: many(rulesInEach, rule)}} })
	each("delete-rule-set", "", func(i int) Edit { return Edit{DeleteRuleSet: &DeleteRuleSet{Group: group(i), Set: set(0)}} })
	each("put-rule-set", "", func(i int) Edit {
		return Edit{PutRuleSet: &PutRuleSet{Group: group(i), Set: set(0), Rules: many(1, rule)}}
	})
	each("add-blocks", "", func(i int) Edit { return Edit{AddBlocks: blocks(set(i), i, 1)} })
	each("remove-blocks", "", func(i int) Edit { return Edit{RemoveBlocks: blocks(set(i), i, 1)} })
	each("add-member", "", func(i int) Edit { return Edit{AddMember: &Member{Group: group(i + 1), VM: vm(i)}} })
	each("remove-member", "", func(i int) Edit { return Edit{RemoveMember: &Member{Group: group(i + 1), VM: vm(i)}} })
	each("create-vm", "", func(i int) Edit { return Edit{CreateVM: &CreateVM{Name: fresh(i)}} })
	each("delete-vm", "", func(i int) Edit { return Edit{DeleteVM: &VMRef{Name: fresh(i)}} })
	each("update-vm", "", func(i int) Edit { return Edit{UpdateVM: &UpdateVM{VM: vm(i), Groups: &[]GroupRef{group(i + n + 1)}}} })
	each("stop-vm", "", func(i int) Edit { return Edit{StopVM: new(vm(i))} })
	each("reset-disk", CodeInvalid, func(i int) Edit { return Edit{ResetDisk: new(vm(i))} })
	each("import-disk", CodeNotFound, func(i int) Edit { return Edit{ImportDisk: &ImportDisk{VM: vm(i), Snapshot: SnapshotRef{Name: "none"}}} })
	each("start-vm", "", func(i int) Edit { return Edit{StartVM: new(vm(i))} })
	each("reboot-vm", "", func(i int) Edit { return Edit{RebootVM: new(vm(i))} })
	each("rescue-vm", CodeInvalid, func(i int) Edit { return Edit{RescueVM: &RescueVM{VM: vm(i), Image: "none"}} })
	each("unrescue-vm", "", func(i int) Edit { return Edit{UnrescueVM: new(vm(i))} })
	each("move-vm", "", func(i int) Edit { return Edit{MoveVM: &MoveVM{VM: vm(i), LoseDisk: true}} })
	each("limit-vm", "", func(i int) Edit {
		return Edit{LimitVM: &LimitVM{VM: vm(i), Limits: LimitsPatch{DiskIOPS: new(1000 + n)}}}
	})
	each("cut-vm", "", func(i int) Edit { return Edit{Cut: &Cut{VM: new(vm(i))}} })
	each("lift-vm", "", func(i int) Edit { return Edit{Lift: &Lift{VM: new(vm(i))}} })
	each("take", "", func(i int) Edit { return Edit{Take: &Take{VM: new(vm(i))}} })
	taken := many(n, func(i int) policy.Addr { return r.VM(r.tenant, vm(i)).Floating })
	each("attach", "", func(i int) Edit { return Edit{Attach: &Attach{Addr: taken[i], VM: vm(i)}} })
	each("detach", "", func(i int) Edit { return Edit{Detach: &taken[i]} })
	each("release", "", func(i int) Edit { return Edit{Release: &taken[i]} })
}

func (r *rig) tryTheLargest() {
	huge := many(MaxRulesPerChange, rule)
	r.try("set-blocks-small", "", many(8, func(i int) Edit { return Edit{SetBlocks: blocks(set(i), i, 1)} })...)
	r.try("set-blocks-whole", "", Edit{SetBlocks: blocks("feed", 5*MaxBlocks, 9000)})
	r.try("set-blocks-too-often", CodeInvalid, many(MaxEdits, func(i int) Edit { return Edit{SetBlocks: blocks(set(i), i, 1)} })...)
	r.try("put-rule-set-often", "", slices.Repeat([]Edit{{PutRuleSet: &PutRuleSet{Group: group(0), Set: set(0)}}}, 500)...)
	r.try("put-rule-set-huge", CodeQuota, Edit{PutRuleSet: &PutRuleSet{Group: group(0), Set: set(0), Rules: huge}})
	target := r.Group(r.tenant, group(0)).ID
	r.try("remove-from-huge", CodeQuota, append([]Edit{{SetRules: &SetRules{Group: group(0), Rules: huge}}}, many(MaxEdits-1, func(i int) Edit {
		return Edit{RemoveRule: &RemoveRule{Group: group(0), ID: RuleID(target, huge[i].Rule)}}
	})...)...)
	r.try("remove-rule-4000", "", many(4000, func(i int) Edit {
		return Edit{RemoveRule: &RemoveRule{Group: group(i), Rule: new(rule(i / fullGroups))}}
	})...)
	r.try("create-vm-count", "", Edit{CreateVM: &CreateVM{Name: "more", Count: MaxVMsPerChange}})
	r.try("cut-tenant", "", Edit{Cut: &Cut{}})
	r.try("lift-tenant", "", Edit{Lift: &Lift{}})
	r.try("suspend", "", Edit{SuspendTenant: &SuspendTenant{}})
	r.try("resume", "", Edit{ResumeTenant: &ResumeTenant{}})
}

// tryExpiries ends some of each group's rules, and then the rest. No scheduler sees these, so each may do about what its window holds.
func (r *rig) tryExpiries() {
	const window = 4096
	for hour := range 2 {
		r.now += Time(time.Hour.Milliseconds())
		measure(fmt.Sprint("expiry-", hour), func() int {
			r.must(Command{Expire: new(ExpiryTurns).Next(r.View, r.now)})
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
	if r.surprises != nil {
		log.Fatal(r.surprises)
	}
	for field := range reflect.TypeFor[Edit]().Fields() {
		if field.Type.Kind() == reflect.Pointer && field.Name != "IfTaken" && field.Name != "IfQuarantine" && !r.tried[field.Name] {
			log.Fatalf("no change tries %s", field.Name)
		}
	}
}
