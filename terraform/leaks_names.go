package main

import (
	"math"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/domain"
)

// A DNS name may have any address, so names are a dimension of flows by themselves. Each pattern of a plan has a number there, which stands for
// the names that no narrower one covers. A wildcard's number is followed by those beneath it, and zero is for a flow with no name.

// apiName is the number of domain.API, which not even a rule for anywhere covers.
const apiName = math.MaxUint32

func compareFromTheRoot(a, b domain.Pattern) int {
	x, y := strings.Split(string(a), "."), strings.Split(string(b), ".")
	slices.Reverse(x)
	slices.Reverse(y)
	return slices.Compare(x, y) // A star sorts before all that a label may hold.
}

func (t *timeline) layPatterns() {
	for _, rules := range t.rules {
		for _, r := range rules {
			if r.key.names != "" {
				t.patterns = append(t.patterns, r.key.names)
			}
		}
	}
	slices.SortFunc(t.patterns, compareFromTheRoot)
	t.patterns = slices.Compact(t.patterns)
}

// namesOf returns the numbers that a pattern covers.
func (t *timeline) namesOf(p domain.Pattern) span {
	first, _ := slices.BinarySearchFunc(t.patterns, p, compareFromTheRoot)
	last := first
	for last+1 < len(t.patterns) && p.Includes(t.patterns[last+1]) {
		last++
	}
	return span{uint32(first + 1), uint32(last + 1)}
}
