package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// noTest is as much of a test as a cluster needs.
type noTest struct{ testing.TB }

func (noTest) Helper()                  {}
func (noTest) Cleanup(func())           {}
func (noTest) Context() context.Context { return context.Background() }
func (noTest) TempDir() string          { return apitest.Must(os.MkdirTemp(os.Args[1], "")) }

type reader struct {
	*apitest.Cluster
	secret string // of the tenant's token
	names  *strings.Replacer
	// stir makes a small change, so that nothing which was built for the last version serves the next read. It waits until the history has it.
	stir func()
}

// newReader's tenant is near its quotas of VMs, members, groups, rules, sets, blocks, lists' entries, labels and tokens.
func newReader() *reader {
	c := apitest.Start(noTest{})
	tenant := c.NewTenant("acme")
	owner, _ := id.ParseTenant(string(tenant.ID))
	operator, _ := id.ParseAPIToken(string(apitest.Must(c.Operator.CreateToken(context.Background(), client.TokenSpec{Role: client.RoleOperator})).ID))
	must := func(command apply.Command) {
		command.Actor = operator
		if err := apitest.Must(c.Submit(context.Background(), &command)).Err; err != nil {
			log.Panic(err)
		}
	}
	edit := func(edits ...change.Edit) { must(apply.Command{Change: &change.Change{Tenant: owner, Edits: edits}}) }
	must(apply.Command{AddPool: &apply.AddPool{Prefix: policy.Addr(10 << 24).Network(14)}})
	must(apply.Command{AddPool: &apply.AddPool{Prefix: policy.Addr(203 << 24).Network(24), Floating: true}})
	for i := range 500 {
		c.AddHost(fmt.Sprint("h", i))
	}
	for range 990 {
		apitest.Must(c.Operator.CreateToken(context.Background(), client.TokenSpec{Role: client.RoleTenant, Tenant: tenant.ID}))
	}
	edit(firstLists()...)
	c.Set(apitest.Faults{HostsSilent: true})
	for g := range fullGroups {
		edit(change.Edit{CreateGroup: &change.CreateGroup{Name: group(g).Name}})
	}
	for half := range 2 {
		edit(many(4900, func(i int) change.Edit {
			return change.Edit{CreateGroup: &change.CreateGroup{Name: fmt.Sprint("idle", half, "-", i)}}
		})...)
	}
	for from := 0; from < 99*model.MaxVMsPerChange; from += model.MaxVMsPerChange {
		labels := map[string]string{}
		for i := 0; i < 32 && from == 0; i++ {
			labels[fmt.Sprint("l", i)] = strings.Repeat("x", model.MaxTextLength)
		}
		edit(many(model.MaxVMsPerChange, func(i int) change.Edit {
			if from == 0 {
				return change.Edit{CreateVM: &change.CreateVM{Name: fmt.Sprint("a", i), Groups: many(16, group), Labels: labels}}
			}
			return change.Edit{CreateVM: &change.CreateVM{Name: vm(from + i).Name, Groups: []model.GroupRef{group(0)}, Spread: model.Spread{Group: vm(from + i).Name}}}
		})...)
	}
	edit(change.Edit{Take: &change.Take{VM: &model.VMRef{Name: "a0"}}})
	var early id.Version
	c.Peek(func(st *store.View) { early = st.Ledger().Version() })
	for from := 0; from < fullGroups; from += 7 {
		edit(many(7*model.MaxRuleSets, func(i int) change.Edit {
			return change.Edit{PutRuleSet: &change.PutRuleSet{Group: group(from + i/model.MaxRuleSets), Set: set(i % model.MaxRuleSets), Rules: many(rulesInEach, wordyRule)}}
		})...)
	}
	for i := range 3 {
		edit(change.Edit{SetBlocks: blocks("feed", (1+i)*model.MaxBlocks, 9000)})
	}
	edit(allowFeed(), putList("feed", 20<<24, longList-1))
	stirs := 0
	r := &reader{Cluster: c, secret: tenant.Token.Secret, stir: func() {
		stirs++
		edit(change.Edit{AddBlocks: blocks("few", stirs, 1)})
		c.Peek(func(st *store.View) {
			apitest.Must(c.History.View(context.Background(), st.Ledger().Version())).Close()
		})
	}}
	r.stir()
	c.Peek(func(st *store.View) {
		r.names = strings.NewReplacer("{tenant}", "acme", "{vm}", "a0", "{group}", "g0", "{list}", "feed", "{host}", "host-1", "{port}", "443", "{kind}", "tenants",
			"{address}", st.VM(owner, model.VMRef{Name: "a0"}).Floating.String(), "{version}", fmt.Sprint(uint64(st.Ledger().Version())), "{early}", fmt.Sprint(uint64(early)))
	})
	return r
}

func wordyRule(i int) model.RuleSpec {
	r := rule(i)
	r.Description = new(strings.Repeat("x", model.MaxTextLength))
	return r
}
