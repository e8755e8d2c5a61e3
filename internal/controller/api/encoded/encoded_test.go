package encoded_test

import (
	"bytes"
	"encoding/json"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/encoded"
)

var texts = []string{"", "web-1", `"vm-17"`, `a\b`, "<b>&", "tab\tand\x01", "größe \u2028 ☃", "bad \xff byte", `"quote" then é`, "\x7f", ",", `"`, `""`, `"a"b"`, "a plain text of some length", "eight or more, then <"}

// fill gives each part of a value a random content, or leaves it zero.
func fill(rng *rand.Rand, v reflect.Value, longest int) {
	if rng.IntN(5) == 0 || !v.CanSet() {
		return
	}
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(rng.Int64N(1<<33), rng.Int64N(3)*rng.Int64N(5e8)).In(time.FixedZone("", 1800*rng.IntN(3)))))
	case v.Kind() == reflect.String:
		v.SetString(texts[rng.IntN(len(texts))])
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(rng.Uint64()) >> rng.IntN(64))
	case v.CanUint():
		v.SetUint(rng.Uint64() >> rng.IntN(64))
	case v.CanFloat():
		v.SetFloat(rng.NormFloat64())
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(rng, v.Elem(), longest)
	case v.Kind() == reflect.Slice:
		n := rng.IntN(longest)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			fill(rng, v.Index(i), 4)
		}
	case v.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for range rng.IntN(4) {
			key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
			fill(rng, key, 4)
			fill(rng, value, 4)
			v.SetMapIndex(key, value)
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(rng, v.Field(i), longest)
		}
	}
}

func TestAnswersAreThoseOfTheStandardLibrary(t *testing.T) {
	for _, zero := range append(encoded.Answers, client.Tenant{}) {
		for seed := range uint64(300) {
			v := reflect.New(reflect.TypeOf(zero)).Elem()
			fill(rand.New(rand.NewPCG(seed, 1)), v, 2+int(seed%100))
			var got, want bytes.Buffer
			if err := json.NewEncoder(&want).Encode(v.Interface()); err != nil {
				t.Fatal(err)
			}
			// The two libraries spell the replacement of a bad byte differently.
			same := bytes.ReplaceAll(want.Bytes(), []byte(`\ufffd`), []byte("\ufffd"))
			if err := encoded.Write(&got, v.Interface()); err != nil || !bytes.Equal(got.Bytes(), same) {
				t.Fatalf("with seed %d, a %T is\n%s\nand should be\n%s\n%v", seed, zero, &got, same, err)
			}
		}
	}
}

func BenchmarkAPageOfGroups(b *testing.B) {
	rule := client.Rule{ID: "r-0123456789ab", Direction: client.Ingress, Protocol: client.TCP, Ports: "443", CIDR: "192.0.2.0/24"}
	var page client.Page[client.Group]
	for range 100 {
		page.Items = append(page.Items, client.Group{ID: "g-12345", Name: "web", ETag: `"1234567"`, Rules: slices.Repeat([]client.Rule{rule}, 11)})
	}
	b.Run("generated", func(b *testing.B) {
		for b.Loop() {
			_ = encoded.Write(io.Discard, page)
		}
	})
	b.Run("reflected", func(b *testing.B) {
		for b.Loop() {
			_ = jsonv2.MarshalWrite(io.Discard, page, jsonv1.DefaultOptionsV1())
		}
	})
}
