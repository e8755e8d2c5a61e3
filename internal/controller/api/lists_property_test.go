package api_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// outsideCall is a flow from the outside to the one VM of a group.
type outsideCall struct {
	from  string
	group string
	port  uint16
}

func allCalls() (calls []outsideCall) {
	for i := range 4 * 2 * 2 {
		calls = append(calls, outsideCall{[]string{"192.0.2.7", "192.0.2.8", "192.0.2.200", "198.51.100.7"}[i%4], []string{"default", "web"}[i/4%2], uint16(1 + i/8)})
	}
	return calls
}

func (d editDrawer) list() string { return d.of("office", "cdn") }

func (d editDrawer) entries() []string {
	return few(d, func() string {
		return d.of("192.0.2.7", "192.0.2.0/25", "192.0.2.0/24", "198.51.100.7/32", "0.0.0.0/0")
	})
}

func (d editDrawer) listRule() client.Rule {
	return rule(fmt.Sprintf("ingress %s from %s", d.of("tcp/1", "tcp/2", "tcp/1-2"), d.of("@office", "@cdn", "@office", "@cdn", "192.0.2.0/25")))
}

func (d editDrawer) listEdit() client.Edit {
	g, put := client.GroupID(d.of("default", "web")), client.Edit{PutAddressList: &client.PutAddressList{Name: d.list(), AddressListSpec: client.AddressListSpec{Entries: d.entries()}}}
	return []client.Edit{
		put, put, {DeleteAddressList: &client.DeleteAddressList{Name: d.list()}}, {AddRule: &client.AddRule{Group: g, Rule: d.listRule()}},
		{UpdateGroup: &client.UpdateGroup{Group: g, GroupPatch: client.GroupPatch{Rules: new(few(d, d.listRule))}}},
	}[d.IntN(5)]
}

func (d editDrawer) listFile() string {
	lines := func() string {
		return strings.Join(few(d, func() string { return fmt.Sprintf("%q", ruletext.Format(d.listRule())) }), ",")
	}
	return fmt.Sprintf("address_lists: {%s: [%s]}\ngroups: {default: {rules: [%s]}, web: {rules: [%s]}}", d.list(), strings.Join(d.entries(), ","), lines(), lines())
}

// admissions reads the tenant's lists and rules, and works out from those alone which calls pass.
type admissions struct {
	lists  map[string][]string
	passes map[outsideCall]bool
}

func holds(networks []string, addr string) bool {
	return slices.ContainsFunc(networks, func(n string) bool { return netip.MustParsePrefix(n).Contains(netip.MustParseAddr(addr)) })
}

func (a admissions) admits(r client.Rule, c outsideCall) bool {
	compiled, _, _ := ruletext.Compile(r)
	networks := a.lists[r.PeerList]
	if r.PeerList == "" {
		networks = []string{r.CIDR}
	}
	return r.Direction == client.Ingress && compiled.Lo <= c.port && c.port <= compiled.Hi && holds(networks, c.from)
}

func readAdmissions(t *testing.T, acme *apitest.Tenant) admissions {
	a := admissions{map[string][]string{}, map[outsideCall]bool{}}
	for _, l := range must(client.All(acme.AddressLists(t.Context(), ""))) {
		a.lists[l.Name] = must(acme.AddressList(t.Context(), l.Name)).Entries
	}
	for _, g := range must(client.All(acme.Groups(t.Context()))) {
		for _, c := range allCalls() {
			if c.group == g.Name {
				a.passes[c] = slices.ContainsFunc(g.Rules, func(r client.Rule) bool { return a.admits(r, c) })
			}
		}
	}
	return a
}

func (a admissions) shows(lines []client.Access, c outsideCall) bool {
	return slices.ContainsFunc(lines, func(e client.Access) bool {
		return e.Group == c.group && a.admits(rule(e.Rule), c) && (e.Addresses == nil || e.MoreAddresses > 0 || holds(e.Addresses, c.from))
	})
}

func accessOf(effects []client.Effect) (all []client.Access) {
	for _, e := range effects {
		all = append(all, e.Access)
	}
	return all
}

// previewListChanges holds the dry runs, explain and explain in the past to what random changes of lists and their rules do.
func previewListChanges(t *testing.T, kindsMade *sync.Map) {
	c, d, ctx := apitest.Start(t), editDrawer{Rand: rand.New(rand.NewPCG(1, 1))}, t.Context()
	acme := c.NewTenant("acme")
	must(acme.Apply(ctx, "groups: {default: {rules: []}, web: {}}"))
	for _, g := range []string{"default", "web"} {
		must(acme.CreateVM(ctx, client.VMSpec{Name: g, Groups: []client.GroupID{client.GroupID(g)}}))
	}
	before, past := readAdmissions(t, acme), map[client.Version]admissions{}
	for step := range 300 {
		var opens, closes []client.Access
		var made *client.Change
		var previewErr, err error
		if edits := append(few(d, d.listEdit), d.listEdit()); d.IntN(6) > 0 {
			var shown *client.Preview
			if shown, previewErr = acme.Preview(ctx, edits); previewErr == nil {
				opens, closes = accessOf(shown.Opens), accessOf(shown.Closes)
			}
			if made, err = acme.Change(ctx, edits); err == nil {
				for _, kind := range kindsOf(edits) {
					kindsMade.Store(kind, true)
				}
			}
		} else {
			var plan *client.Plan
			file := d.listFile()
			if plan, previewErr = acme.Plan(ctx, file); previewErr == nil {
				opens, closes = plan.Opens, plan.Closes
			}
			made, err = acme.Apply(ctx, file)
		}
		if client.CodeOf(previewErr) != client.CodeOf(err) {
			t.Fatalf("step %d: the dry run gives %v, and the change %v", step, previewErr, err)
		}
		if err != nil {
			continue
		}
		after := readAdmissions(t, acme)
		for i, c := range allCalls() {
			if was, is := before.passes[c], after.passes[c]; is && !was && !after.shows(opens, c) || was && !is && !before.shows(closes, c) {
				t.Fatalf("step %d: %+v goes from %t to %t, and the dry run opens %+v and closes %+v", step, c, was, is, opens, closes)
			}
			if i%4 == step%4 && must(acme.Explain(ctx, c.from, c.group, fmt.Sprint("tcp/", c.port))).Allowed != after.passes[c] {
				t.Fatalf("step %d: explain is wrong about %+v", step, c)
			}
		}
		before, past[made.Version] = after, after
	}
	if len(past) < 60 {
		t.Errorf("only %d changes were made", len(past))
	}
	for v, then := range past {
		for _, c := range allCalls()[v%4*4:][:4] {
			if got := must(acme.ExplainAt(ctx, client.AtVersion(v), c.from, c.group, fmt.Sprint("tcp/", c.port))); got.Allowed != then.passes[c] {
				t.Fatalf("at version %d, %+v is explained as %+v", v, c, got)
			}
		}
	}
}
