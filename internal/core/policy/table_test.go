package policy_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	. "github.com/palisade-cloud/palisade/internal/core/policy"
)

// whole is one version of a tenant's policy, with no thought for cost.
type whole struct {
	vms   map[Addr]VM
	rules map[groupRule]bool
}

type groupRule struct {
	id.Group
	Rule
}

func (w whole) with(ops []Op) whole {
	next := whole{maps.Clone(w.vms), maps.Clone(w.rules)}
	for _, op := range ops {
		switch op.Kind {
		case PutVM:
			next.vms[op.VM.Addr] = op.VM
		case DeleteVM:
			delete(next.vms, op.VM.Addr)
		case AddRule:
			next.rules[groupRule{op.Group, op.Rule}] = true
		case RemoveRule:
			delete(next.rules, groupRule{op.Group, op.Rule})
		}
	}
	return next
}

func (w whole) allows(f Flow) bool {
	permits := func(own, peer End, d Direction) bool {
		for r := range w.rules {
			if slices.Contains(w.vms[own.Addr].Groups, r.Group) && r.Matches(d, f.Proto, f.Port, peer.Addr, w.vms[peer.Addr].Groups) {
				return true
			}
		}
		return own.VM == 0
	}
	return w.vms[f.From.Addr].ID == f.From.VM && w.vms[f.To.Addr].ID == f.To.VM && f.From.VM|f.To.VM != 0 &&
		permits(f.From, f.To, Egress) && permits(f.To, f.From, Ingress)
}

const (
	addrs   = 3
	outside = Addr(100)
)

func randomOp(r *rand.Rand) Op {
	a := Addr(1 + r.IntN(addrs))
	switch n := r.IntN(20); {
	case n == 0:
		return Op{Kind: DeleteVM, VM: VM{Addr: a}}
	case n < 6:
		vm := VM{ID: id.VM(a) + id.VM(r.IntN(12)/11)<<33, Addr: a, Host: id.Host(1 + r.IntN(12)/11)}
		for g := range id.Group(7) {
			if r.IntN(3) > 0 {
				vm.Groups = append(vm.Groups, g+1)
			}
		}
		return Op{Kind: PutVM, VM: vm}
	}
	rule := Rule{Direction: Direction(1 + r.IntN(2)), Proto: TCP, Lo: 1, Hi: uint16(1 + r.IntN(2)), Peer: id.Group(r.IntN(2))}
	return Op{Kind: AddRule + OpKind(r.IntN(2)), Group: id.Group(1 + r.IntN(3)), Rule: rule}
}

// windowAllows is the definition: every version allows the flow, and no end has moved.
func windowAllows(versions []whole, f Flow) bool {
	for _, w := range versions {
		for _, end := range []End{f.From, f.To} {
			if !w.allows(f) || w.vms[end.Addr].Host != versions[0].vms[end.Addr].Host {
				return false
			}
		}
	}
	return true
}

func TestAFlowPassesExactlyWhenEveryVersionOfTheWindowAllowsIt(t *testing.T) {
	allowed, denied := 0, 0
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		table, versions := NewTable(), []whole{{map[Addr]VM{}, map[groupRule]bool{}}}
		early, since := table.Encode(), []byte(nil)
		for v := id.Version(1); v < 120; v++ {
			ops := []Op{randomOp(r)}
			if second := randomOp(r); second.Kind >= AddRule && (second.Group != ops[0].Group || second.Rule != ops[0].Rule) {
				ops = append(ops, second)
			}
			versions = append(versions, versions[v-1].with(ops))
			for i := range ops {
				table.Apply(v, &ops[i])
			}
			since = AppendChange(since, v, ops...)
			table.Advance(v - min(v, id.Version(r.IntN(12))))

			// The same window, reached by three routes.
			tables := []*Table{table, load(t, table.Encode(), table.Floor()), load(t, slices.Concat(early, since), table.Floor())}
			if !bytes.Equal(tables[1].Encode(), table.Encode()) {
				t.Fatalf("seed %d, version %d: a loaded table encodes differently", seed, v)
			}
			image := table.Image()
			host := id.Host(v % 3)
			ownFacts := FactsForHost(table.Encode(), host)
			if got, err := LoadImage(image.Shared, image.IngressFor(host), host, nil, table.Floor()); err != nil || !bytes.Equal(got.Encode(), load(t, ownFacts, table.Floor()).Encode()) {
				t.Fatalf("seed %d, version %d: an image loads as another window: %v", seed, v, err)
			}
			if r.IntN(10) == 0 {
				early, since = table.Encode(), nil
			}
			for range 12 {
				end := func() End {
					a := []Addr{1, 2, 3, outside}[r.IntN(addrs+1)]
					return End{a, versions[v].vms[a].ID}
				}
				f := Flow{From: end(), To: end(), Proto: TCP, Port: uint16(1 + r.IntN(2))}
				if (f.From.VM == 0 && f.From.Addr != outside) || (f.To.VM == 0 && f.To.Addr != outside) {
					continue
				}
				want := windowAllows(versions[table.Floor():], f)
				for route, tb := range tables {
					if got := tb.Judge(f); (got == Allow) != want {
						t.Fatalf("seed %d, versions %d to %d, route %d: %+v got %q", seed, table.Floor(), v, route, f, got)
					}
				}
				if want {
					allowed++
				} else {
					denied++
				}
			}
		}
	}
	if allowed < 5000 || denied < 5000 {
		t.Errorf("only %d allowed and %d denied flows were tried", allowed, denied)
	}
}

// Groups come and go, far more than have aliases, while VMs keep theirs through every sweep.
func TestMembershipsSurviveAnyNumberOfGroups(t *testing.T) {
	for _, vms := range []int{10, 9000} {
		r, table, want := rand.New(rand.NewPCG(1, 0)), NewTable(), map[Addr]VM{}
		var history []VM
		for v := id.Version(1); v < 30_000; v++ {
			vm := VM{ID: id.VM(r.Uint64()>>24 | 1), Addr: Addr(r.IntN(vms)), Host: id.Host(r.Uint32())}
			for range r.IntN(6) {
				vm.Groups = append(vm.Groups, id.Group(r.IntN(int(v))+1))
			}
			table.Apply(v, &Op{Kind: PutVM, VM: vm})
			if v > 20 { // The floor is about to end this form.
				was, bound := want[history[v-21].Addr]
				if spans := table.Spans(was.Addr); bound && (was.ID != spans[0].ID || was.Host != spans[0].Host || !slices.Equal(was.Groups, spans[0].Groups)) {
					t.Fatalf("version %d ends %+v, want %+v", v, spans[0], was)
				}
			}
			table.Advance(v - min(v, 20))
			if floor := table.Floor(); floor > 0 {
				want[history[floor-1].Addr] = history[floor-1]
			}
			history = append(history, vm)
		}
	}
}

func TestUsualEditsAllocateNothing(t *testing.T) {
	s := newSample(1000)
	table, v := load(t, s.snapshot(true, true), 0), id.Version(0)
	step := func() {
		put, rule := Op{Kind: PutVM, VM: s.vms[v%100]}, s.rules[v/2%100]
		rule.Kind = RemoveRule - OpKind(v%2)
		table.Apply(v+1, &put)
		table.Apply(v+1, &rule)
		table.Advance(v)
		v++
	}
	if n := testing.AllocsPerRun(1000, step); n != 0 {
		t.Errorf("%v allocations a step", n)
	}
}

func load(t *testing.T, ops []byte, floor id.Version) *Table {
	t.Helper()
	table, err := LoadTable(ops, floor)
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func TestEffect(t *testing.T) {
	var facts Facts
	vm := func(host id.Host, groups ...id.Group) Op {
		return Op{Kind: PutVM, VM: VM{ID: 1, Addr: 1, Host: host, Groups: groups}}
	}
	if got := facts.Effect([]Op{vm(1, 1, 2)}); got != (Effect{Grants: true}) {
		t.Errorf("a create: %+v", got)
	}
	facts.Apply(cow.Next(), new(vm(1, 1, 2)))
	for name, c := range map[string]struct {
		op   Op
		want Effect
	}{
		"join a group":  {vm(1, 1, 2, 3), Effect{Grants: true}},
		"leave a group": {vm(1, 1), Effect{Revokes: true}},
		"change groups": {vm(1, 1, 3), Effect{Revokes: true, Grants: true}},
		"move":          {vm(2, 1, 2), Effect{Revokes: true, Grants: true}},
		"delete":        {Op{Kind: DeleteVM, VM: VM{Addr: 1}}, Effect{Revokes: true}},
		"add a rule":    {Op{Kind: AddRule}, Effect{Grants: true}},
		"remove a rule": {Op{Kind: RemoveRule}, Effect{Revokes: true}},
	} {
		if got := facts.Effect([]Op{c.op}); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestRulesKeepTheirLivesThroughManyChangesOfOneGroup(t *testing.T) {
	r, table := rand.New(rand.NewPCG(1, 0)), NewTable()
	since := map[groupRule]id.Version{} // of the rules that live
	for v := id.Version(1); v < 20_000; v++ {
		op := Op{Kind: AddRule + OpKind(r.IntN(2)), Group: id.Group(1 + r.IntN(2)), Rule: Rule{Direction: Ingress, Proto: TCP, Hi: uint16(r.IntN(200))}}
		if k := (groupRule{op.Group, op.Rule}); op.Kind == RemoveRule {
			delete(since, k)
		} else if since[k] == 0 {
			since[k] = v
		}
		table.Apply(v, &op)
		if r.IntN(500) > 0 {
			continue
		}
		table.Advance(table.Floor() + id.Version(r.IntN(int(v-table.Floor())+1)))
		living := 0
		for g := range table.Groups() {
			for _, s := range table.Rules(g) {
				if from := since[groupRule{g, s.Rule}]; s.To == id.Forever {
					living++
					if from == 0 || max(from, table.Floor()) != max(s.From, table.Floor()) {
						t.Fatalf("at %d, %+v lives, and was added at %d", v, s, from)
					}
				}
			}
		}
		if living != len(since) {
			t.Fatalf("at %d, %d rules live, want %d", v, living, len(since))
		}
	}
}
