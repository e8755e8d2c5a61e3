package cow

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// version is a tree beside the plain map that it must equal.
type version struct {
	tree  Tree
	plain map[string]string
}

func (v *version) check(t *testing.T, r *rand.Rand) {
	t.Helper()
	keys := slices.Sorted(maps.Keys(v.plain))
	prefix, from := "", ""
	for range 3 {
		var got []string
		for key, value := range v.tree.Scan([]byte(prefix), []byte(from)) {
			if got = append(got, string(key)); value == nil || v.plain[string(key)] != string(value) {
				t.Fatalf("a scan gives %q the value %q, and not %q", key, value, v.plain[string(key)])
			}
		}
		want := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key < from || !strings.HasPrefix(key, prefix) })
		if !slices.Equal(got, want) {
			t.Fatalf("a scan of %q from %q gives %d keys, and not %d", prefix, from, len(got), len(want))
		}
		prefix, from = fmt.Sprint(r.IntN(20)), fmt.Sprint(r.IntN(200))
	}
	if v.tree.Empty() != (len(keys) == 0) {
		t.Fatalf("Empty is wrong of %d keys", len(keys))
	}
}

func (v *version) checkSince(t *testing.T, earlier *version) {
	t.Helper()
	undone, last := maps.Clone(v.plain), []byte(nil)
	for d := range v.tree.Since(earlier.tree) {
		now, there := v.plain[string(d.Key)]
		same := there == (d.Before != nil) && now == string(d.Before)
		if same || there != (d.After != nil) || now != string(d.After) || last != nil && bytes.Compare(last, d.Key) >= 0 {
			t.Fatalf("a wrong difference after %q: %q", last, d)
		}
		if undone[string(d.Key)], last = string(d.Before), d.Key; d.Before == nil {
			delete(undone, string(d.Key))
		}
	}
	if !maps.Equal(undone, earlier.plain) {
		t.Fatal("undoing the differences does not give the earlier tree")
	}
}

func (t Tree) leaves() (n int) {
	for c := (cursor{next: t}); !c.next.Empty(); c.leaf = nil {
		if c.open(); c.leaf != nil {
			n++
		}
	}
	return n
}

// FuzzTree has a tree grow, churn and empty, while it keeps some versions.
func FuzzTree(f *testing.F) {
	for seed := range uint64(24) {
		f.Add(seed, uint16(1<<(seed%12+1)))
	}
	f.Fuzz(func(t *testing.T, seed uint64, keys uint16) {
		r, span := rand.New(rand.NewPCG(seed, 0)), int(keys)%5000+1
		longest := []int{0, 20, 300, 900, 3 * pageSize}[r.IntN(5)]
		keyOf := func(n int) string {
			switch {
			case n == 0:
				return ""
			case n%13 == 0:
				return strings.Repeat("1", MaxKey-10) + fmt.Sprint(n)
			}
			return fmt.Sprint(n)
		}
		now, g := version{plain: map[string]string{}}, Next()
		var kept []version
		write := func(key string, add bool) {
			value := make([]byte, r.IntN(longest+1))
			if r.IntN(1000) == 0 {
				value = make([]byte, 70_000)
			}
			for i := range min(len(value), 2*pageSize) {
				value[i] = byte(r.Uint32())
			}
			if add {
				now.tree.Set(g, []byte(key), value)
				now.plain[key] = string(value)
			} else {
				now.tree.Delete(g, []byte(key))
				delete(now.plain, key)
			}
			if got := now.tree.Get([]byte(key)); (got != nil) != add || string(got) != now.plain[key] {
				t.Fatalf("%q has the value %q just after a write", key, got)
			}
			if r.IntN(span/2+1) == 0 {
				kept, g = append(kept, version{now.tree, maps.Clone(now.plain)}), Next()
			} else if r.IntN(20) == 0 {
				g = Next()
			}
		}
		for _, addShare := range []float64{0.95, 0.5, 0.1} {
			for range 2 * span {
				write(keyOf(r.IntN(span)), r.Float64() < addShare)
			}
		}
		for n := range span {
			write(keyOf(n), false)
		}
		kept = append(kept, now)
		for i := range kept {
			kept[i].check(t, r)
			kept[i].checkSince(t, &kept[max(i-1, 0)])
			kept[i].checkSince(t, &kept[r.IntN(len(kept))])
		}
	})
}

func numbered(n int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

func treeOf(g Generation, count, valueSize int) (t Tree) {
	for n := range count {
		t.Set(g, numbered(n), make([]byte, valueSize))
	}
	return t
}

func TestLeavesAreFullAndMerge(t *testing.T) {
	const count, each = 20_000, 8 + 20 + slotSize
	g := Next()
	tree := treeOf(g, count, 20)
	if leaves := tree.leaves(); leaves > count*each/pageSize*11/10 {
		t.Errorf("keys that came in order take %d leaves", leaves)
	}
	for _, n := range rand.New(rand.NewPCG(1, 1)).Perm(count)[200:] {
		tree.Delete(g, numbered(n))
	}
	if leaves := tree.leaves(); leaves > 4*200*each/pageSize || tree.height != 1 {
		t.Errorf("200 keys are left in %d leaves, at a height of %d", leaves, tree.height)
	}
}

func TestAWriteCopiesOnlyWhatACopyShares(t *testing.T) {
	g := Next()
	tree := treeOf(g, 20_000, 20)
	write := func() { tree.Set(g, []byte{0, 0, 0, 0, 0, 0, 1, 1}, make([]byte, 20)) }
	if n := testing.AllocsPerRun(10, write); n != 0 {
		t.Errorf("a write to its generation's own page allocates %v times", n)
	}
	if n := testing.AllocsPerRun(10, func() { g = Next(); write() }); int(n) > tree.height+2 { // the race detector adds one
		t.Errorf("a first write allocates %v times at a height of %d", n, tree.height)
	}
}

func TestALargeValueNeverChanges(t *testing.T) {
	g, large := Next(), bytes.Repeat([]byte{7}, LargeValue+1)
	for _, next := range [][]byte{nil, make([]byte, LargeValue+1), {1}} {
		var tree Tree
		tree.Set(g, numbered(1), large)
		held := tree.Get(numbered(1))
		tree.Set(g, numbered(1), next)
		if !bytes.Equal(held, large) {
			t.Errorf("a value of %d bytes was written over it", len(next))
		}
	}
}

// The leaves that Since must skip are spoilt, so that reading one would panic.
func TestSinceSkipsWhatIsShared(t *testing.T) {
	earlier := treeOf(Next(), 20_000, 20)
	now := earlier
	now.Set(Next(), numbered(10_000), make([]byte, 500))
	for c := (cursor{next: earlier}); !c.next.Empty(); c.leaf = nil {
		if c.open(); c.leaf != nil && (bytes.Compare(c.leaf.key(0), numbered(9_900)) < 0 || bytes.Compare(c.leaf.key(0), numbered(10_100)) > 0) {
			c.leaf.size = 0
		}
	}
	if found := slices.Collect(now.Since(earlier)); len(found) != 1 {
		t.Errorf("got %q", found)
	}
}

func BenchmarkTree(b *testing.B) {
	const count = 1_000_000
	tree, r, value := treeOf(Next(), count, 80), rand.New(rand.NewPCG(1, 1)), make([]byte, 80)
	b.Run("get", func(b *testing.B) {
		for b.Loop() {
			tree.Get(numbered(r.IntN(count)))
		}
	})
	b.Run("set in a new generation", func(b *testing.B) {
		for b.Loop() {
			tree.Set(Next(), numbered(r.IntN(count)), value)
		}
	})
}

func TestPrefetchTakesTreesOfAnyHeight(t *testing.T) {
	var probes []Probe
	for _, count := range []int{0, 1, 100, 20_000} {
		probes = append(probes, Probe{Tree: treeOf(Next(), count, 20), Key: numbered(count / 2)}, Probe{Tree: treeOf(Next(), count, 20), Key: numbered(count)})
	}
	probes = slices.Repeat(probes, descents/4+1)
	Prefetch(probes)
	leaves, _ := descend(probes[:descents])
	if slices.ContainsFunc(leaves[:], func(leaf Tree) bool { return leaf.height != 0 }) {
		t.Error("a descent ends above its leaf")
	}
	next := 0
	GetAll(probes, func(i int, value []byte) {
		if got, want := value != nil, i%2 == 0 && i%8 > 0; got != want || i != next {
			t.Errorf("probe %d comes in place %d, and finds its key: %v", i, next, got)
		}
		next++
	})
	if next != len(probes) {
		t.Errorf("%d of %d probes are answered", next, len(probes))
	}
}

func TestSinceAllocatesNothing(t *testing.T) {
	earlier := treeOf(Next(), 20_000, 20)
	now, found := earlier, 0
	now.Set(Next(), numbered(10_000), make([]byte, 30))
	compare := func() {
		for range now.Since(earlier) {
			found++
		}
	}
	if n := testing.AllocsPerRun(1, compare); n != 0 || found != 2 {
		t.Errorf("two comparisons found %d differences, and each made %v allocations", found, n)
	}
}
