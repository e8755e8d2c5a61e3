package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func (f *fixture) judge(from, to string, port uint16) policy.Verdict {
	a, b := f.vm(from), f.vm(to)
	flow := policy.Flow{From: policy.End{Addr: a.Addr, VM: a.ID}, To: policy.End{Addr: b.Addr, VM: b.ID}, Proto: policy.TCP, Port: port}
	return f.Ledger().Table(f.tenant).Judge(flow)
}

func TestNewTenantIsClosedToIngressAndOpenToEgress(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.change(createVM("a"), createVM("b"), change.Edit{CreateVM: &change.CreateVM{Name: "bare", NoGroups: true}})
	equal(t, "between defaults", f.judge("a", "b", 80), policy.NoIngressRule)
	equal(t, "from no group", f.judge("bare", "b", 80), policy.NoEgressRule)
	f.change(addRule("default", tcp(80, "default")))
	equal(t, "once opened", f.judge("a", "b", 80), policy.Allow)
	f.refused(f.edits(deleteGroup("default")), model.CodeConflict)
	f.refused(f.edits(renameGroup("default", "other")), model.CodeConflict)
}

func TestBadEditsAreRefusedWhole(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("web", tcp(80, "web")), createVM("a"))
	portOnAny, backwards := allowAll, tcp(80, "web")
	portOnAny.Rule.Lo, portOnAny.Rule.Hi, backwards.Rule.Lo = 8080, 8080, 90
	for _, c := range []struct {
		edit  change.Edit
		code  model.Code
		field string
		words []string
	}{
		{addRule("web", tcp(1, "10.0.0.1/8")), model.CodeInvalid, "rule.peer", []string{"10.0.0.0/8", "10.0.0.1/32"}},
		{addRule("web", portOnAny), model.CodeInvalid, "rule.ports", nil},
		{addRule("web", backwards), model.CodeInvalid, "rule.ports", []string{"write 80-90"}},
		{addRule("web", model.RuleSpec{}), model.CodeInvalid, "rule.direction", nil},
		{change.Edit{SetRules: &change.SetRules{Group: named("web"), Rules: []model.RuleSpec{tcp(1, "web"), tcp(2, "nobody")}}}, model.CodeNotFound, "rules[1].peer", []string{"nobody"}},
		{removeRule("web", tcp(81, "web")), model.CodeNotFound, "rule", []string{"ingress tcp/81 from web"}},
		{createGroup(" WEB "), model.CodeNameTaken, "name", nil},
		{createGroup("<b>"), model.CodeInvalid, "name", nil},
		{createGroup("g-0000abcd"), model.CodeInvalid, "name", []string{"id"}},
		{createGroup("10.0.0.1"), model.CodeInvalid, "name", []string{"address"}},
		{createVM(strings.Repeat("x", 64)), model.CodeInvalid, "name", []string{"63"}},
		{createVM("b", "web", "nobody"), model.CodeNotFound, "groups[1]", nil},
		{createVMs("b", model.MaxVMsPerChange+1), model.CodeInvalid, "count", nil},
		{change.Edit{CreateVM: &change.CreateVM{Size: model.Size{CPUs: -1}}}, model.CodeInvalid, "cpus", nil},
		{change.Edit{CreateVM: &change.CreateVM{Labels: map[string]string{"k": "a\x1b[2J"}}}, model.CodeInvalid, "labels.k", nil},
		{change.Edit{CreateVM: &change.CreateVM{SSHKeys: []string{"ssh-ed25519 AAAA\nruncmd: []"}}}, model.CodeInvalid, "ssh_keys", nil},
		{change.Edit{CreateVM: &change.CreateVM{UserData: "\xff"}}, model.CodeInvalid, "user_data", nil},
		{change.Edit{CreateVM: &change.CreateVM{Image: "none"}}, model.CodeNotFound, "image", nil},
		{change.Edit{StartVM: &model.VMRef{Name: "a"}, Force: true}, model.CodeInvalid, "force", []string{"stop"}},
		{change.Edit{}, model.CodeInvalid, "", nil},
	} {
		err := f.refused(f.edits(addRule("web", tcp(443, "web")), c.edit), c.code, c.words...)
		equal(t, err.Message, fmt.Sprint(err.Edit, err.Field), fmt.Sprint(2, c.field))
	}
	f.refused(f.edits(make([]change.Edit, model.MaxEdits+1)...), model.CodeInvalid, "limit")
}

func TestAnotherTenantsObjectsLookMissing(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	theirs, victim := f.change(createGroup("web"), addRule("web", allowAll), createVM("a", "web")), f.tenant
	f.tenant = f.newTenant("other")
	f.change(createGroup("web", allowAll), createVM("a"))
	token := f.tenantToken(f.tenant)
	group, v := model.GroupRef{ID: theirs.Groups[0]}, model.VMRef{ID: theirs.VMs[0]}
	peer := allowAll
	peer.Rule.Peer = group.ID
	for _, e := range []change.Edit{
		{DeleteGroup: &group}, {DeleteVM: &v}, addRule("web", peer),
		{RemoveRule: &change.RemoveRule{Group: named("web"), ID: theirs.Rules[0]}},
		{AddMember: &change.Member{Group: named("web"), VM: v}}, {AddMember: &change.Member{Group: group, VM: model.VMRef{Name: "a"}}},
	} {
		f.refused(apply.Command{Actor: token, Change: f.edits(e).Change}, model.CodeNotFound)
	}
	f.refused(apply.Command{Actor: token, Change: &change.Change{Tenant: victim}}, model.CodeNotFound, "no tenant")
	equal(t, "group", f.Group(f.tenant, group), nil)
	equal(t, "VM", f.VM(f.tenant, v), nil)
	equal(t, "VM by address", f.VMAt(f.tenant, theirs.Addrs[0]), nil)
	equal(t, "its owner's VM by address", f.VMAt(victim, theirs.Addrs[0]).ID, v.ID)
	equal(t, "members", len(f.Members(f.tenant, group.ID, "", 10).Items), 0)
}

func TestRulesAreASetInEachGroup(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	rule := tcp(0, "0.0.0.0/0")
	made := f.change(createGroup("g"), createGroup("h", rule, rule), addRule("g", rule), addRule("g", rule), createVM("a"), createVM("b", "g", "h"))
	equal(t, "ids of one rule", made.Rules[0], made.Rules[1])
	equal(t, "rules", len(f.group("g").Rules)+len(f.group("h").Rules), 2)
	before := f.group("h")
	f.change(change.Edit{RemoveRule: &change.RemoveRule{Group: named("g"), ID: made.Rules[0]}}, change.Edit{SetRules: &change.SetRules{Group: named("h"), Rules: []model.RuleSpec{{Rule: before.Rules[0]}}}})
	equal(t, "the other copy, while the removal rolls out", f.judge("a", "b", 0), policy.Allow)
	equal(t, "port zero is one port", f.judge("a", "b", 1), policy.NoIngressRule)
	alike(t, "a group set to what it was", f.group("h"), before)
}

func TestGroupsThatReferToEachOther(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	h := f.change(createGroup("g"), createGroup("h", tcp(1, "g")), addRule("g", tcp(1, "h")), createVM("a", "g")).Groups[1]
	f.refused(f.edits(deleteGroup("g")), model.CodeInUse, "rules in h", "members a")
	f.change(renameGroup("h", "old"), createGroup("h"))
	equal(t, "the peer after its name is reused", f.group("g").Rules[0].Peer, h)
	f.refused(f.edits(addRule("default", tcp(1, "h")), deleteGroup("h")), model.CodeInUse, "default")
	f.refused(f.edits(createVM("b", "h"), deleteGroup("h")), model.CodeInUse, "members b")
	f.change(deleteGroup("g"), deleteGroup("old"), removeMember("default", "a"), deleteVM("a"))
	equal(t, "groups", f.Counts().Groups, 2)
}

func TestConditionalChanges(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	read := f.change(createGroup("web"), createVM("a")).Version
	joined := f.change(createVM("b", "web")).Version
	ifRead := func(e change.Edit) change.Edit { e.IfVersion = read; return e }
	c := f.edits(ifRead(addRule("web", allowAll)), ifRead(addRule("web", tcp(1, "web"))), ifRead(addMember("web", "a")))
	c.Change.IfPolicy = read
	f.refused(c, model.CodeVersionMismatch, "policy")
	c.Change.IfPolicy = joined
	f.must(c)
	f.refused(c, model.CodeVersionMismatch, "policy")
	f.refused(f.edits(ifRead(deleteGroup("web"))), model.CodeVersionMismatch, "group web")
	f.refused(f.edits(ifRead(deleteVM("a"))), model.CodeVersionMismatch, "VM a")
}

func TestDryRunShowsTheNetEffect(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("web", tcp(80, "web"), tcp(22, "web")))
	before := snapshot(t, f.Live)
	c := f.edits(createVM("gone"), deleteVM("gone"), change.Edit{SetRules: &change.SetRules{Group: named("web"), Rules: []model.RuleSpec{tcp(22, "web"), tcp(443, "web")}}})
	c.Actor = f.operator
	preview, err := c.DryRun(f.View)
	equal(t, "refusal", err, nil)
	var ops []string
	for _, op := range preview.Ops {
		ops = append(ops, fmt.Sprint(op.Kind, op.Rule.Lo))
	}
	equal(t, "ops", slices.Equal(ops, []string{fmt.Sprint(policy.RemoveRule, 80), fmt.Sprint(policy.AddRule, 443)}), true)
	equal(t, "diffs", [2]int{len(preview.Groups), len(preview.VMs)}, [2]int{1, 0})
	equal(t, "unchanged", slices.Equal(snapshot(t, f.Live), before), true)
}

func TestQuotasRefuseOnlyGrowth(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("web", tcp(1, "web"), tcp(2, "web"), tcp(3, "web")), createGroup("db"), createVM("a", "web"), createVM("b"))
	quotas := model.Quotas{VMs: 3, CPUs: 4, MemoryMiB: 4096, Groups: 3, Rules: 5, RulesPerGroup: 2, GroupsPerVM: 1, MembersPerGroup: 1}
	f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Quotas: quotas}})
	for words, c := range map[string]apply.Command{
		"4 ingress rules": f.edits(addRule("web", allowAll)),
		"6 rules":         f.edits(addRule("db", allowAll), addRule("db", tcp(1, "db"))),
		"4 groups":        f.edits(createGroup("more")),
		"2 groups":        f.edits(addMember("db", "a")),
		"2 members":       f.edits(createVM("c", "web")),
		"4 VMs":           f.edits(change.Edit{CreateVM: &change.CreateVM{Count: 2, NoGroups: true}}),
		"5 CPUs":          f.edits(change.Edit{CreateVM: &change.CreateVM{Size: model.Size{CPUs: 3}, NoGroups: true}}),
		"5120 MiB":        f.edits(change.Edit{CreateVM: &change.CreateVM{Size: model.Size{MemoryMiB: 4096}, NoGroups: true}}),
	} {
		f.refused(c, model.CodeQuota, words)
	}
	f.change(addRule("web", tcp(4, "web")), removeRule("web", tcp(1, "web")), addMember("db", "a"), removeMember("web", "a"))
	quotas.GroupsPerVM = model.MaxGroupsPerVM + 1
	f.refused(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Quotas: quotas}}, model.CodeInvalid)
}

func TestARepeatedEditWaitsForTheFirst(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"), createGroup("web", tcp(1, "web")))
	f.clear(f.tenant)
	f.change(removeMember("default", "a"))
	again := f.change(removeMember("default", "a")).Version
	equal(t, "a repeated revocation, with the first pending", f.Enforced(f.tenant, again), false)
	f.clear(f.tenant)
	equal(t, "a repeated revocation", f.Enforced(f.tenant, again), true)

	f.change(addRule("web", allowAll))
	again = f.change(addRule("web", allowAll), removeRule("web", tcp(1, "web"))).Version
	f.must(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: f.tenant, Cleared: again}}}})
	equal(t, "a repeated grant, with the first not open", f.Enforced(f.tenant, again), false)
	f.clear(f.tenant)
	equal(t, "a repeated grant", f.Enforced(f.tenant, again), true)
	equal(t, "no effect, with nothing pending", f.Enforced(f.tenant, f.change().Version), true)
}

func TestAFullWindowTakesOnlyRevocations(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	quotas := model.DefaultQuotas()
	quotas.Rules = 250_000 // enough to fill the window
	f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Quotas: quotas}})
	rules := make([]model.RuleSpec, 200)
	for i := range rules {
		rules[i] = tcp(uint16(i), "0.0.0.0/0")
	}
	for n := 0; !f.Ledger().Full(f.tenant); n++ {
		f.change(createGroup(fmt.Sprint("g", n), rules...))
	}
	equal(t, "a grant", f.run(f.edits(createVM("a"))).Err.Code, model.CodeWindowFull)
	f.change(removeRule("g0", rules[0]), deleteGroup("g1"))
	f.clear(f.tenant)
	f.change(createVM("a"))
}

func TestPagesSurviveChurn(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	made := f.change(createVMs("m", 9))
	var names []string
	for page := f.VMs(f.tenant, "", 3, nil); ; page = f.VMs(f.tenant, page.Next, 3, nil) {
		for _, v := range page.Items {
			names = append(names, v.Name)
		}
		if page.Next == "" {
			break
		}
		f.change(deleteVM(page.Items[2].Name), createVM("a"+page.Items[2].Name, "default"))
	}
	equal(t, "VMs", strings.Join(names, " "), "m-1 m-2 m-3 m-4 m-5 m-6 m-7 m-8 m-9")

	var members []id.VM
	for cursor := ""; len(members) == 0 || cursor != ""; {
		page := f.Members(f.tenant, f.group("default").ID, cursor, 2)
		for _, v := range page.Items {
			members = append(members, v.ID)
		}
		cursor = page.Next
	}
	equal(t, "members in order", slices.IsSorted(members) && len(slices.Compact(members)) == len(made.VMs), true)
}
