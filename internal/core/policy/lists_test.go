package policy_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	. "github.com/palisade-cloud/palisade/internal/core/policy"
)

const firstList id.Group = 100

// drawPrefixes lie within the eight addresses from 96 on, or hold every address.
func drawPrefixes(r *rand.Rand) (prefixes []Prefix) {
	for range r.IntN(6) {
		prefixes = append(prefixes, Addr(96+r.IntN(8)).Network([]uint8{0, 29, 30, 30, 31, 31, 31, 32, 32, 32, 32}[r.IntN(11)]))
	}
	return prefixes
}

func holds(prefixes []Prefix, a Addr) bool {
	return slices.ContainsFunc(prefixes, func(p Prefix) bool { return p.Contains(a) })
}

func TestNetworksAreSetsOfPrefixes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		ps, qs := drawPrefixes(r), drawPrefixes(r)
		a, b := NetworksOf(ps...), NetworksOf(qs...)
		inner := func(p Prefix, of []Prefix) bool {
			return slices.ContainsFunc(of, func(q Prefix) bool { return q != p && q.Covers(p) })
		}
		for name, c := range map[string]struct {
			got  Networks
			want []Prefix
		}{
			"Union":     {a.Union(b), slices.Concat(ps, qs)},
			"Without":   {a.Without(b), slices.DeleteFunc(slices.Clone(ps), func(p Prefix) bool { return slices.Contains(qs, p) })},
			"Outermost": {a.Outermost(), slices.DeleteFunc(slices.Clone(ps), func(p Prefix) bool { return inner(p, ps) })},
		} {
			if !c.got.Valid() || !bytes.Equal(c.got, NetworksOf(c.want...)) {
				t.Fatalf("%s of %v and %v is %v", name, ps, qs, slices.Collect(c.got.All))
			}
		}
		if want := !slices.ContainsFunc(ps, func(p Prefix) bool { return !inner(p, qs) && !slices.Contains(qs, p) }); a.Within(b) != want {
			t.Fatalf("that %v is within %v is %v", ps, qs, !want)
		}
		_, shared := HeldByMoreThan(1, []Networks{a, b})
		if shared != slices.ContainsFunc(slices.Concat(ps, qs), func(p Prefix) bool { return holds(ps, p.Addr) && holds(qs, p.Addr) }) {
			t.Fatalf("that %v and %v share an address is %v", ps, qs, shared)
		}
		if p, held := a.Holding(100); held != holds(ps, 100) || held && (!p.Contains(100) || !slices.Contains(ps, p)) {
			t.Fatalf("of %v, %v holds the address", ps, p)
		}
	}
	for _, bad := range []Networks{{1}, {1, 2, 3, 4, 33}, {1, 2, 3, 4, 24}, {2, 0, 0, 0, 8, 1, 0, 0, 0, 8}, {1, 0, 0, 0, 8, 1, 0, 0, 0, 8}} {
		if bad.Valid() {
			t.Errorf("%v is valid", bad)
		}
	}
}

// The model has no lists: each version's rules are written out with a CIDR for each entry.
func TestAListMeansItsEntriesAtEveryVersion(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(30) {
		r, table := rand.New(rand.NewPCG(seed, 0)), NewTable()
		table.Apply(0, new(member(1, 2)))
		lists, named, versions := map[id.Group][]Prefix{}, whole{map[Addr]VM{1: member(1, 2).VM}, map[groupRule]bool{}}, []whole{{}}
		early, since := table.Encode(), []byte(nil)
		for v := id.Version(1); v < 150; v++ {
			var ops []Op
			for list := firstList; list < firstList+3; list++ {
				if next := drawPrefixes(r); r.IntN(3) == 0 {
					ops, lists[list] = append(ops, ListOps(list, NetworksOf(lists[list]...), NetworksOf(next...))...), next
				}
			}
			rule := Rule{Direction: Direction(1 + r.IntN(2)), Proto: TCP, Lo: 1, Hi: 1, Peer: firstList + id.Group(r.IntN(3))}
			ops = append(ops, Op{Kind: AddRule + OpKind(r.IntN(2)), Group: id.Group(1 + r.IntN(2)), Rule: rule})
			named = named.with(ops)
			expanded := whole{named.vms, map[groupRule]bool{}}
			for rule := range named.rules {
				for _, p := range lists[rule.Peer] {
					expanded.rules[groupRule{rule.Group, Rule{Direction: rule.Direction, Proto: TCP, Lo: 1, Hi: 1, CIDR: p}}] = true
				}
			}
			versions, since = append(versions, expanded), AppendChange(since, v, ops...)
			for i := range ops {
				table.Apply(v, &ops[i])
			}
			table.Advance(max(1, v-min(v, id.Version(r.IntN(20)))))
			image := table.Image()
			fromImage, err := LoadImage(image.Shared, image.IngressFor(1), 1, nil, table.Floor())
			if err != nil {
				t.Fatal(err)
			}
			tables := []*Table{table, fromImage, load(t, table.Encode(), table.Floor()), load(t, slices.Concat(early, since), table.Floor())}
			for route, tb := range tables {
				if !bytes.Equal(tb.Encode(), table.Encode()) {
					t.Fatalf("seed %d, version %d: route %d gives another window", seed, v, route)
				}
			}
			if r.IntN(10) == 0 {
				early, since = table.Encode(), nil
			}
			for a := Addr(96); a < 104; a++ {
				for _, f := range []Flow{{From: End{Addr: a}, To: End{1, 1}, Proto: TCP, Port: 1}, {From: End{1, 1}, To: End{Addr: a}, Proto: TCP, Port: 1}} {
					want := windowAllows(versions[table.Floor():], f)
					for route, tb := range tables {
						if got := tb.Judge(f); (got == Allow) != want {
							t.Fatalf("seed %d, versions %d to %d, route %d: %+v got %q", seed, table.Floor(), v, route, f, got)
						}
					}
					if want {
						counts["allowed"]++
					} else if expanded.allows(f) {
						counts["allowed by the head alone"]++
					}
					if f.Masqueraded = true; f.From.VM == 0 && table.Judge(f) == Allow {
						t.Fatalf("seed %d, version %d: a list admits a masqueraded caller", seed, v)
					}
				}
			}
		}
	}
	if len(counts) < 2 || slices.Min(slices.Collect(maps.Values(counts))) < 5000 {
		t.Errorf("too one-sided to prove much: %v", counts)
	}
}

func TestWhatASwapDoes(t *testing.T) {
	wide, narrow, other := Prefix{1 << 24, 8}, Prefix{1 << 24, 16}, Prefix{2 << 24, 8}
	for _, c := range []struct {
		was, is []Prefix
		want    Effect
		narrows bool
	}{
		{[]Prefix{wide}, []Prefix{wide, other}, Effect{Grants: true}, false},
		{[]Prefix{wide, other}, []Prefix{wide}, Effect{Revokes: true}, true},
		{[]Prefix{wide}, []Prefix{other}, Effect{Revokes: true, Grants: true}, false},
		{[]Prefix{wide}, []Prefix{narrow}, Effect{Revokes: true, Grants: true}, true},
		{[]Prefix{wide}, []Prefix{wide, narrow}, Effect{}, true},
	} {
		ops := ListOps(firstList, NetworksOf(c.was...), NetworksOf(c.is...))
		if facts := (Facts{}); facts.Effect(ops) != c.want || facts.OnlyNarrows(ops) != c.narrows {
			t.Errorf("from %v to %v: %+v, and that it only narrows is %v", c.was, c.is, facts.Effect(ops), facts.OnlyNarrows(ops))
		}
	}
}

func TestAWindowIsEmptyOnlyOnceItsListsAre(t *testing.T) {
	table, networks := NewTable(), NetworksOf(Prefix{})
	table.Apply(1, &ListOps(firstList, nil, networks)[0])
	table.Apply(2, &ListOps(firstList, networks, nil)[0])
	for floor := range id.Version(3) {
		if table.Advance(floor); table.Empty() != (floor == 2) {
			t.Errorf("at floor %d, that it is empty is %v", floor, table.Empty())
		}
	}
}

func BenchmarkSwapOf10000Entries(b *testing.B) {
	r, table, v := rand.New(rand.NewPCG(1, 0)), NewTable(), id.Version(0)
	var lists [2]Networks
	for i := range lists {
		var prefixes []Prefix
		for range 10_000 {
			prefixes = append(prefixes, Addr(r.Uint32()).Network(uint8(20+r.IntN(13))))
		}
		lists[i] = NetworksOf(prefixes...)
	}
	for b.Loop() {
		v++
		for _, op := range ListOps(firstList, lists[v%2], lists[1-v%2]) {
			table.Apply(v, &op)
		}
		table.Advance(v)
	}
}

// BenchmarkColdListSwap is the swap of 10,000 entries on one host after another, as a worker of the bench has them.
func BenchmarkColdListSwap(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	var editions [2]Networks
	for i := range editions {
		prefixes := make([]Prefix, 10_000)
		for j := range prefixes {
			prefixes[j] = Prefix{Addr: Addr(random.Uint32()), Bits: 32}
		}
		editions[i] = NetworksOf(prefixes...)
	}
	swaps := [2][]Op{ListOps(1, editions[0], editions[1]), ListOps(1, editions[1], editions[0])}
	tables := make([]*Table, 200)
	for i := range tables {
		tables[i] = NewTable()
	}
	for n := 0; b.Loop(); n++ {
		t, v := tables[n%len(tables)], id.Version(1+n/len(tables))
		for i := range swaps[v%2] {
			t.Apply(v, &swaps[v%2][i])
		}
		t.Advance(v)
	}
}
