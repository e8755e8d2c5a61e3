package cow

// Editable is embedded in a record that its writer changes in place, by way of Edit.
type Editable struct{ owner Generation }

func (e *Editable) editable() *Editable { return e }

type editable[T any] interface {
	*T
	editable() *Editable
}

// Edit returns a key's record for writing, or nil if there is none. The record is a shallow copy, made once in each
// generation, so a pointer from an earlier Get may be out of date afterwards. The containers in the record are ready
// for writing too. Its slices and maps are still shared, and must be replaced or only appended to.
func Edit[K comparable, T any, P editable[T]](m *Map[K, P], g Generation, key K) P {
	g.mustWrite()
	record := m.Get(key)
	if record != nil && record.editable().owner != g {
		record = new(*record)
		Add(m, g, key, record)
	}
	return record
}

// Add is Set for a new record, which the caller may go on writing to as if Edit had returned it.
func Add[K comparable, T any, P editable[T]](m *Map[K, P], g Generation, key K, record P) {
	record.editable().owner = g
	m.Set(g, key, record)
}

// Count adds to a key's number, and keeps no key whose number is zero.
func Count[K comparable](m *Map[K, int], g Generation, key K, by int) {
	if n := m.Get(key) + by; n == 0 {
		m.Delete(g, key)
	} else {
		m.Set(g, key, n)
	}
}

// Collect returns a Map with the entries of a built-in one.
func Collect[K comparable, V any](g Generation, from map[K]V) (m Map[K, V]) {
	for key, value := range from {
		m.Set(g, key, value)
	}
	return m
}
