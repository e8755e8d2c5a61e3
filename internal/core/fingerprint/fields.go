package fingerprint

import (
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// Field is a field of a struct, with the number that it keeps from release to release.
type Field struct {
	reflect.StructField
	// Number is the field's CBOR key. Those that have none count down from -1 in their order, so a new one goes last.
	Number int
}

// Fields lists a struct's exported fields, but for those tagged `cbor:"-"`. The fields of an embedded struct with no key count as its own.
func Fields(t reflect.Type) (fields []Field) {
	unkeyed := 0
	var add func(reflect.Type, []int)
	add = func(t reflect.Type, within []int) {
		for f := range t.Fields() {
			f.Index = slices.Concat(within, f.Index)
			key, _, _ := strings.Cut(f.Tag.Get("cbor"), ",")
			switch number, err := strconv.Atoi(key); {
			case key == "-":
			case f.Anonymous && key == "" && f.Type.Kind() == reflect.Struct:
				add(f.Type, f.Index)
			case !f.IsExported() && !f.Anonymous:
			case err == nil:
				fields = append(fields, Field{f, number})
			default:
				unkeyed++
				fields = append(fields, Field{f, -unkeyed})
			}
		}
	}
	add(t, nil)
	return fields
}
