package flat

import "hash/maphash"

// Wide is a Map for keys of any type, which anyone may choose. It is for keys that come and go without end: a deleted one
// leaves a mark in a built-in map, which then doubles though it holds no more. The zero value is empty.
type Wide[K comparable, V any] struct {
	byHash Map[uint32, wideEntry[K, V]]
	// clashing has the few keys whose hash was taken when they came.
	clashing map[K]V
}

type wideEntry[K comparable, V any] struct {
	value V
	key   K
}

// The seed is random, so nobody can choose keys that crowd together.
var seed = maphash.MakeSeed()

func hashOf[K comparable](key K) uint32 { return uint32(maphash.Comparable(seed, key)) }

// Len is the number of keys.
func (w *Wide[K, V]) Len() int { return w.byHash.Len() + len(w.clashing) }

// Lookup returns the zero value for a missing key.
func (w *Wide[K, V]) Lookup(key K) (value V, found bool) {
	if e := w.byHash.Find(hashOf(key)); e != nil && e.key == key {
		return e.value, true
	}
	value, found = w.clashing[key]
	return value, found
}

// Set adds a key, or replaces its value.
func (w *Wide[K, V]) Set(key K, value V) {
	// A new key moves the rest of its run. With as little room as a Map keeps, that would be kilobytes.
	if m := &w.byHash; m.count > m.homes/4*3 {
		m.resize(m.count/4*7 + 8)
	}
	hash := hashOf(key)
	if e := w.byHash.Find(hash); e == nil || e.key == key {
		*w.byHash.At(hash) = wideEntry[K, V]{value, key}
		delete(w.clashing, key)
		return
	}
	if w.clashing == nil {
		w.clashing = map[K]V{}
	}
	w.clashing[key] = value
}

// Remove ignores a missing key.
func (w *Wide[K, V]) Remove(key K) {
	hash := hashOf(key)
	if e := w.byHash.Find(hash); e != nil && e.key == key {
		w.byHash.Remove(hash)
	} else {
		delete(w.clashing, key)
	}
}

// Peek is that of Map.
func (w *Wide[K, V]) Peek(key K) uint32 { return w.byHash.Peek(hashOf(key)) }
