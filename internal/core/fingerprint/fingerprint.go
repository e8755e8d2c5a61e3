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
func Of(v any) Sum { return of(reflect.ValueOf(v)) }

func of(v reflect.Value) (sum Sum) {
	switch v.Kind() {
	case reflect.Bool:
		if v.Bool() {
			return 1
		}
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		return Sum(v.Int())
	case reflect.String:
		return ofText(v.String())
	case reflect.Pointer:
		if !v.IsNil() {
			return sum.Then(of(v.Elem()))
		}
	case reflect.Slice, reflect.Array:
		if v.Type() == reflect.TypeFor[[]byte]() {
			return ofText(v.Bytes())
		}
		for i := range v.Len() {
			if item := of(v.Index(i)); item != 0 || v.Kind() == reflect.Slice {
				sum += Sum(i).Then(item)
			}
		}
	case reflect.Map:
		for items := v.MapRange(); items.Next(); {
			sum += of(items.Key()).Then(of(items.Value()))
		}
	case reflect.Struct:
		for _, f := range coveredFields(v.Type()) {
			if value := of(v.FieldByIndex(f.index)); value != 0 {
				sum += f.number.Then(value)
			}
		}
	default:
		return Sum(v.Uint())
	}
	return sum
}

// ofText is FNV-1a, begun from the length.
func ofText[T string | []byte](text T) Sum {
	sum := mix(Sum(len(text)))
	for i := range len(text) {
		sum = (sum ^ Sum(text[i])) * 0x100000001b3
	}
	return sum
}
