package policy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	. "github.com/palisade-cloud/palisade/internal/core/policy"
)

// BenchmarkColdUpdate applies updates to one host after another, so that each finds its tables out of the caches.
func BenchmarkColdUpdate(b *testing.B) {
	for _, edits := range []int{12, 120} {
		b.Run(fmt.Sprint(edits, " edits"), func(b *testing.B) { coldUpdate(b, edits) })
	}
}

func coldUpdate(b *testing.B, edits int) {
	const hosts, tenants, vms, groups = 400, 4, 12_000, 500
	r := rand.New(rand.NewPCG(1, 1))
	rule := func(kind OpKind, g, port int) Op {
		return Op{Kind: kind, Group: id.Group(g + 1), Rule: Rule{Direction: Ingress, Proto: TCP, Lo: uint16(port), Hi: 9999}}
	}
	vm := func(n int) Op {
		return Op{Kind: PutVM, VM: VM{ID: id.VM(n + 1), Addr: Addr(n + 1), Host: 1, Groups: []id.Group{id.Group(1 + r.IntN(groups))}}}
	}
	var facts []byte
	for n := range vms {
		facts = AppendChange(facts, 0, vm(n), rule(AddRule, n%groups, n/groups%12))
	}
	sets := make([]Set, hosts)
	for i := range sets {
		u := Update{Epoch: 1, Reset: true}
		for t := range id.Tenant(tenants) {
			table, _ := LoadTable(facts, 0)
			u.Loads = append(u.Loads, Load{Tenant: t + 1, Table: table})
		}
		if err := sets[i].Apply(&u); err != nil {
			b.Fatal(err)
		}
	}
	var u Update
	for i := 0; b.Loop(); i++ {
		if i%hosts == 0 {
			u = Update{Epoch: 1, From: u.To, To: u.To + 1}
			for t := range id.Tenant(tenants) {
				var ops []byte
				for range edits / tenants / 3 {
					ops = AppendChange(ops, u.To, vm(r.IntN(vms)), rule(AddRule, r.IntN(groups), r.IntN(24)), rule(RemoveRule, r.IntN(groups), r.IntN(24)))
				}
				u.Edits = append(u.Edits, Edit{Tenant: t + 1, Floor: u.From, Ops: ops})
			}
		}
		if err := sets[i%hosts].Apply(&u); err != nil {
			b.Fatal(err)
		}
	}
}
