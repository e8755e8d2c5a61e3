package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func manyRules(n int) (rules []model.RuleSpec) {
	for port := range n {
		rules = append(rules, tcp(uint16(port), "default"))
	}
	return rules
}

// BenchmarkLargeRecords has the records that are dearest to unpack, and the reads that unpack the most.
func BenchmarkLargeRecords(b *testing.B) {
	f := newFixture(b, 100, "10.0.0.0/16")
	quotas := model.DefaultQuotas()
	quotas.RulesPerGroup = model.MaxRulesPerGroup
	f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Quotas: quotas}})
	described := manyRules(999)
	for i := range described {
		described[i].Description = new(fmt.Sprint("the rule for port ", i))
	}
	f.change(createGroup("wide", manyRules(999)...), createGroup("described", described...),
		change.Edit{CreateVM: &change.CreateVM{Name: "wordy", UserData: "#!/bin/sh\n" + strings.Repeat("x", 16_000)}})
	for n := range 5 {
		f.change(createVMs(fmt.Sprint("v", n), 1000))
	}
	f.clear(f.tenant)
	run := func(name string, step func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step()
			}
		})
	}
	for _, g := range []string{"wide", "described"} {
		run("add and remove a rule of a "+g+" group", func() {
			for _, e := range []change.Edit{addRule(g, allowAll), removeRule(g, allowAll)} {
				f.applyRun(&apply.Command{Actor: f.operator, Change: &change.Change{Tenant: f.tenant, Edits: []change.Edit{e}}})
			}
			f.applyRun(f.advance())
		})
	}
	wordy := f.vm("wordy")
	run("two reports of a VM with much user data", func() {
		for _, reason := range []string{"a", "b"} {
			f.applyRun(&apply.Command{Reports: []model.VMReport{{Host: wordy.Host, Status: vm.Status{ID: wordy.ID, Boot: wordy.Boot, Phase: vm.Running, Reason: reason}}}})
		}
	})
	s := f.Freeze()
	run("read a VM by id", func() { s.VM(f.tenant, model.VMRef{ID: wordy.ID}) })
	run("read a wide group", func() { s.Group(f.tenant, named("wide")) })
	run("list 100 VMs", func() { s.VMs(f.tenant, "", 100, nil) })
	run("pass over 5,000 VMs", func() { s.VMs(f.tenant, "", 100, func(*model.VM) bool { return false }) })
	run("sort 5,000 names for people", func() { s.Natural().VMs(f.tenant, "", 100, nil) })
	run("list a host's 50 VMs", func() { s.HostVMs(wordy.Host, "", 100) })
}

func (f *fixture) advance() *apply.Command {
	v := f.Ledger().Version()
	return &apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: f.tenant, Cleared: v, Opened: v}}}}
}
