// Package fieldtest fills and compares values field by field, so that a test of an encoding cannot leave a field out.
package fieldtest

import (
	"encoding"
	"encoding/json"
	"fmt"
	"net/netip"
	"reflect"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

// Filled returns a value of which no field, at any depth, is zero.
func Filled[T any]() *T {
	v := new(T)
	Fill(reflect.ValueOf(v).Elem(), "")
	return v
}

// Fill sets every field of an addressable value. Given the name of an encoding's tag, it spares the fields that are plainly
// not meant for that encoding: those tagged "-", and unexported ones with no tag.
func Fill(v reflect.Value, tag string) { (&filler{tag: tag, within: map[reflect.Type]bool{}}).fill(v) }

type filler struct {
	tag    string
	count  int
	within map[reflect.Type]bool
}

// samples are of the types whose fields must agree with each other.
var samples = []any{
	time.Unix(1e9, 0).UTC(), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddrPort("192.0.2.1:2"), netip.MustParsePrefix("192.0.2.0/24"), json.RawMessage("1"), jsontext.Value("1"),
}

func (f *filler) fill(v reflect.Value) {
	v = Writable(v)
	for _, sample := range samples {
		if v.Type() == reflect.TypeOf(sample) {
			v.Set(reflect.ValueOf(sample))
			return
		}
	}
	if f.within[v.Type()] {
		return
	}
	f.within[v.Type()] = true
	defer delete(f.within, v.Type())
	f.count++
	n := 1 + f.count%100 // so that two fields cannot be swapped unseen
	switch v.Addr().Interface().(type) {
	case cbor.Unmarshaler, encoding.TextUnmarshaler: // it may have few values
		n = 1
	}
	switch kind := v.Kind(); {
	case v.CanInt(), v.CanUint(), v.CanFloat():
		v.Set(reflect.ValueOf(n).Convert(v.Type()))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String, kind == reflect.Interface && v.NumMethod() == 0:
		v.Set(reflect.ValueOf(fmt.Sprint(n)).Convert(v.Type()))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(v.Elem())
	case kind == reflect.Map:
		key, item := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		f.fill(key)
		f.fill(item)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, item)
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if tag := field.Tag.Get(f.tag); tag != "-" && (f.tag == "" || tag != "" || field.IsExported() || field.Anonymous) {
				f.fill(value)
			}
		}
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		for i := range v.Len() {
			f.fill(v.Index(i))
		}
	}
}

// Writable lifts the limits that reflection puts on an unexported field. The value must be addressable.
func Writable(v reflect.Value) reflect.Value {
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
}

// Diff is empty if two values are equal in every field. It takes an empty list or map for none.
func Diff(want, got any) string {
	return cmp.Diff(want, got, cmp.Exporter(func(reflect.Type) bool { return true }), cmpopts.EquateEmpty())
}
