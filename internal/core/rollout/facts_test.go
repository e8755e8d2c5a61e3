package rollout

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// oracle keeps a tenant's window as a host does, in one table that takes each op. It shares no code with the ledger's pages, index or turns.
type oracle struct{ *policy.Table }

func (o oracle) advance(floor id.Version) (freed []policy.Addr) {
	bound := slices.Sorted(o.Addrs())
	o.Advance(floor)
	return slices.DeleteFunc(bound, o.Bound)
}

func (o oracle) turnsOf(lives ...policy.Span) int {
	versions := map[id.Version]bool{}
	for _, life := range lives {
		versions[life.From], versions[life.To] = true, true
	}
	maps.DeleteFunc(versions, func(v id.Version, _ bool) bool { return v <= o.Floor() || v == id.Forever })
	return len(versions)
}

func (o oracle) checkTurns(t *testing.T, turns Turns) {
	t.Helper()
	shared := 0
	for g := range id.Group(groups + 1) {
		var lives []policy.Span
		for _, r := range o.Rules(g) {
			lives = append(lives, r.Span)
		}
		if shared += max(0, o.turnsOf(lives...)-OwnRuleTurns); turns.OfRules(g) != o.turnsOf(lives...) {
			t.Fatalf("group %d has %d turns, want those of %v", g, turns.OfRules(g), lives)
		}
	}
	for a := firstAddr; a < firstAddr+addrs; a++ {
		var lives []policy.Span
		for _, s := range o.Spans(a) {
			lives = append(lives, s.Span)
		}
		if turns.OfVM(a) != o.turnsOf(lives...) {
			t.Fatalf("%s has %d turns, want those of %v", a, turns.OfVM(a), lives)
		}
	}
	var entered []policy.Span
	var d policy.Decoder
	for d.Reset(o.Encode()); d.Next(); {
		if d.Op.Kind == policy.AddEntries {
			entered = append(entered, policy.Span{From: d.Version})
		}
	}
	if turns.Shared() != shared || turns.OfLists() != o.turnsOf(entered...) {
		t.Fatalf("groups share %d turns and lists have %d, want %d and %d", turns.Shared(), turns.OfLists(), shared, o.turnsOf(entered...))
	}
}

func (o oracle) checkIndex(t *testing.T, l *Ledger) {
	t.Helper()
	sets := map[set][]slot{holders: nil}
	for a := range o.Addrs() {
		for _, s := range o.Spans(a) {
			for host := range s.Hosts {
				sets[holders] = append(sets[holders], l.Host(host).Slot())
				for _, g := range s.Groups {
					sets[hostsOf(g)] = append(sets[hostsOf(g)], l.Host(host).Slot())
				}
			}
		}
	}
	for g := range o.Groups() {
		for _, r := range o.NewestRules(g) {
			s := map[policy.Direction]set{policy.Ingress: admitting(r.Peer), policy.Egress: sendingTo(r.Peer)}[r.Direction]
			sets[s] = append(sets[s], slot(g))
		}
	}
	wanted := func(s set) []slot { return slices.Compact(slices.Sorted(slices.Values(sets[s]))) }
	for g := id.Group(1); g <= firstList+1; g++ {
		for _, s := range []set{hostsOf(g), admitting(g), sendingTo(g)} {
			if got := appendSet[slot](nil, &l.window(tenant).index, s); !slices.Equal(got, wanted(s)) {
				t.Fatalf("the index has %v for %+v, want %v", got, s, wanted(s))
			}
		}
	}
	if got := slices.Sorted(slices.Values(l.Members(tenant))); !slices.Equal(got, wanted(holders)) {
		t.Fatalf("%v hold the tenant, want %v", got, wanted(holders))
	}
}

func (o oracle) checkLately(t *testing.T, l *Ledger) {
	t.Helper()
	if want := len(slices.Collect(o.Groups())) > 0; l.HadRules(tenant) != want {
		t.Fatalf("HadRules is not %v", want)
	}
	for a := firstAddr; a < firstAddr+addrs; a++ {
		if want := slices.ContainsFunc(o.Spans(a), func(s policy.VMSpan) bool { return len(s.Groups) > 0 }); l.HadGroups(tenant, a) != want {
			t.Fatalf("HadGroups is not %v for %v", want, o.Spans(a))
		}
	}
}

// oddEdit draws a block, a live move, or an op that may change nothing.
func (f *facts) oddEdit() policy.Op {
	switch vm, exists := f.vms[f.addr()]; {
	case exists && f.IntN(3) == 0:
		vm.Second = vm.Host%id.Host(f.hosts) + 1
		return policy.Op{Kind: policy.PutVM, VM: vm}
	case f.IntN(3) == 0:
		block := policy.Block{Direction: policy.Both, Proto: policy.UDP, Hi: 80, CIDR: f.addr().Network(30)}
		return policy.Op{Kind: policy.AddBlock + policy.OpKind(f.IntN(2)), Rule: block.Rule()}
	case f.IntN(4) == 0:
		return policy.Op{Kind: policy.DeleteVM, VM: policy.VM{Addr: f.addr()}}
	}
	return policy.Op{Kind: policy.AddRule + policy.OpKind(f.IntN(2)), Group: 1 + id.Group(f.IntN(2)), Rule: f.rule()}
}

// One ledger runs on, and the other is often loaded from its own snapshot. The floor keeps up for a while, and then falls far behind.
func TestAWindowIsWhatATableMakesOfTheSameOps(t *testing.T) {
	mostShared, freed := 0, 0
	for seed := range uint64(2) {
		f, o := &facts{Rand: rand.New(rand.NewPCG(seed, 2)), hosts: hosts, vms: map[policy.Addr]policy.VM{}}, oracle{policy.NewTable()}
		ledgers, frozen := []Writer{NewLedger(), NewLedger()}, map[*Ledger]oracle{}
		for _, l := range ledgers {
			l.Next()
			for h := range id.Host(hosts) {
				l.AddHost(h+1, fmt.Sprint("rack", h))
			}
		}
		for step := range 500 {
			ops := []policy.Op{f.edit(), f.oddEdit(), f.edit(), f.oddEdit()}[:1+f.IntN(4)]
			if f.IntN(8) == 0 {
				ops = slices.Concat(ops, f.swap())
			}
			for _, l := range ledgers {
				l.Next()
				l.Change(tenant, ops)
			}
			v := ledgers[0].Version()
			for i := range ops {
				o.Apply(v, &ops[i])
			}
			o.advance(ledgers[0].Floor(tenant))
			if lag := id.Version(f.IntN(2) * f.IntN(8)); f.IntN(2) == 0 {
				cleared := v - min(v, lag+id.Version(step/250*200))
				var outs []Outcome
				for _, l := range ledgers {
					l.Next()
					outs = append(outs, l.Apply(&Command{Advances: []Advance{{Tenant: tenant, Cleared: cleared, Opened: cleared}}}))
				}
				want := o.advance(ledgers[0].Floor(tenant))
				if freed += len(want); !slices.Equal(outs[0].Freed, want) || !slices.Equal(outs[1].Freed, want) {
					t.Fatalf("seed %d, step %d: %v and %v were freed, want %v", seed, step, outs[0].Freed, outs[1].Freed, want)
				}
			}
			for _, l := range ledgers {
				if !bytes.Equal(l.Table(tenant).Encode(), o.Encode()) {
					t.Fatalf("seed %d, step %d: the window has other facts", seed, step)
				}
				o.checkIndex(t, l.Ledger())
				o.checkLately(t, l.Ledger())
				o.checkTurns(t, l.Turns(tenant))
			}
			mostShared = max(mostShared, ledgers[0].Turns(tenant).Shared())
			if f.IntN(8) == 0 {
				stored := joined(ledgers[1].Snapshot())
				if !bytes.Equal(stored, joined(ledgers[0].Snapshot())) {
					t.Fatalf("seed %d, step %d: a loaded ledger has another snapshot", seed, step)
				}
				ledgers[1], frozen[ledgers[0].Freeze()] = must(LoadLedger(stored, ledgers[1].Revision())), oracle{must(policy.LoadTable(o.Encode(), o.Floor()))}
			}
		}
		for l, o := range frozen {
			if !bytes.Equal(l.window(tenant).buildTable().Encode(), o.Encode()) {
				t.Fatalf("seed %d: the ledger that was frozen at version %d has changed", seed, l.Version())
			}
			o.checkTurns(t, l.Turns(tenant))
		}
	}
	if mostShared == 0 || freed < 30 {
		t.Errorf("groups shared at most %d turns, and %d addresses were freed", mostShared, freed)
	}
}

func TestABusyWindowDropsTheOpsThatItsFloorHasPassed(t *testing.T) {
	const lag = 10
	l := NewLedger()
	for step := range 1000 {
		v := l.Next()
		l.Change(tenant, []policy.Op{{Kind: policy.AddRule + policy.OpKind(step%2), Group: 1, Rule: everywhere}})
		l.Apply(&Command{Advances: []Advance{{Tenant: tenant, Cleared: v - min(v, lag), Opened: v}}})
	}
	if ops := l.window(tenant).recent.ops; len(ops) > 3*lag*len(policy.AppendChange(nil, 1, policy.Op{Kind: policy.AddRule})) {
		t.Errorf("it keeps %d bytes of ops", len(ops))
	}
}
