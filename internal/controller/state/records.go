package state

import (
	"cmp"
	"slices"
)

// records holds immutable records by id. They lie in one array, in no order, so that a snapshot
// captures them with one copy and later edits owe it nothing. The zero value is empty.
type records[ID cmp.Ordered, T any] struct {
	list  recordList[ID, T]
	place map[ID]int32
}

type recordList[ID cmp.Ordered, T any] []keyed[ID, T]

type keyed[ID cmp.Ordered, T any] struct {
	key    ID
	record *T
}

// get returns nil if there is none.
func (r *records[ID, T]) get(key ID) *T {
	if i, ok := r.place[key]; ok {
		return r.list[i].record
	}
	return nil
}

func (r *records[ID, T]) set(key ID, record *T) {
	if i, ok := r.place[key]; ok {
		r.list[i].record = record
		return
	}
	if r.place == nil {
		r.place = map[ID]int32{}
	}
	r.place[key] = int32(len(r.list))
	r.list = append(r.list, keyed[ID, T]{key, record})
}

// reserve makes room in records that are still empty.
func (r *records[ID, T]) reserve(n int) {
	r.list, r.place = make(recordList[ID, T], 0, n), make(map[ID]int32, n)
}

func (r *records[ID, T]) remove(key ID) {
	i, ok := r.place[key]
	if !ok {
		return
	}
	last := len(r.list) - 1
	r.list[i], r.place[r.list[last].key] = r.list[last], i
	r.list = slices.Delete(r.list, last, last+1)
	delete(r.place, key)
}

func (r *records[ID, T]) len() int { return len(r.list) }

func (r *records[ID, T]) capture() recordList[ID, T] { return slices.Clone(r.list) }

// byID sorts a capture and returns its records.
func (l recordList[ID, T]) byID() []*T {
	slices.SortFunc(l, func(a, b keyed[ID, T]) int { return cmp.Compare(a.key, b.key) })
	sorted := make([]*T, len(l))
	for i := range l {
		sorted[i] = l[i].record
	}
	return sorted
}
