package apply

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// A field that pack left out would be missing from both sides of every comparison of snapshots.
func TestPackingKeepsEveryField(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		testPacking(t, r, (*receipt.SeenRequest).Pack, func(*receipt.SeenRequest) {})
		testPacking(t, r, (*receipt.Receipt).Pack, func(r *receipt.Receipt) { r.Version = 0 })
	}
}

func testPacking[T any](t *testing.T, r *rand.Rand, pack func(*T, *model.Packer), clearUnpacked func(*T)) {
	var want, got T
	fill(r, reflect.ValueOf(&want).Elem())
	clearUnpacked(&want)
	var out model.Packer
	pack(&want, &out)
	in := model.Unpacker(out.Bytes)
	pack(&got, in)
	if in.Damaged || len(in.Bytes) > 0 || !reflect.DeepEqual(got, want) {
		t.Fatalf("packed %+v, and unpacked %+v", want, got)
	}
	for n := range out.Bytes {
		short := model.Unpacker(out.Bytes[:n])
		pack(new(T), short)
		equal(t, "a record cut short is damaged", short.Damaged, true)
	}
}

func TestEncodingKeepsEveryFieldOfACommand(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for i := range reflect.TypeFor[Command]().NumField() {
		var want Command
		fill(r, reflect.ValueOf(&want).Elem().Field(i))
		data := want.Encode()
		if got := must(Decode(data)); !reflect.DeepEqual(got, &want) {
			t.Errorf("%s is lost, in whole or part; run go generate", reflect.TypeFor[Command]().Field(i).Name)
		}
		for n := range data {
			if _, err := Decode(data[:n]); err == nil {
				t.Fatalf("decoded the first %d of the %d bytes of field %d", n, len(data), i)
			}
		}
	}
}

func TestUnknownCommandsAreNotSkipped(t *testing.T) {
	const later = revision.Current + 1
	empty := new(Command).Encode()
	otherLayout := slices.Clone(empty)
	otherLayout[1]++
	unknownField := binary.AppendUvarint(slices.Clone(empty[:len(empty)-1]), 1<<63)
	for _, data := range [][]byte{
		nil, {1, 0xa0}, {2, 0xa0}, {3, 0xa0}, otherLayout, unknownField, append(empty, 0),
		(&Command{Revision: later}).Encode(), (&Command{Genesis: &Genesis{Revision: later}}).Encode(), (&Command{Restore: &Restore{Revision: later}}).Encode(),
	} {
		if _, err := Decode(data); err == nil {
			t.Errorf("decoded %x", data)
		}
	}
}
