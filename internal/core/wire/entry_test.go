package wire

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestBothReleasesReadEntriesWithOtherAddresses(t *testing.T) {
	entries := []Entry{
		{policy.Route{Host: 1, Tunnel: here, Others: policy.Others{1, 2, 3, 4, 5, 6, 7, 8}}, 9},
		{policy.Route{Host: 1, Tunnel: here}, 0},
		{policy.Route{Host: 2}, 0},
		{policy.Route{Host: 2, Tunnel: here, Others: policy.Others{3}}, 4},
	}
	var all []byte
	for _, e := range entries {
		all = AppendEntry(all, e)
		// Release 0.3.0's witness may keep the first session, and its filter keeps the last route.
		var last policy.Endpoint
		for r := (reader{rest: AppendEntry(nil, e)}); len(r.rest) > 0; {
			host := id.Host(r.fixed(4))
			if last = r.endpoint(); host != e.Host || id.Session(r.varint()) != e.Session {
				t.Fatalf("%+v names another host or session", e)
			}
		}
		if last != e.Tunnel {
			t.Errorf("%+v leaves the tunnel at %s", e, last)
		}
	}
	if got, err := ParseEntries(all); err != nil || !slices.Equal(got, entries) {
		t.Errorf("got %+v, %v", got, err)
	}
}
