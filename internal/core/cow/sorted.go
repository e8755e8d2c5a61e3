package cow

import (
	"cmp"
	"iter"

	"github.com/tidwall/btree"
)

// degree is small, since each generation copies the nodes that it touches.
const degree = 8

// Sorted is a map in the order of its keys. A write costs about three times as much as a Map's.
type Sorted[K cmp.Ordered, V any] struct {
	owner Generation
	tree  *btree.Map[K, V] // by pointer, since the records that hold several are copied often
}

func (s *Sorted[K, V]) own(g Generation) {
	g.mustWrite()
	switch s.owner {
	case g:
	case 0:
		s.owner, s.tree = g, btree.NewMap[K, V](degree)
	default:
		s.owner, s.tree = g, new(*s.tree).Copy() // Copy writes to its receiver, which readers share
	}
}

// read returns an empty tree before the first write.
func (s *Sorted[K, V]) read() *btree.Map[K, V] {
	if s.tree == nil {
		return new(btree.Map[K, V])
	}
	return s.tree
}

// Set adds a key, or replaces its value.
func (s *Sorted[K, V]) Set(g Generation, key K, value V) {
	s.own(g)
	s.tree.Set(key, value)
}

// Delete ignores a missing key.
func (s *Sorted[K, V]) Delete(g Generation, key K) {
	s.own(g)
	s.tree.Delete(key)
}

// Len is the number of keys.
func (s *Sorted[K, V]) Len() int { return s.read().Len() }

// Get returns the zero value for a missing key.
func (s *Sorted[K, V]) Get(key K) V {
	value, _ := s.read().Get(key)
	return value
}

// Lookup is Get, and also reports whether the key is there.
func (s *Sorted[K, V]) Lookup(key K) (V, bool) { return s.read().Get(key) }

// Keys returns a new list of the keys.
func (s *Sorted[K, V]) Keys() []K { return s.read().Keys() }

// Values returns a new list of the values.
func (s *Sorted[K, V]) Values() []V { return s.read().Values() }

// All yields the entries. The loop must not write to the map.
func (s *Sorted[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) { s.read().Scan(yield) }
}

// From is All, from the first key that is not below the given one.
func (s *Sorted[K, V]) From(key K) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) { s.read().Ascend(key, yield) }
}

// Set holds items in an order of their own. Two items of which neither comes before the other are the same.
type Set[T interface{ Before(T) bool }] struct {
	owner Generation
	tree  *btree.BTreeG[T]
}

func (s *Set[T]) own(g Generation) {
	g.mustWrite()
	switch s.owner {
	case g:
	case 0:
		s.owner, s.tree = g, btree.NewBTreeGOptions(T.Before, btree.Options{Degree: degree, NoLocks: true})
	default:
		s.owner, s.tree = g, new(*s.tree).Copy() // Copy writes to its receiver, which readers share
	}
}

// Add adds an item, or replaces the same one.
func (s *Set[T]) Add(g Generation, item T) {
	s.own(g)
	s.tree.Set(item)
}

// Delete reports whether the item was there.
func (s *Set[T]) Delete(g Generation, item T) bool {
	s.own(g)
	_, found := s.tree.Delete(item)
	return found
}

// Len is the number of items.
func (s *Set[T]) Len() int {
	if s.tree == nil {
		return 0
	}
	return s.tree.Len()
}

// Min returns the first item, if there is any.
func (s *Set[T]) Min() (first T, found bool) {
	if s.tree == nil {
		return first, false
	}
	return s.tree.Min()
}

// All yields the items. The loop must not write to the set.
func (s *Set[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		if s.tree != nil {
			s.tree.Scan(yield)
		}
	}
}

// From is All, from the first item that is not before the given one.
func (s *Set[T]) From(item T) iter.Seq[T] {
	return func(yield func(T) bool) {
		if s.tree != nil {
			s.tree.Ascend(item, yield)
		}
	}
}
