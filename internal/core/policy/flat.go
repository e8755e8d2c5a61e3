package policy

import (
	"iter"
	"slices"
)

// flat is a hash table in one array. An edit reaches a table that has long left the
// processor's caches, where a built-in map costs five misses a lookup and this costs one.
// Tenants do not choose its keys. The zero value is empty.
type flat[K ~uint32, V any] struct {
	slots []flatSlot[K, V] // at most three quarters used
	count int
}

type flatSlot[K ~uint32, V any] struct {
	key   K
	used  bool
	value V
}

func (f *flat[K, V]) home(k K) int {
	h := uint32(k) * 0x9e3779b1
	h = (h ^ h>>15) * 0x85ebca6b
	return int(uint64(h) * uint64(len(f.slots)) >> 32)
}

func (f *flat[K, V]) after(i int) int {
	if i++; i == len(f.slots) {
		return 0
	}
	return i
}

// place returns the slot that has the key, or else the free one that would.
func (f *flat[K, V]) place(k K) int {
	i := f.home(k)
	for f.slots[i].used && f.slots[i].key != k {
		i = f.after(i)
	}
	return i
}

// lookup returns the zero value for a missing key.
func (f *flat[K, V]) lookup(k K) (value V, ok bool) {
	if f.count == 0 {
		return value, false
	}
	s := &f.slots[f.place(k)]
	return s.value, s.used
}

func (f *flat[K, V]) get(k K) V {
	value, _ := f.lookup(k)
	return value
}

// reserve makes room for n keys in all.
func (f *flat[K, V]) reserve(n int) {
	if n*4 <= len(f.slots)*3 {
		return
	}
	old := f.slots
	f.slots = make([]flatSlot[K, V], max(n*8/5+2, len(old)*3/2))
	for _, s := range old {
		if s.used {
			f.slots[f.place(s.key)] = s
		}
	}
}

func (f *flat[K, V]) set(k K, value V) {
	f.reserve(f.count + 1)
	s := &f.slots[f.place(k)]
	if !s.used {
		f.count++
	}
	*s = flatSlot[K, V]{k, true, value}
}

func (f *flat[K, V]) remove(k K) {
	if f.count == 0 {
		return
	}
	hole := f.place(k)
	if !f.slots[hole].used {
		return
	}
	// Move back each later key that the hole would cut off from its home.
	n := len(f.slots)
	for i := f.after(hole); f.slots[i].used; i = f.after(i) {
		if (i-f.home(f.slots[i].key)+n)%n >= (i-hole+n)%n {
			f.slots[hole], hole = f.slots[i], i
		}
	}
	f.slots[hole] = flatSlot[K, V]{}
	if f.count--; f.count == 0 && n > 64 {
		f.slots = nil
	}
}

func (f *flat[K, V]) all() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for i := range f.slots {
			if s := &f.slots[i]; s.used && !yield(s.key, s.value) {
				return
			}
		}
	}
}

func (f *flat[K, V]) keys(yield func(K) bool) { f.all()(func(k K, _ V) bool { return yield(k) }) }

// clone copies each value with copyOf, unless that is nil.
func (f *flat[K, V]) clone(copyOf func(V) V) flat[K, V] {
	c := flat[K, V]{slices.Clone(f.slots), f.count}
	for i := 0; copyOf != nil && i < len(c.slots); i++ {
		c.slots[i].value = copyOf(c.slots[i].value)
	}
	return c
}
