package cow

import (
	"hash/maphash"
	"slices"
)

// GetEach is Get for the key of each item, and gives use that item and its value.
//
// In a large map each level of a look-up misses the cache, and must wait for the one above. GetEach takes many keys
// down one level at a time, in a loop so short that the processor overlaps their misses.
func GetEach[T any, K comparable, V any](m *Map[K, V], items []T, keyOf func(*T) K, use func(*T, V)) {
	type descent struct {
		key  K
		hash uint64
		at   *node[K, V]
	}
	var room [32]descent
	for some := range slices.Chunk(items, len(room)) {
		descents := room[:len(some)]
		for i := range some {
			key := keyOf(&some[i])
			descents[i] = descent{key, maphash.Comparable(seed, key), m.root}
		}
		for deeper := m.root != nil; deeper; {
			deeper = false
			for i := range descents {
				d := &descents[i]
				if child := d.at.child(d.hash % fanOut); child != nil {
					d.at, d.hash, deeper = child, d.hash>>bitsPerLevel, true
				}
			}
		}
		var buckets [len(room)][]entry[K, V]
		var firsts [len(room)]entry[K, V]
		for i := 0; i < len(some) && m.root != nil; i++ {
			buckets[i] = descents[i].at.bucket(descents[i].hash % fanOut)
			if buckets[i] != nil {
				firsts[i] = buckets[i][0]
			}
		}
		for i := range some {
			var value V
			if j := indexOf(buckets[i], descents[i].key); j == 0 {
				value = firsts[i].value
			} else if j > 0 {
				value = buckets[i][j].value
			}
			use(&some[i], value)
		}
	}
}
