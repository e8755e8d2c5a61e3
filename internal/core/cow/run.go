package cow

import "slices"

// longestRun is small, since each generation copies the runs that it touches.
const longestRun = 16

// A run is a node of the B+tree beneath Sorted and Set, so a small one of those is a plain list.
// Go compiles each method of a generic type again in every package that can see it. A library's tree, with its
// hundred methods, took half of the time to build any package that reads the state.
type run[T any] struct {
	owner Generation
	// items are in order. In a run with parts, each is the first of its part.
	items []T
	parts *parts[T]
}

type parts[T any] struct {
	runs []run[T]
	size int // the items of all their leaves
}

// A finder returns where among some items another is, or belongs.
type finder[T any] func([]T, T) (int, bool)

func (r *run[T]) size() int {
	if r.parts != nil {
		return r.parts.size
	}
	return len(r.items)
}

// own makes a run a generation's own, with room for so many more items.
func (r *run[T]) own(g Generation, more int) {
	g.mustWrite()
	if r.owner != g || len(r.items)+more > cap(r.items) {
		r.items = append(slices.Grow([]T(nil), len(r.items)+more), r.items...)
	}
	if r.owner != g && r.parts != nil {
		r.parts = &parts[T]{slices.Clone(r.parts.runs), r.parts.size}
	}
	r.owner = g
}

// partAt turns a finder's answer among a run's items into the part that has the place.
func partAt(i int, found bool) int {
	if found || i == 0 {
		return i
	}
	return i - 1
}

func (r *run[T]) get(item T, find finder[T]) (same T, found bool) {
	for r.parts != nil {
		r = &r.parts.runs[partAt(find(r.items, item))]
	}
	i, found := find(r.items, item)
	if found {
		same = r.items[i]
	}
	return same, found
}

// put adds an item to the tree of which r is the root, or replaces the same one.
func (r *run[T]) put(g Generation, item T, find finder[T]) {
	if r.insert(g, item, find); len(r.items) > longestRun {
		size, upper := r.size(), r.split()
		*r = run[T]{g, []T{r.items[0], upper.items[0]}, &parts[T]{[]run[T]{*r, upper}, size}}
	}
}

// insert may leave the run one item too long.
func (r *run[T]) insert(g Generation, item T, find finder[T]) {
	i, found := find(r.items, item)
	switch {
	case r.parts != nil:
		r.own(g, 0)
		i = partAt(i, found)
		part := &r.parts.runs[i]
		r.parts.size -= part.size()
		part.insert(g, item, find)
		r.parts.size, r.items[i] = r.parts.size+part.size(), part.items[0]
		if len(part.items) > longestRun {
			upper := part.split()
			r.items, r.parts.runs = slices.Insert(r.items, i+1, upper.items[0]), slices.Insert(r.parts.runs, i+1, upper)
		}
	case found:
		r.own(g, 0)
		r.items[i] = item
	default:
		r.own(g, 1)
		r.items = slices.Insert(r.items, i, item)
	}
}

// split takes the upper half off a run that the generation owns.
func (r *run[T]) split() run[T] {
	half := len(r.items) / 2
	upper := run[T]{owner: r.owner, items: slices.Clone(r.items[half:])}
	r.items = slices.Clone(r.items[:half])
	if r.parts != nil {
		upper.parts = &parts[T]{runs: slices.Clone(r.parts.runs[half:])}
		for i := range upper.parts.runs {
			upper.parts.size += upper.parts.runs[i].size()
		}
		r.parts = &parts[T]{slices.Clone(r.parts.runs[:half]), r.parts.size - upper.parts.size}
	}
	return upper
}

// remove takes an item out of the tree of which r is the root, and reports whether it was there.
func (r *run[T]) remove(g Generation, item T, find finder[T]) bool {
	g.mustWrite()
	if _, found := r.get(item, find); !found {
		return false
	}
	r.cut(g, item, find)
	for r.parts != nil && len(r.items) == 1 {
		*r = r.parts.runs[0]
		r.own(g, 0)
	}
	return true
}

// cut takes out an item that is there. A part that is left empty goes, and one that fits well into its neighbour joins that.
func (r *run[T]) cut(g Generation, item T, find finder[T]) {
	r.own(g, 0)
	i := partAt(find(r.items, item))
	if r.parts == nil {
		r.items = slices.Delete(r.items, i, i+1)
		return
	}
	runs := r.parts.runs
	runs[i].cut(g, item, find)
	if r.parts.size--; len(runs[i].items) > 0 {
		r.items[i], i = runs[i].items[0], max(i, 1)
		if i == len(runs) || len(runs[i-1].items)+len(runs[i].items) > longestRun*3/4 {
			return
		}
		lower, upper := &runs[i-1], &runs[i]
		lower.own(g, len(upper.items))
		if lower.items = append(lower.items, upper.items...); lower.parts != nil {
			lower.parts = &parts[T]{append(lower.parts.runs, upper.parts.runs...), lower.parts.size + upper.parts.size}
		}
	}
	r.items, r.parts.runs = slices.Delete(r.items, i, i+1), slices.Delete(runs, i, i+1)
}

// walk yields the items from the first that is not before from, or all if find is nil. It reports whether the loop goes on.
func (r *run[T]) walk(from T, find finder[T], yield func(T) bool) bool {
	var i int
	var found bool
	if find != nil {
		i, found = find(r.items, from)
	}
	if r.parts == nil {
		return !slices.ContainsFunc(r.items[i:], func(item T) bool { return !yield(item) })
	}
	for i = partAt(i, found); i < len(r.parts.runs); i, find = i+1, nil {
		if !r.parts.runs[i].walk(from, find, yield) {
			return false
		}
	}
	return true
}
