package cow

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

type number int

func (a number) Before(b number) bool { return a < b }

type counter struct {
	Editable
	n int
}

// containers hold the same keys as a built-in map does.
type containers struct {
	hashed   Map[int, int]
	counted  Map[int, int]
	counters Map[int, *counter]
	sorted   Sorted[int, int]
	set      Set[number]
}

func (c *containers) add(g Generation, key int) {
	c.hashed.Set(g, key, c.hashed.Get(key)+1)
	Count(&c.counted, g, key, 1)
	if edited := Edit(&c.counters, g, key); edited != nil {
		edited.n++
	} else {
		Add(&c.counters, g, key, &counter{n: 1})
	}
	c.sorted.Set(g, key, c.sorted.Get(key)+1)
	c.set.Add(g, number(key))
}

func (c *containers) delete(g Generation, key int) {
	c.hashed.Delete(g, key)
	Count(&c.counted, g, key, -c.counted.Get(key))
	c.counters.Delete(g, key)
	c.sorted.Delete(g, key)
	c.set.Delete(g, number(key))
}

func (c *containers) check(t *testing.T, want map[int]int) {
	t.Helper()
	counters := map[int]int{}
	for key, record := range c.counters.All() {
		counters[key] = record.n
	}
	for i, got := range []map[int]int{maps.Collect(c.hashed.All()), maps.Collect(c.counted.All()), counters, maps.Collect(c.sorted.All())} {
		if !maps.Equal(got, want) {
			t.Fatalf("container %d has %v, want %v", i, got, want)
		}
	}
	keys := slices.Sorted(maps.Keys(want))
	if got := slices.Collect(c.set.All()); !slices.Equal(c.sorted.Keys(), keys) || fmt.Sprint(got) != fmt.Sprint(keys) {
		t.Fatalf("the keys in order are %v and %v, want %v", c.sorted.Keys(), got, keys)
	}
	if c.hashed.Len() != len(want) || c.set.Len() != len(want) || len(want) == 0 && c.hashed.root != nil {
		t.Fatalf("the lengths are %d and %d, want %d", c.hashed.Len(), c.set.Len(), len(want))
	}
}

func TestCopiesStayAsTheyWereWhileTheWriterGoesOn(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		var live containers
		var copies []containers
		var wants []map[int]int
		g, want, keys := Next(), map[int]int{}, 1+r.IntN(1<<r.IntN(13))
		for range 6000 {
			if key := r.IntN(keys); r.IntN(3) == 0 {
				live.delete(g, key)
				delete(want, key)
			} else {
				live.add(g, key)
				want[key]++
			}
			if r.IntN(200) == 0 {
				copies, wants, g = append(copies, live), append(wants, maps.Clone(want)), Next()
			}
		}
		live.check(t, want)
		for key := range want {
			live.delete(g, key)
		}
		live.check(t, map[int]int{})
		for i := range copies {
			copies[i].check(t, wants[i])
		}
	}
}

func TestAReaderCannotWrite(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("a write with no generation went through")
		}
	}()
	new(Map[int, int]).Set(0, 1, 1)
}

// BenchmarkMap reads and writes random keys of 600,000, and publishes after each write.
func BenchmarkMap(b *testing.B) {
	const keys = 600_000
	var m Map[uint32, *int]
	g, value := Next(), new(0)
	for key := range uint32(keys) {
		m.Set(g, key, value)
	}
	b.Run("get", func(b *testing.B) {
		for b.Loop() {
			m.Get(rand.Uint32N(keys))
		}
	})
	b.Run("set", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			m.Set(Next(), rand.Uint32N(keys), value)
		}
	})
}

func TestGetEachAgreesWithGet(t *testing.T) {
	var m Map[int, int]
	keys := make([]int, 1000)
	for size := range keys {
		keys[size] = size
		visited := 0
		GetEach(&m, keys[:size+1], func(key *int) int { return *key }, func(key *int, value int) {
			if *key != visited || value != m.Get(*key) {
				t.Fatalf("among %d keys, number %d was %d and had %d", size, visited, *key, value)
			}
			visited++
		})
		if visited != size+1 {
			t.Fatalf("%d of %d keys were visited", visited, size+1)
		}
		m.Set(Next(), 2*size, size+1)
	}
}
