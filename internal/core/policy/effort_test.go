package policy_test

import (
	"math/rand/v2"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	. "github.com/palisade-cloud/palisade/internal/core/policy"
)

func admit(kind OpKind, g id.Group, lo, hi uint16) Op {
	return Op{Kind: kind, Group: g, Rule: Rule{Direction: Ingress, Proto: TCP, Lo: lo, Hi: hi}}
}

func member(groups ...id.Group) Op {
	return Op{Kind: PutVM, VM: VM{ID: 1, Addr: 1, Host: 1, Groups: groups}}
}

func toPort(port uint16) Flow {
	return Flow{From: End{Addr: outside}, To: End{Addr: 1, VM: 1}, Proto: TCP, Port: port}
}

func TestOtherChangesAddNothingToAVerdict(t *testing.T) {
	table := NewTable()
	table.Apply(0, new(member(1, 2)))
	table.Apply(0, new(admit(AddRule, 2, 1, 1)))
	table.Apply(0, new(admit(AddRule, 2, 2, 2)))
	table.Apply(1, new(admit(RemoveRule, 2, 2, 2)))
	table.Apply(1, new(admit(AddRule, 2, 2, 3)))
	for v := id.Version(2); v < 100_000; v++ {
		table.Apply(v, new(member(1, 2, id.Group(3+v%2))))
		for g := range id.Group(2) {
			table.Apply(v, new(admit(AddRule+OpKind(v%2), 1+g, 100, 100)))
		}
	}
	for port, want := range map[uint16]Verdict{1: Allow, 2: Allow, 4: NoIngressRule, 100: NoIngressRule} {
		if got, effort := table.JudgeWithin(toPort(port), MaxEffort); got != want || effort > 200 {
			t.Errorf("port %d: %q, for an effort of %d", port, got, effort)
		}
	}
}

// Ports are mostly handed from rule to rule, within groups and between them, so that verdicts go a long way back.
func TestLongWindowsAreJudgedExactly(t *testing.T) {
	counts := map[Verdict]int{}
	for seed := range uint64(20) {
		r, table := rand.New(rand.NewPCG(seed, 0)), NewTable()
		now, lastDenied := whole{map[Addr]VM{}, map[groupRule]bool{}}, [8]id.Version{}
		var rules []Op
		for v := id.Version(1); v < 1500; v++ {
			rules = append(rules, admit(AddRule, id.Group(1+r.IntN(3)), uint16(r.IntN(3)), uint16(3+r.IntN(200))))
			ops := []Op{rules[len(rules)-1]}
			if len(rules) > 12 {
				i := r.IntN(len(rules) - 1)
				ops, rules[i], rules = append(ops, rules[i]), rules[len(rules)-1], rules[:len(rules)-1]
				ops[1].Kind = RemoveRule
			}
			if v == 1 || r.IntN(8) == 0 {
				ops = append(ops, member(id.Group(1+r.IntN(2)), 3))
			}
			now = now.with(ops)
			for i := range ops {
				table.Apply(v, &ops[i])
			}
			if v == 1 || r.IntN(100) == 0 {
				table.Advance(max(1, table.Floor()+id.Version(r.IntN(int(v-table.Floor())))))
			}
			for port := range uint16(len(lastDenied)) {
				if !now.allows(toPort(port)) {
					lastDenied[port] = v
				}
				got := table.Judge(toPort(port))
				hurried, _ := table.JudgeWithin(toPort(port), r.IntN(200))
				if (got == Allow) != (lastDenied[port] < table.Floor()) || hurried != got && hurried != TooCostly {
					t.Fatalf("seed %d, versions %d to %d, port %d: %q, and within a limit %q", seed, table.Floor(), v, port, got, hurried)
				}
				counts[hurried]++
			}
		}
	}
	if min(counts[Allow], counts[NoIngressRule], counts[TooCostly]) < 5000 {
		t.Errorf("too one-sided to prove much: %v", counts)
	}
}

// A controller takes this many moves of a rule round sixteen groups, in one window.
func TestARuleThatMovesFromGroupToGroupIsFollowed(t *testing.T) {
	table, groups := NewTable(), []id.Group{}
	for g := range id.Group(16) {
		groups = append(groups, 1+g)
		for port := range uint16(199) {
			table.Apply(0, new(admit(AddRule, 1+g, port, port)))
		}
	}
	table.Apply(0, new(member(groups...)))
	table.Apply(0, new(admit(AddRule, 1, 443, 443)))
	for v := range id.Version(640) {
		table.Apply(1+v, new(admit(RemoveRule, groups[v%16], 443, 443)))
		table.Apply(1+v, new(admit(AddRule, groups[(v+1)%16], 443, 443)))
	}
	if got := table.Judge(toPort(443)); got != Allow {
		t.Error(got)
	}
}
