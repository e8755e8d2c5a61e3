package model

import (
	"cmp"
	"slices"
)

// CountTrue counts the true values, for unions of which exactly one field must be set.
func CountTrue(fields ...bool) (n int) {
	for _, isSet := range fields {
		if isSet {
			n++
		}
	}
	return n
}

func (d Diff[T]) Either() *T { return cmp.Or(d.After, d.Before) }

// WalkChanges visits what is in only one of two sorted sets: by is -1 for was and +1 for now.
func WalkChanges[T comparable](was, now []T, compare func(T, T) int, visit func(item T, by int)) {
	for len(was) > 0 || len(now) > 0 {
		switch {
		case len(was) > 0 && len(now) > 0 && was[0] == now[0]:
			was, now = was[1:], now[1:]
		case len(now) == 0 || (len(was) > 0 && compare(was[0], now[0]) < 0):
			visit(was[0], -1)
			was = was[1:]
		default:
			visit(now[0], +1)
			now = now[1:]
		}
	}
}

func SortedSet[T cmp.Ordered](items []T) []T {
	slices.Sort(items)
	return slices.Compact(items)
}

// Nearly all of the log is edits of rules and members, and their advances. Every replica
// decodes each on the one goroutine that applies them, so those two kinds of command are packed.
