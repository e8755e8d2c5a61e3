// Package flat has hash tables for many small entries, such as every host keeps.
package flat

import "iter"

// Map is a hash table in one array. An edit reaches a table that has long left the
// processor's caches, where a built-in map costs five misses a lookup and this costs one or two.
// Its slots are in the order of their hashes, which keeps searches short with nine in ten of them used.
// Tenants do not choose its keys. The zero value is empty.
type Map[K ~uint32, V any] struct {
	// slots[0] is for the key zero, whose hash marks a free slot elsewhere.
	// The next are the homes, and after them runs may spill over.
	slots        []slot[V]
	homes, count int32
	hasZero      bool
}

type slot[V any] struct {
	hash  uint32
	value V
}

// A key times spread is its hash, and a hash times gather is its key.
const spread, gather = 0x9e3779b1, 0x0e8b2f51

func (f *Map[K, V]) home(hash uint32) int { return 1 + int(uint64(hash)*uint64(f.homes)>>32) }

// place returns the slot that has the key, or else the one that it should take.
func (f *Map[K, V]) place(k K) (i int, found bool) {
	hash := uint32(k) * spread
	if hash == 0 {
		return 0, f.hasZero
	}
	for i = f.home(hash); i < len(f.slots); i++ {
		if h := f.slots[i].hash; h == 0 || h >= hash {
			return i, h == hash
		}
	}
	return i, false
}

// Len is the number of keys.
func (f *Map[K, V]) Len() int { return int(f.count) }

// Find returns nil for a missing key. The pointer is good until a key is added or removed.
func (f *Map[K, V]) Find(k K) *V {
	if i, ok := f.place(k); ok {
		return &f.slots[i].value
	}
	return nil
}

// Get returns the zero value for a missing key.
func (f *Map[K, V]) Get(k K) (value V) {
	if v := f.Find(k); v != nil {
		return *v
	}
	return value
}

// At is Find, but adds a missing key with the zero value.
func (f *Map[K, V]) At(k K) *V {
	i, found := f.place(k)
	if found {
		return &f.slots[i].value
	}
	f.count++
	if f.count > f.homes-f.homes/16 {
		f.resize(f.count + f.count/4 + 1)
		i, _ = f.place(k)
	}
	f.hasZero = f.hasZero || k == 0
	if k != 0 {
		free := i
		for free < len(f.slots) && f.slots[free].hash != 0 {
			free++
		}
		if free == len(f.slots) {
			f.slots = append(f.slots, slot[V]{})
		}
		copy(f.slots[i+1:], f.slots[i:free])
	}
	f.slots[i] = slot[V]{hash: uint32(k) * spread}
	return &f.slots[i].value
}

// Remove ignores a missing key.
func (f *Map[K, V]) Remove(k K) {
	i, found := f.place(k)
	if !found {
		return
	}
	end := i + 1
	for k != 0 && end < len(f.slots) && f.slots[end].hash != 0 && f.home(f.slots[end].hash) < end {
		end++
	}
	copy(f.slots[i:], f.slots[i+1:end])
	f.slots[end-1], f.hasZero = slot[V]{}, f.hasZero && k != 0
	f.count--
	if f.homes > 64 && f.count < f.homes/4 {
		f.resize(2*f.count + 1)
	}
}

// Reserve makes room for n keys in all.
func (f *Map[K, V]) Reserve(n int) {
	if homes := int32(n + n/9); homes > f.homes {
		f.resize(homes)
	}
}

func (f *Map[K, V]) resize(homes int32) {
	old := f.slots
	f.homes, f.slots = homes, make([]slot[V], 1+homes+min(homes/8, 64))
	if f.hasZero {
		f.slots[0] = old[0]
	}
	last := 0
	for _, s := range old {
		if s.hash == 0 {
			continue
		}
		if last = max(last+1, f.home(s.hash)); last == len(f.slots) {
			f.slots = append(f.slots, s)
		}
		f.slots[last] = s
	}
}

// All yields the entries, in an order that depends only on their keys.
func (f *Map[K, V]) All() iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		for i := range f.slots {
			if s := &f.slots[i]; (s.hash != 0 || i == 0 && f.hasZero) && !yield(K(s.hash*gather), &s.value) {
				return
			}
		}
	}
}

// Keys yields the keys, as All does.
func (f *Map[K, V]) Keys(yield func(K) bool) { f.All()(func(k K, _ *V) bool { return yield(k) }) }

// Peek brings the place of a key into the cache. The result means nothing, but the caller must use it.
func (f *Map[K, V]) Peek(k K) uint32 {
	if len(f.slots) == 0 {
		return 0
	}
	i, last := f.home(uint32(k)*spread), len(f.slots)-1
	return f.slots[i].hash + f.slots[min(i+2, last)].hash + f.slots[min(i+4, last)].hash + f.slots[min(i+6, last)].hash
}
