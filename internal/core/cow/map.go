package cow

import (
	"hash/maphash"
	"iter"
	"slices"
	"unsafe"
)

// Map is a hash trie. The first write to a key in a generation copies the path to it, which is under a kilobyte in
// a map of a million. journal/decisions/snapshots.md compares it with the libraries' maps.
type Map[K comparable, V any] struct {
	root  *node[K, V]
	count int
}

const (
	bitsPerLevel = 4
	fanOut       = 1 << bitsPerLevel
	// A bucket with more entries than this becomes a node, while the hash has bits left to tell them apart by.
	bucketSize = 12
	hashBits   = 64
)

// node has, for each value of some bits of the hash, a further node, a bucket of entries, or nothing.
// Slices in place of links and sizes would be safe, but would make each copy of a path three times as large.
type node[K comparable, V any] struct {
	owner Generation
	// made has a bit for each bucket that the owner has made, and so may write to.
	made uint16
	// links[i] points to the first of sizes[i] entries or, if that is zero, to a node.
	sizes [fanOut]uint8
	links [fanOut]unsafe.Pointer
}

type entry[K comparable, V any] struct {
	value V // first, since an empty last field would be padded
	key   K
}

// yieldEach reports whether the loop goes on.
func yieldEach[K comparable, V any](entries []entry[K, V], yield func(K, V) bool) bool {
	for _, e := range entries {
		if !yield(e.key, e.value) {
			return false
		}
	}
	return true
}

func (n *node[K, V]) child(i uint64) *node[K, V] {
	if n.sizes[i] > 0 {
		return nil
	}
	return (*node[K, V])(n.links[i])
}

func (n *node[K, V]) setChild(i uint64, child *node[K, V]) {
	n.links[i], n.sizes[i] = unsafe.Pointer(child), 0
}

func (n *node[K, V]) bucket(i uint64) []entry[K, V] {
	if n.sizes[i] == 0 {
		return nil
	}
	return unsafe.Slice((*entry[K, V])(n.links[i]), n.sizes[i])
}

func (n *node[K, V]) setBucket(i uint64, bucket []entry[K, V]) {
	n.links[i], n.sizes[i] = nil, uint8(len(bucket))
	n.made |= 1 << i
	if len(bucket) > 0 {
		n.links[i] = unsafe.Pointer(&bucket[0])
	}
}

func indexOf[K comparable, V any](bucket []entry[K, V], key K) int {
	for i := range bucket {
		if bucket[i].key == key {
			return i
		}
	}
	return -1
}

// The seed is random, so no client can choose keys that share a bucket.
var seed = maphash.MakeSeed()

// Len is the number of keys.
func (m *Map[K, V]) Len() int { return m.count }

// Get returns the zero value for a missing key. The caller must not write through a pointer that it returns: see Edit.
func (m *Map[K, V]) Get(key K) V {
	value, _ := m.Lookup(key)
	return value
}

// Lookup is Get, and also reports whether the key is there.
func (m *Map[K, V]) Lookup(key K) (value V, found bool) {
	for n, hash := m.root, maphash.Comparable(seed, key); n != nil; hash >>= bitsPerLevel {
		bucket := n.bucket(hash % fanOut)
		if i := indexOf(bucket, key); i >= 0 {
			return bucket[i].value, true
		}
		n = n.child(hash % fanOut)
	}
	return value, false
}

// Set adds a key, or replaces its value.
func (m *Map[K, V]) Set(g Generation, key K, value V) {
	g.mustWrite()
	m.root = m.root.ownedBy(g)
	if m.root.set(entry[K, V]{key: key, value: value}, maphash.Comparable(seed, key), 0) {
		m.count++
	}
}

func (n *node[K, V]) ownedBy(g Generation) *node[K, V] {
	switch {
	case n == nil:
		return &node[K, V]{owner: g}
	case n.owner == g:
		return n
	}
	owned := *n
	owned.owner, owned.made = g, 0
	return &owned
}

// set reports whether the key is new. The writer must own the node.
func (n *node[K, V]) set(e entry[K, V], hash uint64, shift int) bool {
	slot := hash >> shift % fanOut
	if child := n.child(slot); child != nil {
		child = child.ownedBy(n.owner)
		n.setChild(slot, child)
		return child.set(e, hash, shift+bitsPerLevel)
	}
	bucket := n.bucket(slot)
	if i := indexOf(bucket, e.key); i >= 0 {
		if n.made&(1<<slot) == 0 {
			bucket = slices.Clone(bucket)
			n.setBucket(slot, bucket)
		}
		bucket[i] = e
		return false
	}
	bucket = append(append(make([]entry[K, V], 0, len(bucket)+1), bucket...), e)
	if len(bucket) <= bucketSize || shift+bitsPerLevel == hashBits {
		n.setBucket(slot, bucket)
		return true
	}
	child := &node[K, V]{owner: n.owner}
	for _, e := range bucket {
		child.set(e, maphash.Comparable(seed, e.key), shift+bitsPerLevel)
	}
	n.setChild(slot, child)
	return true
}

// Delete ignores a missing key.
func (m *Map[K, V]) Delete(g Generation, key K) {
	g.mustWrite()
	if _, found := m.Lookup(key); found {
		m.root = m.root.without(g, key, maphash.Comparable(seed, key))
		m.count--
	}
}

// without returns nil for a node that is left empty.
func (n *node[K, V]) without(g Generation, key K, hash uint64) *node[K, V] {
	n = n.ownedBy(g)
	slot := hash % fanOut
	if child := n.child(slot); child != nil {
		n.setChild(slot, child.without(g, key, hash>>bitsPerLevel))
	} else {
		bucket := n.bucket(slot)
		i := indexOf(bucket, key)
		n.setBucket(slot, slices.Concat(bucket[:i], bucket[i+1:]))
	}
	if n.links == [fanOut]unsafe.Pointer{} {
		return nil
	}
	return n
}

// All yields the entries in an order that differs between processes. The loop must not write to the map:
// one that has to can range over slices.Collect(m.Keys()).
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) { m.root.walk(yield) }
}

// Keys yields the keys, as All does.
func (m *Map[K, V]) Keys() iter.Seq[K] {
	return func(yield func(K) bool) { m.root.walk(func(key K, _ V) bool { return yield(key) }) }
}

// Values yields the values, as All does.
func (m *Map[K, V]) Values() iter.Seq[V] {
	return func(yield func(V) bool) { m.root.walk(func(_ K, value V) bool { return yield(value) }) }
}

func (n *node[K, V]) walk(yield func(K, V) bool) bool {
	if n == nil {
		return true
	}
	for slot := range uint64(fanOut) {
		if !yieldEach(n.bucket(slot), yield) || !n.child(slot).walk(yield) {
			return false
		}
	}
	return true
}
