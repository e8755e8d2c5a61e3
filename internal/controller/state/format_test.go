package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// fill sets every exported field at random.
func fill(r *rand.Rand, v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.Type() == reflect.TypeFor[revision.Number]():
		v.SetUint(uint64(revision.Current))
	case v.CanInt():
		v.SetInt(int64(r.Uint64()))
	case v.CanUint():
		v.SetUint(r.Uint64())
	case kind == reflect.Bool:
		v.SetBool(r.IntN(2) == 0)
	case kind == reflect.String:
		v.SetString(fmt.Sprint(r.Uint64()))
	case kind == reflect.Map:
		v.Set(reflect.ValueOf(map[string]string{"a": "", fmt.Sprint(r.Uint64()): "b"}))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(r, v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(r, v.Field(i))
		}
	default:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			fill(r, v.Index(i))
		}
	}
}

func TestDamagedSnapshotsAreRefused(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	good := snapshot(t, f.Live)
	for i := range good {
		if _, err := Load(bytes.NewReader(good[:i])); err == nil {
			t.Fatalf("loaded the first %d of %d bytes", i, len(good))
		}
		bad := bytes.Clone(good)
		bad[i] ^= 0x10
		if _, err := Load(bytes.NewReader(bad)); err == nil {
			t.Fatalf("loaded with byte %d changed", i)
		}
	}
}

func TestEmptyValuesSurviveEncoding(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(change.Edit{CreateVM: &change.CreateVM{Name: "a", Labels: map[string]string{"k": "v"}}})
	f.change(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: "a"}, Labels: new(map[string]string(nil)), Groups: new([]model.GroupRef(nil))}})
	equal(t, "labels and groups left", len(f.vm("a").Labels)+len(f.vm("a").Groups), 0)
}

func TestIdsDoNotRepeat(t *testing.T) {
	s, seen := newFixture(t, 0, "10.0.0.0/24").View, map[uint32]bool{}
	var counter uint64
	for range 1<<12 - 2 {
		next := change.Issue(s, &counter, 12, func(uint32) bool { return false })
		equal(t, "new and in range", !seen[next] && next > 0 && next < 1<<12, true)
		seen[next] = true
	}
}
