package handover

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"reflect"
	"slices"
)

// Digest is a hash of a state's records as they are in memory. It goes by the names of their fields and not by their keys,
// and shares no code with the encoding. So it shows a field that the encoding, or a frozen type, has lost.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

func digestOf(records any) Digest {
	return sha256.Sum256(describer{}.describe(nil, reflect.ValueOf(records)))
}

// describer has the fields of each struct type that it has met, in the order of their names.
type describer map[reflect.Type][]reflect.StructField

// describe appends bytes that no other value of the same shape gives. It appends none for a value that is zero or empty.
func (d describer) describe(b []byte, v reflect.Value) []byte {
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for _, f := range d.fieldsOf(v.Type()) {
			named := append(append(b, f.Name...), 0)
			if described := d.framed(named, v.FieldByIndex(f.Index)); len(described) > len(named)+frameBytes {
				b = described
			}
		}
		return b
	case v.IsZero():
		return b
	case kind == reflect.Pointer:
		return d.describe(append(b, 1), v.Elem())
	case kind == reflect.Bool:
		return append(b, 1)
	case kind == reflect.String:
		return append(b, v.String()...)
	case v.CanInt():
		return binary.AppendVarint(b, v.Int())
	case v.CanUint():
		return binary.AppendUvarint(b, v.Uint())
	case v.Len() == 0:
		return b
	case kind == reflect.Map:
		var items [][]byte
		for key, value := range v.Seq2() {
			items = append(items, d.framed(d.framed(nil, key), value))
		}
		slices.SortFunc(items, bytes.Compare)
		return append(b, slices.Concat(items...)...)
	}
	// A list may be most of the state, so it is hashed item by item.
	sum, start := sha256.New(), len(b)
	for i := range v.Len() {
		b = d.framed(b[:start], v.Index(i))
		sum.Write(b[start:])
	}
	return sum.Sum(b[:start])
}

const frameBytes = 4

// framed is describe, followed by the length of what that appended.
func (d describer) framed(b []byte, v reflect.Value) []byte {
	described := d.describe(b, v)
	return binary.BigEndian.AppendUint32(described, uint32(len(described)-len(b)))
}

func (d describer) fieldsOf(t reflect.Type) []reflect.StructField {
	if _, known := d[t]; !known {
		d[t] = slices.SortedFunc(slices.Values(exportedFields(t)), func(a, b reflect.StructField) int { return cmp.Compare(a.Name, b.Name) })
	}
	return d[t]
}

// exportedFields gives an embedded struct's fields in its place, unless it has a key of its own.
func exportedFields(t reflect.Type) (fields []reflect.StructField) {
	for f := range t.Fields() {
		if f.Anonymous && f.Tag == "" {
			for _, inner := range exportedFields(f.Type) {
				inner.Index = slices.Concat(f.Index, inner.Index)
				fields = append(fields, inner)
			}
		} else if f.IsExported() {
			fields = append(fields, f)
		}
	}
	return fields
}
