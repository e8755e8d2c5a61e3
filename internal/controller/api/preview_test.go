package api_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestAPreviewSaysWhatOpensAndCloses(t *testing.T) {
	t.Parallel()
	acme, ctx := apitest.Start(t).NewTenant("acme"), t.Context()
	must(acme.CreateGroup(ctx, group("web", "ingress tcp/80-90 from 0.0.0.0/0")))
	must(acme.CreateGroup(ctx, group("db", "ingress tcp/5432 from web", "ingress tcp/80 from 0.0.0.0/0")))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "a", Groups: []client.GroupID{"db"}}))
	for name, c := range map[string]struct {
		edit client.Edit
		want []string
	}{
		"a covered rule": {client.Edit{AddRule: &client.AddRule{Group: "web", Rule: rule("ingress tcp/85 from 192.0.2.0/24")}}, nil},
		"a rename":       {client.Edit{UpdateGroup: &client.UpdateGroup{Group: "web", GroupPatch: client.GroupPatch{Name: new("www")}}}, nil},
		"shifted ports": {client.Edit{UpdateGroup: &client.UpdateGroup{Group: "web", GroupPatch: client.GroupPatch{Rules: &[]client.Rule{rule("ingress tcp/85-95 from 0.0.0.0/0")}}}},
			[]string{"+ web: ingress tcp/91-95 from 0.0.0.0/0 vm= peer=", "- web: ingress tcp/80-84 from 0.0.0.0/0 vm= peer="}},
		"a new member": {client.Edit{AddMember: &client.Member{Group: "web", VM: "a"}},
			[]string{"+ web: ingress tcp/81-90 from 0.0.0.0/0 vm=a peer=", "+ db: ingress tcp/5432 from web vm= peer=a"}},
		"a deleted VM": {client.Edit{DeleteVM: "a"},
			[]string{"- db: ingress tcp/80 from 0.0.0.0/0 vm=a peer=", "- db: ingress tcp/5432 from web vm=a peer="}},
	} {
		preview := must(acme.Preview(ctx, []client.Edit{c.edit}))
		var got []string
		for sign, effects := range map[string][]client.Effect{"+": preview.Opens, "-": preview.Closes} {
			for _, e := range effects {
				got = append(got, fmt.Sprintf("%s %s: %s vm=%s peer=%s", sign, e.Group, e.Rule, e.VM, e.Peer))
			}
		}
		slices.Sort(got)
		slices.Sort(c.want)
		if !slices.Equal(got, c.want) || preview.Partial {
			t.Errorf("%s: got %q (partial: %v), want %q", name, got, preview.Partial, c.want)
		}
	}
	many := must(acme.Preview(ctx, slices.Repeat([]client.Edit{{CreateVM: &client.VMSpec{Groups: []client.GroupID{"web", "db"}}}}, 200)))
	if !many.Partial || len(many.Opens) != 500 {
		t.Errorf("a large change has %d lines (partial: %v)", len(many.Opens), many.Partial)
	}
}

func TestAPreviewNamesQuarantinesAndFloatingAddresses(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.Operator.Tenant(c.NewTenant("acme").ID)
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/24", Floating: true}))
	must(acme.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "a"}}, {CreateVM: &client.VMSpec{Name: "b"}}}))
	address := must(acme.TakeAddress(ctx, client.FloatingSpec{VM: "a"})).Results[0].Address
	a := client.QuarantineTarget{VM: "a"}
	must(acme.Quarantine(ctx, client.AddQuarantine{QuarantineTarget: a}))
	p := must(acme.Preview(ctx, []client.Edit{
		{LiftQuarantine: &client.LiftQuarantine{QuarantineTarget: a}},
		{AttachAddress: &client.AttachAddress{Address: address, VM: "b"}},
		{SuspendTenant: &client.SuspendTenant{}},
	}))
	for want, got := range map[string][]string{
		"the operator's quarantine of VM a": p.Lifts, "the operator's suspension of the tenant": p.Quarantines,
		address + " to VM a": p.Detaches, address + " to VM b": p.Attaches,
	} {
		if !slices.Equal(got, []string{want}) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAPreviewSaysThatAShortenedBlockOpensSomething(t *testing.T) {
	t.Parallel()
	acme := apitest.Start(t).NewTenant("acme")
	block := func(seconds int) []client.Edit {
		list := client.BlockList{Blocks: []client.Block{{CIDR: "198.51.100.7", Term: client.Term{TTLSeconds: &seconds}}}}
		return []client.Edit{{AddBlocks: &client.AddBlocks{BlockList: list, Shorten: true}}}
	}
	must(acme.Change(t.Context(), block(7200)))
	for seconds, lifts := range map[int]int{600: 1, 86400: 0} {
		if got := must(acme.Preview(t.Context(), block(seconds))); len(got.Unblocks) != lifts || len(got.Blocks) != 1 {
			t.Errorf("a life of %d s lifts %q and blocks %q", seconds, got.Unblocks, got.Blocks)
		}
	}
}
