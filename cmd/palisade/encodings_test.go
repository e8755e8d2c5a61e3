package main

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fieldtest"
)

// These two give the linker's list of the program's types. A list kept by hand would lack the very type that nobody thought of.

//go:linkname typelinks reflect.typelinks
func typelinks() (sections []unsafe.Pointer, offsets [][]int32)

//go:linkname toType reflect.toType
func toType(unsafe.Pointer) reflect.Type

// taggedTypes returns every named struct of this module, exported or not, that has a field with such a tag.
func taggedTypes(tag string) (tagged []reflect.Type) {
	seen := map[reflect.Type]bool{}
	var visit func(reflect.Type)
	visit = func(t reflect.Type) {
		if seen[t] {
			return
		}
		seen[t] = true
		switch t.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			visit(t.Elem())
		case reflect.Struct:
			for field := range t.Fields() {
				visit(field.Type)
			}
			hasTag := func(f reflect.StructField) bool { return f.Tag.Get(tag) != "" }
			if strings.Contains(t.PkgPath(), "/palisade/") && slices.ContainsFunc(slices.Collect(t.Fields()), hasTag) {
				tagged = append(tagged, t)
			}
		default:
		}
	}
	sections, offsets := typelinks()
	for i, section := range sections {
		for _, offset := range offsets[i] {
			visit(toType(unsafe.Add(section, offset)))
		}
	}
	return tagged
}

// Both libraries silently leave out a field that is unexported, and two that share a key, even from embedded structs.
func TestEveryEncodedTypeKeepsEveryField(t *testing.T) {
	for tag, codec := range map[string]struct {
		marshal   func(any) ([]byte, error)
		unmarshal func([]byte, any) error
		// some shows that the search reaches each part of the program.
		some []string
	}{
		"cbor": {cbor.Marshal, cbor.Unmarshal, []string{
			"model.Host", "save.part", "model.Record", "rollout.storedLedger", "consensus.hello", "core.record", "replica.message", "wire.Profile",
			"core.memo", "usage.handover", "repository.Manifest",
		}},
		"json": {json.Marshal, json.Unmarshal, []string{"backup.manifest", "qemu.record", "client.VM"}},
	} {
		var found []string
		for _, typ := range taggedTypes(tag) {
			found = append(found, typ.String())
			want, got := reflect.New(typ), reflect.New(typ)
			fieldtest.Fill(want.Elem(), tag)
			if status, ok := want.Interface().(*client.Status); ok {
				status.Withheld = false // which asks for fields to be left out
			}
			encoded, err := codec.marshal(want.Interface())
			if err == nil {
				err = codec.unmarshal(encoded, got.Interface())
			}
			if err != nil {
				t.Errorf("%s in %s: %v", typ, tag, err)
			} else if diff := fieldtest.Diff(want.Interface(), got.Interface()); diff != "" {
				t.Errorf("%s loses fields in %s; give each a key of its own, or the tag `%[2]s:\"-\"` if it is kept some other way:\n%s", typ, tag, diff)
			}
		}
		for _, name := range codec.some {
			if !slices.Contains(found, name) {
				t.Errorf("%s is not among the %d types in %s", name, len(found), tag)
			}
		}
		t.Logf("%d types in %s", len(found), tag)
	}
}
