package fingerprint

import "testing"

type record struct {
	A, B    int
	Text    string
	List    []uint8
	Map     map[string]string
	Maybe   *bool
	Derived int `cbor:"-"`
}

func TestEveryDifferenceThatASaveCouldMakeShows(t *testing.T) {
	seen := map[Sum]bool{}
	for _, r := range []record{
		{}, {A: 1}, {B: 1}, {A: 1, B: 2}, {A: 2, B: 1}, {Text: "\x00"}, {List: []uint8{0}}, {List: []uint8{0, 1}}, {List: []uint8{1, 0}},
		{Map: map[string]string{"": ""}}, {Map: map[string]string{"a": ""}}, {Map: map[string]string{"": "a"}}, {Maybe: new(false)}, {Maybe: new(true)},
	} {
		if seen[Of(r)] {
			t.Errorf("%+v has another's fingerprint", r)
		}
		seen[Of(r)] = true
	}
}

func TestWhatIsEmptyOrDerivedCountsForNothing(t *testing.T) {
	if Of(record{A: 1, List: []uint8{}, Map: map[string]string{}, Derived: 1}) != Of(struct{ A int }{1}) {
		t.Error("the fingerprints differ")
	}
}

func TestNoNameOfGoCounts(t *testing.T) {
	type counters struct{ Tenants, Tokens int }
	type Made struct {
		Host int `cbor:"1,keyasint"`
	}
	type result struct {
		Version int
		Made
		Issued counters `cbor:"2,keyasint"`
	}
	type tally struct{ Owners, Keys int }
	type outcome struct {
		Counted tally `cbor:"2,keyasint"`
		Machine int   `cbor:"1,keyasint"`
		At      int
		Added   int
	}
	if Of(result{1, Made{2}, counters{3, 4}}) != Of(outcome{At: 1, Machine: 2, Counted: tally{3, 4}}) {
		t.Error("the fingerprints differ")
	}
}

func TestAPointerAndASmallNumberCountAsAnyOther(t *testing.T) {
	type narrow struct {
		Small int16
		Pair  [2]uint32
		Next  *narrow
	}
	type wide struct {
		Small int64
		Pair  [2]uint64
		Next  *wide
	}
	if Of(&narrow{-1, [2]uint32{0, 2}, &narrow{}}) != Sum(0).Then(Of(wide{-1, [2]uint64{0, 2}, &wide{}})) || Of((*wide)(nil)) != 0 {
		t.Error("the fingerprints differ")
	}
}
