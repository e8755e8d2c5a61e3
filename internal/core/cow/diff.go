package cow

// Written returns the keys that may differ from those of an earlier copy of the map, in no order and perhaps more than once.
// It skips all that the two still share, so its cost is that of the writes since the copy.
func (m *Map[K, V]) Written(earlier *Map[K, V]) (keys []K) {
	m.root.written(earlier.root, func(key K, _ V) bool {
		keys = append(keys, key)
		return true
	})
	return keys
}

func (n *node[K, V]) written(earlier *node[K, V], visit func(K, V) bool) {
	if n == earlier {
		return
	}
	if n == nil || earlier == nil {
		n.walk(visit)
		earlier.walk(visit)
		return
	}
	for slot := range uint64(fanOut) {
		if n.links[slot] == earlier.links[slot] {
			continue
		}
		for _, side := range [...]*node[K, V]{n, earlier} {
			for _, e := range side.bucket(slot) {
				visit(e.key, e.value)
			}
		}
		n.child(slot).written(earlier.child(slot), visit)
	}
}

// Written is that of Map, but gives the keys of both copies if there has been any write.
func (s *Sorted[K, V]) Written(earlier *Sorted[K, V]) []K {
	if s.tree.owner == earlier.tree.owner {
		return nil
	}
	return append(s.Keys(), earlier.Keys()...)
}
