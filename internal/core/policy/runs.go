package policy

import (
	"cmp"
	"slices"
)

// A Run is some addresses in a row.
type Run struct {
	_     struct{} `cbor:",toarray"`
	First Addr
	// More is how many follow the first.
	More uint32
}

// Last is the highest address.
func (r Run) Last() Addr { return r.First + Addr(r.More) }

// Runs are in order, and do not overlap.
type Runs []Run

// Cover returns at most so many runs, which hold all the addresses and as few others as they can. The addresses must be distinct and in order.
func Cover(addrs []Addr, most int) (runs Runs) {
	var starts []int
	gapBefore := func(i int) Addr { return addrs[i] - addrs[i-1] - 1 }
	for i := range addrs {
		if i == 0 || gapBefore(i) > 0 {
			starts = append(starts, i)
		}
	}
	if len(starts) > most {
		slices.SortStableFunc(starts[1:], func(i, j int) int { return cmp.Compare(gapBefore(j), gapBefore(i)) })
		starts = starts[:most]
		slices.Sort(starts)
	}
	starts = append(starts, len(addrs))
	for n, next := range starts[1:] {
		first := addrs[starts[n]]
		runs = append(runs, Run{First: first, More: uint32(addrs[next-1] - first)})
	}
	return runs
}

// Contains reports whether any run has the address.
func (runs Runs) Contains(a Addr) bool {
	i, _ := slices.BinarySearchFunc(runs, a, func(r Run, a Addr) int { return cmp.Compare(r.Last(), a) })
	return i < len(runs) && runs[i].First <= a
}

// Size is the number of addresses.
func (runs Runs) Size() (n int) {
	for _, r := range runs {
		n += 1 + int(r.More)
	}
	return n
}
