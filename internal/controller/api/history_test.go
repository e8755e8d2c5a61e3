package api_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func trail(t *testing.T, tenant *client.TenantClient, q client.AuditQuery) (texts []string) {
	t.Helper()
	for _, e := range must(client.All(tenant.Audit(t.Context(), q))) {
		for _, d := range e.Details {
			texts = append(texts, d.Text)
		}
	}
	return texts
}

// tick returns a time that is after all earlier changes and before all later ones.
func tick() time.Time {
	time.Sleep(2 * time.Millisecond)
	defer time.Sleep(2 * time.Millisecond)
	return time.Now()
}

func TestAuditShowsExactlyWhatChanged(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme, other := c.NewTenant("acme"), c.NewTenant("other")
	must(other.Apply(ctx, twoTiers))
	must(acme.Apply(ctx, twoTiers))
	address := must(acme.CreateVM(ctx, client.VMSpec{Name: "a", Groups: []client.GroupID{"db"}})).Results[0].Address
	_, ci := mint(t, acme.Client, client.TokenSpec{Name: "ci"})
	middle := tick()
	must(ci.Tenant(client.Self).Change(ctx, []client.Edit{{UpdateVM: &client.UpdateVM{VM: "a", VMPatch: client.VMPatch{Groups: &[]client.GroupID{"web"}}}}}))
	must(acme.Apply(ctx, "groups: {web: {rules: [ingress tcp/80-90 from 0.0.0.0/0, ingress tcp/22 from web]}}"))
	must(acme.DeleteVM(ctx, "a"))

	const size = ": cpus 1, memory_mib 512"
	left, joined := "remove VM a from group db", "add VM a to group web"
	for _, try := range []struct {
		q    client.AuditQuery
		want []string
	}{
		{client.AuditQuery{Since: middle}, []string{
			left, joined, "revoke egress tcp/5432 to db in group web", "allow ingress tcp/22 from web in group web",
			"delete group db", "revoke ingress tcp/5432 from web in group db", "delete VM a at " + address + size, "remove VM a from group web",
		}},
		{client.AuditQuery{Group: "DB", Until: middle}, []string{"create group db", `describe group db as "orders: the only copy"`, "allow ingress tcp/5432 from web in group db", "add VM a to group db"}},
		{client.AuditQuery{VM: "a", Group: "db", NewestFirst: true}, []string{left, "add VM a to group db"}},
		{client.AuditQuery{Token: "ci"}, []string{left, joined}},
		{client.AuditQuery{Address: address}, []string{"create VM a at " + address + size, "delete VM a at " + address + size}},
		{client.AuditQuery{Token: other.Token.ID}, nil},
	} {
		if got := trail(t, acme.TenantClient, try.q); !slices.Equal(got, try.want) {
			t.Errorf("%+v gives %q, want %q", try.q, got, try.want)
		}
	}
	if got := trail(t, other.TenantClient, client.AuditQuery{Address: address}); got != nil {
		t.Errorf("another tenant sees %q", got)
	}
	refusal(t, errOf(client.All(acme.Audit(ctx, client.AuditQuery{Group: "never"}))), client.CodeNotFound)
}

func TestTheTrailTellsAnOperatorFromATenantAndOutlivesTheTenant(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	_, impostor := mint(t, acme.Client, client.TokenSpec{Name: "first-operator"})
	first := must(impostor.Tenant(client.Self).CreateGroup(ctx, group("a")))
	must(c.Operator.Tenant("acme").CreateGroup(ctx, group("b")))
	must(c.Operator.Tenant(acme.ID).DeleteWithVMs(ctx))
	got := must(client.All(c.Operator.Tenant(acme.ID).Audit(ctx, client.AuditQuery{After: first.Version - 1})))
	if len(got) != 3 || got[0].ActorName != got[1].ActorName || got[0].ActorRole != client.RoleTenant || got[1].ActorRole != client.RoleOperator || got[2].Summary != "delete the tenant" {
		t.Errorf("the trail is %+v", got)
	}
}

func TestPagesOfTheTrailMissNothing(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	c.NewTenant("a") // two records at one version
	c.NewTenant("b")
	me := must(c.Operator.WhoAmI(ctx)).ID
	for _, order := range []string{"oldest", "newest"} {
		want := must(client.All(c.Operator.Audit(ctx, client.AuditQuery{Token: me, NewestFirst: order == "newest"})))
		var got []client.AuditEntry
		for cursor := ""; cursor != "" || got == nil; {
			var page client.AuditPage
			must(0, c.Operator.Do(ctx, http.MethodGet, fmt.Sprintf("/v1/audit?limit=1&token=%s&order=%s&cursor=%s", me, order, cursor), nil, &page))
			got, cursor = append(got, page.Items...), page.Next
		}
		if a, b := must(json.Marshal(got)), must(json.Marshal(want)); len(want) != 10 || string(a) != string(b) {
			t.Errorf("one at a time, %s first:\n%s\nwant\n%s", order, a, b)
		}
	}
}

func TestCallsThatChangeNothingLeaveNoEntry(t *testing.T) {
	c, acme := withVM(t)
	ctx, op := t.Context(), c.Operator
	me := must(op.WhoAmI(ctx)).ID
	calls := func() {
		must(op.Tenant("acme").Change(ctx, []client.Edit{
			{AddRule: &client.AddRule{Group: "web", Rule: rule("ingress tcp/1 from web")}}, {AddMember: &client.Member{Group: "web", VM: "a"}}, {StopVM: "a"},
			{CreateGroup: &client.GroupSpec{Name: "brief"}}, {DeleteGroup: "brief"},
		}))
		must(op.Tenant("acme").Apply(ctx, must(acme.Export(ctx)).File))
		must(op.Tenant(acme.ID).SetQuota(ctx, client.Quota{VMs: new(7)}))
		must(op.AddImage(ctx, client.Image{Name: "i", URL: "https://example.com/i", SHA256: strings.Repeat("1", 64)}))
		must(op.CordonHost(ctx, "host-3"))
		must(op.DrainHost(ctx, "host-3", client.DrainRequest{}))
		must(op.RevokeHost(ctx, "host-3", client.NoWait()))
		refusal(t, errOf(op.Tenant("acme").DeleteVM(ctx, "none")), client.CodeNotFound)
	}
	calls()
	before := len(must(client.All(op.Audit(ctx, client.AuditQuery{Token: me}))))
	calls()
	if after := must(client.All(op.Audit(ctx, client.AuditQuery{Token: me}))); len(after) != before {
		t.Errorf("they left %+v", after[before:])
	}
}

func TestAHistoryThatHasLostItsStartSaysSo(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	early, start := must(acme.AddRule(ctx, "web", rule("ingress tcp/1 from web"))).Version, tick()
	c.History.Flush()
	c.History.Prune(time.Now(), 0)
	c.History.Prune(time.Now().Add(91*24*time.Hour), 91*24*time.Hour)
	tick()
	late := must(acme.AddRule(ctx, "web", rule("ingress tcp/2 from web"))).Version
	since := tick()
	young := c.NewTenant("young")

	var gaps []client.HistoryGap
	note := func(gap client.HistoryGap) { gaps = append(gaps, gap) }
	if got := trail(t, acme.TenantClient, client.AuditQuery{OnMissing: note}); len(got) != 1 || len(gaps) != 1 || gaps[0].Through != late-1 {
		t.Errorf("the trail is %q, and lacks %+v", got, gaps)
	}
	trail(t, young.TenantClient, client.AuditQuery{OnMissing: note})
	trail(t, acme.TenantClient, client.AuditQuery{Since: since, OnMissing: note})
	if len(gaps) != 1 {
		t.Errorf("whole ranges lack %+v", gaps[1:])
	}
	for _, at := range []client.Moment{client.AtVersion(early), client.AtTime(start)} {
		refusal(t, errOf(acme.ExplainAt(ctx, at, "a", "192.0.2.1", "tcp/1")), client.CodeNoHistory)
		refusal(t, errOf(c.Operator.AddressOwnerAt(ctx, at, "10.64.0.0")), client.CodeNoHistory)
	}
	must(acme.ExplainAt(ctx, client.AtVersion(late-1), "a", "192.0.2.1", "tcp/1"))
	refusal(t, errOf(acme.ExplainAt(ctx, client.AtVersion(late+1000), "a", "192.0.2.1", "tcp/1")), client.CodeInvalid)
	refusal(t, errOf(acme.ExplainAt(ctx, client.AtTime(time.Now().Add(time.Hour)), "a", "192.0.2.1", "tcp/1")), client.CodeInvalid, "future")
}

func TestAFloodDoesNotHideWhoHeldOtherTenantsAddresses(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	quiet, loud := c.NewTenant("quiet"), c.NewTenant("loud")
	held := map[string]string{}
	for name, tenant := range map[string]*apitest.Tenant{"kept": quiet, "deleted": quiet, "loud": loud} {
		held[name] = must(tenant.CreateVM(ctx, client.VMSpec{Name: name})).Results[0].Address
	}
	moments := []client.Moment{client.AtVersion(must(c.Operator.Status(ctx)).Version), client.AtTime(tick())}
	must(quiet.DeleteVM(ctx, "deleted"))
	must(loud.DeleteVM(ctx, "loud"))
	for i := range 20 {
		rules := make([]client.Rule, 50)
		for port := range rules {
			rules[port] = rule(fmt.Sprintf("ingress tcp/%d from default", 50*i+port))
			rules[port].Description = new(strings.Repeat("d", 255))
		}
		must(loud.Change(ctx, []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "default", GroupPatch: client.GroupPatch{Rules: &rules}}}}))
		c.History.Flush()
		c.History.Prune(time.Now(), 0)
	}
	for _, at := range moments {
		for _, name := range []string{"kept", "deleted"} {
			if got := must(c.Operator.AddressOwnerAt(ctx, at, held[name])); got.VMName != name {
				t.Errorf("at %s the address of %s was with %+v", at, name, got)
			}
		}
		refusal(t, errOf(c.Operator.AddressOwnerAt(ctx, at, held["loud"])), client.CodeNoHistory)
	}
}

func TestThePastSaysWhatWasStillRollingOut(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.AddRule(ctx, "web", rule("ingress tcp/1 from 0.0.0.0/0"), client.NoWait()))
	during := tick()
	c.Set(apitest.Faults{})
	after := tick()
	for at, want := range map[time.Time]bool{during: false, after: true} {
		if got := must(acme.ExplainAt(ctx, client.AtTime(at), "192.0.2.1", "a", "tcp/1")); got.InForce != want {
			t.Errorf("got %+v, want in force: %v", got, want)
		}
	}
}

func TestThePastHasThePoolsOfItsTime(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	must(acme.AddRule(ctx, "web", rule("egress tcp/1 to 0.0.0.0/0")))
	must(c.Operator.OpenNetwork(ctx, "10.70.0.0/16"))
	before := tick()
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "10.70.0.0/24"}))
	for at, want := range map[time.Time]bool{before: true, tick(): false} {
		if got := must(acme.ExplainAt(ctx, client.AtTime(at), "a", "10.70.0.1", "tcp/1")); got.Allowed != want {
			t.Errorf("got %+v, want allowed: %v", got, want)
		}
	}
}

func TestThePastHasTheMachinesOfItsTime(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	must(acme.AddRule(ctx, "web", rule("egress tcp/1 to 0.0.0.0/0")))
	allowed := map[time.Time][2]bool{tick(): {true, true}}
	c.AddHost("host-4")
	allowed[tick()] = [2]bool{false, true}
	controller := &model.Controller{Node: 70, Name: "ctl", APIAddr: "192.0.2.7:1", HostsAddr: "192.0.2.7:2", PeerAddr: "192.0.2.7:3"}
	must(c.Submit(ctx, &apply.Command{PutController: controller}))
	allowed[tick()] = [2]bool{false, false}
	must(c.Operator.RevokeHost(ctx, "host-4", client.NoWait()))
	c.Fence("host-4")
	c.Fence("host-4")
	must(0, c.Operator.RemoveHost(ctx, "host-4"))
	allowed[tick()] = [2]bool{true, false}
	must(c.Submit(ctx, &apply.Command{RemoveController: &apply.RemoveController{Node: 70}}))
	for at, want := range allowed {
		for i, to := range []string{"198.18.0.4", "192.0.2.7"} {
			if got := must(acme.ExplainAt(ctx, client.AtTime(at), "a", to, "tcp/1")); got.Allowed != want[i] || !got.InForce {
				t.Errorf("to %s: got %+v, want allowed: %v", to, got, want[i])
			}
		}
	}
}

func randomEdit(r *rand.Rand) client.Edit {
	g := func() client.GroupID { return client.GroupID(fmt.Sprint("g", r.IntN(4))) }
	v := func() client.VMID { return client.VMID(fmt.Sprint("v", r.IntN(4))) }
	floating := fmt.Sprint("203.0.113.", r.IntN(2))
	peer := []client.GroupID{g(), "0.0.0.0/0"}[r.IntN(2)]
	some := rule(fmt.Sprintf([]string{"ingress tcp/%d from %s", "egress tcp/%d to %s"}[r.IntN(2)], r.IntN(2), peer))
	target := client.QuarantineTarget{VM: v()}
	if r.IntN(3) == 0 {
		target = client.QuarantineTarget{WholeTenant: true}
	}
	add, lift := client.Edit{AddRule: &client.AddRule{Group: g(), Rule: some}}, client.Edit{LiftQuarantine: &client.LiftQuarantine{QuarantineTarget: target}}
	create := client.Edit{CreateVM: &client.VMSpec{Name: string(v()), Groups: []client.GroupID{g()}}}
	edits := []client.Edit{
		add, add, add, add, lift, lift, lift, create, create,
		{CreateGroup: &client.GroupSpec{Name: string(g())}}, {DeleteGroup: g()}, {DeleteVM: v()},
		{UpdateGroup: &client.UpdateGroup{Group: g(), GroupPatch: client.GroupPatch{Name: new(string(g()))}}},
		{UpdateGroup: &client.UpdateGroup{Group: g(), GroupPatch: client.GroupPatch{Rules: &[]client.Rule{some}}}},
		{UpdateVM: &client.UpdateVM{VM: v(), VMPatch: client.VMPatch{Name: new(string(v()))}}},
		{RemoveRule: &client.RemoveRule{Group: g(), Rule: &some}},
		{AddMember: &client.Member{Group: g(), VM: v()}}, {RemoveMember: &client.Member{Group: g(), VM: v()}},
		{Quarantine: &client.AddQuarantine{QuarantineTarget: target}},
		{TakeAddress: &client.FloatingSpec{}}, {AttachAddress: &client.AttachAddress{Address: floating, VM: v()}}, {DetachAddress: floating}, {ReleaseAddress: floating},
	}
	return edits[r.IntN(len(edits))]
}

func TestThePastAnswersAsThePresentDid(t *testing.T) {
	t.Parallel()
	c, ctx, r := apitest.Start(t), t.Context(), rand.New(rand.NewPCG(1, 2))
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/31", Floating: true}))
	ids := []client.TenantID{c.NewTenant("a").ID, c.NewTenant("b").ID}
	address := func() string {
		return []string{"203.0.113.0", "203.0.113.1", "192.0.2.1", fmt.Sprint("10.64.0.", r.IntN(20))}[r.IntN(4)]
	}
	end := func() string {
		return []string{address(), fmt.Sprint("v", r.IntN(4)), fmt.Sprint("v", r.IntN(4))}[r.IntN(3)]
	}
	type probe struct {
		ask  func(client.Moment) string
		at   client.Moment
		want string
	}
	var probes []probe
	outcomes := map[string]int{}
	for range 1500 {
		tenant := c.Operator.Tenant(ids[r.IntN(2)])
		change, err := tenant.Change(ctx, []client.Edit{randomEdit(r), randomEdit(r)}[:1+r.IntN(2)])
		if err != nil {
			continue
		}
		from, to, traffic, a := end(), end(), fmt.Sprint("tcp/", r.IntN(2)), address()
		explain := func(at client.Moment) string {
			e, err := tenant.ExplainAt(ctx, at, from, to, traffic)
			if err != nil {
				return string(client.CodeOf(err))
			}
			outcomes[fmt.Sprint(e.Allowed)]++
			text := fmt.Sprint(e.Allowed)
			for _, side := range []client.Side{e.Egress, e.Ingress} {
				reason, _, _ := strings.Cut(side.Reason, "; ") // a near miss may give its peer's later name
				text += fmt.Sprintln(side.VM, side.Address, side.Allowed, reason, len(side.Matches))
			}
			return text
		}
		owner := func(at client.Moment) string {
			o, err := c.Operator.AddressOwnerAt(ctx, at, a)
			outcomes[fmt.Sprint("owned ", err == nil)]++
			return fmt.Sprint(o, client.CodeOf(err))
		}
		for _, ask := range []func(client.Moment) string{explain, owner} {
			probes = append(probes, probe{ask, client.AtVersion(change.Version), ask("")})
		}
		if r.IntN(10) == 0 {
			probes = append(probes, probe{explain, client.AtTime(tick()), explain("")}, probe{owner, client.AtTime(tick()), owner("")})
		}
	}
	must(c.Operator.Tenant(ids[1]).DeleteWithVMs(ctx))
	for _, p := range probes {
		if got := p.ask(p.at); got != p.want {
			t.Errorf("at %s the answer was\n%s\nand is now\n%s", p.at, p.want, got)
		}
	}
	if min(outcomes["true"], outcomes["false"], outcomes["owned true"]) < 50 {
		t.Errorf("the questions were too easy: %v", outcomes)
	}
}

func TestAFollowedNameStaysWithItsFirstHolder(t *testing.T) {
	t.Parallel()
	for deletion, q := range map[string]client.AuditQuery{"delete_vm": {VM: "a"}, "delete_group": {Group: "a"}} {
		acme, ctx := apitest.Start(t).NewTenant("acme"), t.Context()
		create := []client.Edit{{CreateVM: &client.VMSpec{Name: "a"}}, {CreateGroup: &client.GroupSpec{Name: "a"}}}
		first := must(acme.Change(ctx, create)).Version
		q.Follow = true
		for e, err := range acme.Audit(ctx, q) {
			must(0, err)
			if e.Version == first {
				must(acme.Change(ctx, []client.Edit{{DeleteVM: "a"}, {DeleteGroup: "a"}}))
				must(acme.Change(ctx, create))
				continue
			}
			if !slices.ContainsFunc(e.Details, func(d client.AuditDetail) bool { return d.Action == deletion }) {
				t.Errorf("%s was missed, for %q", deletion, e.Summary)
			}
			break
		}
	}
}

func TestAFollowerStaysWithTheFirstTenantOfAName(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.Operator.Tenant("acme")
	create := func() client.Version {
		c.NewTenant("acme")
		return must(acme.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "a"}}})).Version
	}
	created := create()
	first := must(acme.Get(ctx)).ID
	for e, err := range acme.Audit(ctx, client.AuditQuery{After: created - 1, Follow: true}) {
		must(0, err)
		if e.Version == created {
			must(acme.DeleteWithVMs(ctx))
			create()
			continue
		}
		if e.Tenant != first || !strings.Contains(e.Summary, "delete") {
			t.Errorf("the deletion of %s was missed, for %q of %s", first, e.Summary, e.Tenant)
		}
		break
	}
}

func TestTheTrailOfAMembershipLeavesOutAChangeThatTouchedItsEndsApart(t *testing.T) {
	_, acme := withVM(t)
	joined := must(acme.Change(t.Context(), []client.Edit{{CreateGroup: &client.GroupSpec{Name: "db"}}, {AddMember: &client.Member{Group: "db", VM: "a"}}}))
	must(acme.Change(t.Context(), []client.Edit{{AddRule: &client.AddRule{Group: "db", Rule: rule("ingress tcp/1 from db")}}, {StopVM: "a"}}))
	if got := must(client.All(acme.Audit(t.Context(), client.AuditQuery{Group: "db", VM: "a"}))); len(got) != 1 || got[0].Version != joined.Version {
		t.Errorf("the trail is %+v", got)
	}
}

func TestEntriesThatAreLeftOutEndAPage(t *testing.T) {
	c, acme := withVM(t)
	must(acme.CreateGroup(t.Context(), group("db")))
	for i := range 30 {
		var rules []client.Rule
		for port := range 200 {
			rules = append(rules, rule(fmt.Sprintf("ingress tcp/%d from db", 1+i*200+port)))
		}
		must(acme.Change(t.Context(), []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "db", GroupPatch: client.GroupPatch{Rules: &rules}}}, {RebootVM: "a"}}))
	}
	var got answer
	for giveUp := time.Now().Add(time.Minute); got.status == 0 || got.err.Code == client.CodeUnavailable && time.Now().Before(giveUp); { // as a client does, while the history catches up
		got = send(t, c, acme.Token.Secret, "GET /v1/tenants/self/audit?group=db&vm=a", "")
	}
	var page client.AuditPage
	must(0, json.Unmarshal([]byte(got.body), &page))
	if len(page.Items) > 0 || page.Next == "" {
		t.Errorf("the page is %s", got.body)
	}
}

func TestTheTrailShowsThatANewVMWasStopped(t *testing.T) {
	_, acme := withVM(t)
	must(acme.Change(t.Context(), []client.Edit{{CreateVM: &client.VMSpec{Name: "spare"}}, {StopVM: "spare"}}))
	if got := trail(t, acme.TenantClient, client.AuditQuery{VM: "spare"}); !slices.Contains(got, "stop VM spare") {
		t.Errorf("the trail is %q", got)
	}
}

func TestAnswersCrossARestoreOnlyUpToItsBackup(t *testing.T) {
	for _, lacks := range []id.Version{0, 1} { // versions of the state, at the end of the history
		t.Run(fmt.Sprint(lacks), func(t *testing.T) {
			c, acme := withVM(t)
			backup := model.BackupPoint{Taken: model.TimeOf(time.Now()) + 5}
			c.Peek(func(st *store.View) { backup.Version = st.Ledger().Version() })
			last := client.Version(backup.Version)
			backup.Version += lacks
			time.Sleep(10 * time.Millisecond)
			c.RestoreAt(backup)
			c.Resume()
			must(acme.Change(t.Context(), []client.Edit{{DeleteVM: "a"}}))
			askOthers(t, c.History)
			for moment, answers := range map[client.Moment]bool{
				client.AtVersion(last): lacks == 0, client.AtTime((backup.Taken - 1).Reading()): lacks == 0,
				client.AtVersion(last + 1): false, client.AtTime(backup.Taken.Reading()): false,
			} {
				_, err := acme.ExplainAt(t.Context(), moment, "a", "a", "tcp/1")
				if answers && err != nil || !answers && client.CodeOf(err) != client.CodeNoHistory {
					t.Errorf("at %v, with a history that lacks %d versions: %v", moment, lacks, err)
				}
			}
		})
	}
}

// The backup may have changes that were never committed, or lack some that were.
func TestARestoreThatDoesNotSayWhereItsBackupStandsEndsAnswersAboutEarlierMoments(t *testing.T) {
	c, acme := withVM(t)
	before := must(acme.CreateGroup(t.Context(), group("db"))).Version
	explain := func() error {
		return errOf(acme.ExplainAt(t.Context(), client.AtVersion(before), "a", "192.0.2.1", "tcp/1"))
	}
	must(0, explain())
	c.History.Loaded(id.Version(before) + 500) // a restored history ends at the backup, and begins again at a far later version
	c.Restore()
	c.Resume()
	askOthers(t, c.History)
	refusal(t, explain(), client.CodeNoHistory)
}

func TestWhatARestoreUndidIsNoGap(t *testing.T) {
	c, acme := withVM(t)
	check := func(wantGaps, wantUndone int) {
		t.Helper()
		var page client.AuditPage
		must(0, c.Operator.Do(t.Context(), http.MethodGet, "/v1/tenants/"+string(acme.ID)+"/audit", nil, &page))
		metrics := send(t, c, c.Access.Token, "GET /metrics", "").body
		if len(page.Missing) != wantGaps || len(page.Undone) != wantUndone || !strings.Contains(metrics, fmt.Sprintf("palisade_history_gaps %d\n", wantGaps)) {
			t.Errorf("missing %+v and undone %+v; want %d and %d, and the gauge to agree", page.Missing, page.Undone, wantGaps, wantUndone)
		}
	}
	c.RestoreAt(model.BackupPoint{})
	c.Resume()
	check(0, 1)
	st, _ := c.Snapshot()
	c.History.Loaded(st.Ledger().Version() + 1) // the next version is truly lost
	must(c.Operator.CreateTenant(t.Context(), client.TenantSpec{Name: "lost"}))
	askOthers(t, c.History)
	check(1, 1)
}

func TestATokensNameStandsForEveryTokenThatHadIt(t *testing.T) {
	c, acme := withVM(t)
	other, ctx := c.NewTenant("other"), t.Context()
	use := func(maker *client.Client, name string) client.TokenID {
		token, holder := mint(t, maker, client.TokenSpec{Name: "CI"})
		must(holder.Tenant(client.Self).CreateGroup(ctx, group(name)))
		return token
	}
	must(0, acme.Client.RevokeToken(ctx, use(acme.Client, "by-revoked")))
	use(acme.Client, "by-live")
	use(acme.Client, "by-twin")
	use(other.Client, "by-other")
	mint(t, other.Client, client.TokenSpec{Name: "unused"})

	want := []string{"create group by-revoked", "create group by-live", "create group by-twin"}
	if got := trail(t, acme.TenantClient, client.AuditQuery{Token: "ci"}); !slices.Equal(got, want) {
		t.Errorf("the tenant sees %q, want %q", got, want)
	}
	for name, want := range map[client.TokenID]int{"ci": 4, "unused": 0} {
		if got := must(client.All(c.Operator.Audit(ctx, client.AuditQuery{Token: name}))); len(got) != want {
			t.Errorf("the operator sees %d entries of %s, want %d", len(got), name, want)
		}
	}
	refusal(t, errOf(client.All(acme.Audit(ctx, client.AuditQuery{Token: "unused"}))), client.CodeNotFound)
	refusal(t, errOf(client.All(c.Operator.Audit(ctx, client.AuditQuery{Token: "never"}))), client.CodeNotFound)
}
