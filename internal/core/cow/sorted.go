package cow

import (
	"cmp"
	"iter"
	"sort"
)

// Sorted is a map in the order of its keys. Once it is large, a write costs about three times as much as a Map's.
type Sorted[K cmp.Ordered, V any] struct{ tree run[entry[K, V]] }

func findEntry[K cmp.Ordered, V any](entries []entry[K, V], e entry[K, V]) (int, bool) {
	i := sort.Search(len(entries), func(i int) bool { return entries[i].key >= e.key })
	return i, i < len(entries) && entries[i].key == e.key
}

// Set adds a key, or replaces its value.
func (s *Sorted[K, V]) Set(g Generation, key K, value V) {
	s.tree.put(g, entry[K, V]{key: key, value: value}, findEntry[K, V])
}

// Delete ignores a missing key.
func (s *Sorted[K, V]) Delete(g Generation, key K) {
	s.tree.remove(g, entry[K, V]{key: key}, findEntry[K, V])
}

// Len is the number of keys.
func (s *Sorted[K, V]) Len() int { return s.tree.size() }

// Get returns the zero value for a missing key.
func (s *Sorted[K, V]) Get(key K) V {
	value, _ := s.Lookup(key)
	return value
}

// Lookup is Get, and also reports whether the key is there.
func (s *Sorted[K, V]) Lookup(key K) (V, bool) {
	e, found := s.tree.get(entry[K, V]{key: key}, findEntry[K, V])
	return e.value, found
}

// Keys returns a new list of the keys.
func (s *Sorted[K, V]) Keys() []K {
	keys := make([]K, 0, s.Len())
	for key := range s.All() {
		keys = append(keys, key)
	}
	return keys
}

// Values returns a new list of the values.
func (s *Sorted[K, V]) Values() []V {
	values := make([]V, 0, s.Len())
	for _, value := range s.All() {
		values = append(values, value)
	}
	return values
}

// All yields the entries. The loop must not write to the map.
func (s *Sorted[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		s.tree.walk(entry[K, V]{}, nil, func(e entry[K, V]) bool { return yield(e.key, e.value) })
	}
}

// From is All, from the first key that is not below the given one.
func (s *Sorted[K, V]) From(key K) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		s.tree.walk(entry[K, V]{key: key}, findEntry[K, V], func(e entry[K, V]) bool { return yield(e.key, e.value) })
	}
}

type ordered[T any] interface{ Before(T) bool }

// Set holds items in an order of their own. Two items of which neither comes before the other are the same.
type Set[T ordered[T]] struct{ tree run[T] }

func findItem[T ordered[T]](items []T, item T) (int, bool) {
	i := sort.Search(len(items), func(i int) bool { return !items[i].Before(item) })
	return i, i < len(items) && !item.Before(items[i])
}

// Add adds an item, or replaces the same one.
func (s *Set[T]) Add(g Generation, item T) { s.tree.put(g, item, findItem[T]) }

// Delete reports whether the item was there.
func (s *Set[T]) Delete(g Generation, item T) bool { return s.tree.remove(g, item, findItem[T]) }

// Len is the number of items.
func (s *Set[T]) Len() int { return s.tree.size() }

// Min returns the first item, if there is any.
func (s *Set[T]) Min() (first T, found bool) {
	if len(s.tree.items) == 0 {
		return first, false
	}
	return s.tree.items[0], true
}

// All yields the items. The loop must not write to the set.
func (s *Set[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) { s.tree.walk(*new(T), nil, yield) }
}

// From is All, from the first item that is not before the given one.
func (s *Set[T]) From(item T) iter.Seq[T] {
	return func(yield func(T) bool) { s.tree.walk(item, findItem[T], yield) }
}
