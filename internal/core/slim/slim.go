// Package slim gives back the memory of queues that were once long. Go's maps and slices keep their peak size.
package slim

import "maps"

// small is a size that is not worth a copy.
const small = 1024

// Map follows a deletion. It returns the map, or a copy if it has under a quarter of its peak, which it keeps up to date.
func Map[K comparable, V any](m map[K]V, peak *int) map[K]V {
	if *peak = max(*peak, len(m)); *peak < small || len(m) >= *peak/4 {
		return m
	}
	*peak = len(m)
	smaller := make(map[K]V, len(m)) // maps.Clone would keep the size
	maps.Copy(smaller, m)
	return smaller
}

// Slice returns the slice, or a copy if it fills under a quarter of its array.
func Slice[S ~[]E, E any](s S) S {
	if cap(s) < small || len(s) >= cap(s)/4 {
		return s
	}
	return append(make(S, 0, 2*len(s)), s...)
}
