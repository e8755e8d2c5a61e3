package cow

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

// degree is small, since each generation copies the nodes that it touches.
const degree = 8

// mostListed entries are kept in a plain list. That is one object for the collector to mark and for a write to copy, and a tree is at least three.
const mostListed = 64

// Sorted is a map in the order of its keys. Once it is large, a write costs about three times as much as a Map's.
type Sorted[K cmp.Ordered, V any] struct {
	owner Generation
	// The entries are in list until they outgrow it, and from then on in tree.
	list []entry[K, V]
	tree *btree.Map[K, V] // by pointer, since the records that hold several are copied often
}

// own makes the entries a generation's own, with room in the list for so many more.
func (s *Sorted[K, V]) own(g Generation, more int) {
	g.mustWrite()
	switch {
	case s.tree == nil && (s.owner != g || len(s.list)+more > cap(s.list)):
		s.list = append(slices.Grow([]entry[K, V](nil), len(s.list)+more), s.list...)
	case s.tree != nil && s.owner != g:
		s.tree = new(*s.tree).Copy() // Copy writes to its receiver, which readers share
	}
	s.owner = g
}

// search returns where in the list a key is, or belongs.
func (s *Sorted[K, V]) search(key K) (int, bool) {
	return slices.BinarySearchFunc(s.list, key, func(e entry[K, V], key K) int { return cmp.Compare(e.key, key) })
}

// Set adds a key, or replaces its value.
func (s *Sorted[K, V]) Set(g Generation, key K, value V) {
	s.own(g, 1)
	if len(s.list) == mostListed {
		s.tree = btree.NewMap[K, V](degree)
		for _, e := range s.list {
			s.tree.Load(e.key, e.value)
		}
		s.list = nil
	}
	switch i, found := s.search(key); {
	case s.tree != nil:
		s.tree.Set(key, value)
	case found:
		s.list[i].value = value
	default:
		s.list = slices.Insert(s.list, i, entry[K, V]{key: key, value: value})
	}
}

// Delete ignores a missing key.
func (s *Sorted[K, V]) Delete(g Generation, key K) {
	s.own(g, 0)
	if s.tree != nil {
		s.tree.Delete(key)
	} else if i, found := s.search(key); found {
		s.list = slices.Delete(s.list, i, i+1)
	}
}

// Len is the number of keys.
func (s *Sorted[K, V]) Len() int {
	if s.tree != nil {
		return s.tree.Len()
	}
	return len(s.list)
}

// Get returns the zero value for a missing key.
func (s *Sorted[K, V]) Get(key K) V {
	value, _ := s.Lookup(key)
	return value
}

// Lookup is Get, and also reports whether the key is there.
func (s *Sorted[K, V]) Lookup(key K) (value V, found bool) {
	if s.tree != nil {
		return s.tree.Get(key)
	}
	if i, found := s.search(key); found {
		return s.list[i].value, true
	}
	return value, false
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
		if s.tree != nil {
			s.tree.Scan(yield)
		} else {
			yieldEach(s.list, yield)
		}
	}
}

// From is All, from the first key that is not below the given one.
func (s *Sorted[K, V]) From(key K) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		if s.tree != nil {
			s.tree.Ascend(key, yield)
		} else {
			first, _ := s.search(key)
			yieldEach(s.list[first:], yield)
		}
	}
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
