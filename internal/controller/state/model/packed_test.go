package model

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/fieldtest"
	"github.com/palisade-cloud/palisade/internal/core/pack"
)

// The state holds these records only as they are packed, so no fingerprint could show a field that packing loses.
func TestPagesKeepEveryField(t *testing.T) {
	testPages[VM](t)
	testPages[Group](t)
	testPages[Made](t)
}

func testPages[T any, P interface {
	*T
	AppendPacked([]byte) []byte
	Unpack(*pack.Reader)
}](t *testing.T) {
	want, got := P(fieldtest.Filled[T]()), P(new(T))
	r := pack.NewReader(want.AppendPacked(nil))
	got.Unpack(&r)
	if diff := fieldtest.Diff(want, got); diff != "" || r.End() != nil {
		t.Errorf("%v: %s", r.End(), diff)
	}
}
