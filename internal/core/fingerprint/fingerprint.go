// Package fingerprint hashes plain data as it is in memory. It shares no code with any encoding, and so can show what one has lost.
//
// Fingerprints are stored. They go by the fields' numbers, so they do not change if a field is renamed, or added and left zero.
// They guard against mistakes, and not against forgery.
package fingerprint

import "reflect"

// Sum is a fingerprint. That of a zero value, or of an empty list or map, is zero.
type Sum uint64

// Then is the fingerprint of one thing followed by another.
func (s Sum) Then(next Sum) Sum { return mix(mix(s+1) + next) }

// mix is SplitMix64's finaliser.
func mix(x Sum) Sum {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Of covers the Fields at any depth, but for those tagged `fingerprint:"-"`.
func Of(v any) Sum {
	value := reflect.ValueOf(v)
	p := planFor(value.Type())
	if p.kind == reflect.Pointer && !value.IsNil() { // which needs no copy
		return Sum(0).Then(p.item.sum(value.UnsafePointer()))
	}
	return p.sumOfValue(value)
}

// ofText is FNV-1a, begun from the length.
func ofText[T string | []byte](text T) Sum {
	sum := mix(Sum(len(text)))
	for i := range len(text) {
		sum = (sum ^ Sum(text[i])) * 0x100000001b3
	}
	return sum
}
