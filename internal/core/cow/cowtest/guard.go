// Package cowtest catches a writer who changes what a published copy shares.
package cowtest

import (
	"fmt"
	"hash/maphash"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/cow"
)

// Guard is shown each copy that a writer publishes, and checks that the one before is still as it was.
// It reads everything that a copy reaches, but for fields with the tag `cow:"live"`. The zero value is ready.
type Guard struct {
	last   reflect.Value
	sums   map[string]uint64
	visits int
}

// budget is how many values a Guard reads before it stops checking, so that a test of size stays quick.
const budget = 2_000_000

// Spent reports whether the Guard has stopped checking.
func (g *Guard) Spent() bool { return g.visits > budget }

// Next takes a pointer to the newest copy. Its error names the fields of the previous copy that have changed.
func (g *Guard) Next(published any) error {
	if g.Spent() {
		return nil
	}
	var changed []string
	if g.last.IsValid() {
		now := g.sumFields(g.last)
		changed = slices.DeleteFunc(slices.Sorted(maps.Keys(now)), func(field string) bool { return now[field] == g.sums[field] })
	}
	g.last = reflect.ValueOf(published).Elem()
	g.sums = g.sumFields(g.last)
	if len(changed) > 0 {
		return fmt.Errorf("a write has changed what a published copy holds in %s", strings.Join(changed, ", "))
	}
	return nil
}

// sumFields has a checksum for each field of a struct, and of those that it embeds.
func (g *Guard) sumFields(v reflect.Value) map[string]uint64 {
	sums := map[string]uint64{}
	for field, value := range v.Fields() {
		if field.Anonymous && value.Kind() == reflect.Struct {
			maps.Copy(sums, g.sumFields(value))
		} else if !isLive(field) {
			sums[field.Name] = g.sum(value)
		}
	}
	return sums
}

func isLive(field reflect.StructField) bool { return field.Tag.Get("cow") == "live" }

var (
	seed       = maphash.MakeSeed()
	cowPackage = reflect.TypeFor[cow.Generation]().PkgPath()
)

func mix(a, b uint64) uint64 { return maphash.Comparable(seed, [2]uint64{a, b}) }

func (g *Guard) sum(v reflect.Value) (sum uint64) {
	g.visits++
	switch kind := v.Kind(); {
	case v.CanInt():
		return uint64(v.Int())
	case v.CanUint():
		return v.Uint()
	case v.CanFloat():
		return maphash.Comparable(seed, v.Float())
	case kind == reflect.Bool:
		return maphash.Comparable(seed, v.Bool())
	case kind == reflect.String:
		return maphash.String(seed, v.String())
	case kind == reflect.Pointer || kind == reflect.Interface:
		if !v.IsNil() {
			return mix(1, g.sum(v.Elem()))
		}
	case v.Type() == reflect.TypeFor[[]byte]():
		g.visits += v.Len()
		return maphash.Bytes(seed, v.Bytes())
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range v.Len() {
			sum = mix(sum, g.sum(v.Index(i)))
		}
	case kind == reflect.Map:
		for key, value := range v.Seq2() {
			sum += mix(g.sum(key), g.sum(value))
		}
	case kind == reflect.Struct && v.Type().PkgPath() == cowPackage && (strings.HasPrefix(v.Type().Name(), "Map[") || v.Type().Name() == "Tree"):
		return g.sumEntries(v)
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if !isLive(field) {
				sum = mix(sum, g.sum(value))
			}
		}
	}
	return sum
}

// sumEntries reads a cow.Map or Tree through its All, since their links have no type to follow.
func (g *Guard) sumEntries(m reflect.Value) (sum uint64) {
	readable := reflect.New(m.Type())
	if m.CanAddr() {
		readable = reflect.NewAt(m.Type(), m.Addr().UnsafePointer())
	} else {
		readable.Elem().Set(m)
	}
	for key, value := range readable.MethodByName("All").Call(nil)[0].Seq2() {
		addressable := reflect.New(value.Type()).Elem()
		addressable.Set(value)
		sum += mix(g.sum(key), g.sum(addressable))
	}
	return sum
}
