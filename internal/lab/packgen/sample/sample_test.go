package sample

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/fieldtest"
	"github.com/palisade-cloud/palisade/internal/core/pack"
)

func unpack(b []byte) (*Record, error) {
	r, x := pack.NewReader(b), new(Record)
	x.Unpack(&r)
	return x, r.End()
}

func filled() *Record {
	x := fieldtest.Filled[Record]()
	x.Cache, x.Signed, x.Marks[0].At = 0, -5, -6
	x.Others, x.Labels["a"], x.Labels["z"] = append(x.Others, nil, new(inner)), "", "last"
	return x
}

func TestEveryFieldComesBack(t *testing.T) {
	full := filled()
	records := []*Record{{}, full, {Number: new(0)}, {Wide: wide{F65: 1}}}
	for i := range reflect.TypeFor[Record]().NumField() {
		alone := new(Record)
		fieldtest.Writable(reflect.ValueOf(alone).Elem().Field(i)).Set(fieldtest.Writable(reflect.ValueOf(full).Elem().Field(i)))
		records = append(records, alone)
	}
	for _, want := range records {
		b := want.AppendPacked(nil)
		got, err := unpack(b)
		if diff := fieldtest.Diff(want, got); err != nil || diff != "" || !bytes.Equal(got.AppendPacked(nil), b) {
			t.Errorf("%v: %s", err, diff)
		}
		p := PackedRecord(b)
		if p.Last() != want.Last || p.Flag() != want.Flag || fieldtest.Diff(want.Rules, p.Rules()) != "" {
			t.Errorf("single fields of %+v are %q, %v and %v", want, p.Last(), p.Flag(), p.Rules())
		}
	}
}

func TestEmptyListsPackAsNone(t *testing.T) {
	empty := Record{Labels: map[string]string{}, Bytes: []byte{}, Inner: inner{Texts: [][]string{}}}
	if b := empty.AppendPacked(nil); len(b) != 1 {
		t.Errorf("got %x", b)
	}
}

func TestOnlyASharingReaderKeepsLongTexts(t *testing.T) {
	long := strings.Repeat("x", 1000)
	sharing := func(b []byte) pack.Reader { return pack.NewSharingReader(b, 64) }
	for _, c := range []struct {
		text   string
		reader func([]byte) pack.Reader
		shares bool
	}{{long, pack.NewReader, false}, {"name", sharing, false}, {long, sharing, true}} {
		b, got := (&Record{Last: c.text}).AppendPacked(nil), new(Record)
		got.Unpack(new(c.reader(b)))
		if clear(b); (got.Last != c.text) != c.shares {
			t.Errorf("a text of %d bytes should be shared: %v", len(c.text), c.shares)
		}
	}
}

func TestARecordThatIsCutShortOrGoesOnIsRefused(t *testing.T) {
	b := filled().AppendPacked(nil)
	for n := range len(b) + 2 {
		if _, err := unpack(append(b, 0)[:n]); (err == nil) != (n == len(b)) {
			t.Errorf("%d of %d bytes: %v", n, len(b), err)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(filled().AppendPacked(nil))
	f.Add(append([]byte{4}, pack.AppendNumber(nil, 1<<63)...))
	f.Fuzz(func(t *testing.T, b []byte) {
		PackedRecord(b).Last()
		if x, err := unpack(b); err == nil {
			if again, err := unpack(x.AppendPacked(nil)); err != nil || fieldtest.Diff(x, again) != "" {
				t.Errorf("%+v does not come back: %v", x, err)
			}
		}
	})
}
