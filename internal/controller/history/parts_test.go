package history

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	stateapply "github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const movedAddress policy.Addr = 1 << 30

// largeRecord adds 100 rules to each of 10 groups, and creates 200 VMs. It takes an address, which the first and the last of those have.
func largeRecord(v id.Version) model.Record {
	r := recordAt(v)
	r.Tenant, r.Taken = 1, []policy.Addr{movedAddress}
	for g := range id.Group(10) {
		c := model.GroupChange{ID: 1 + g, Name: fmt.Sprintf("g%d", g)}
		for port := range uint16(100) {
			c.Added = append(c.Added, model.NamedRule{Rule: policy.Rule{Lo: port, Hi: port}})
		}
		r.Groups = append(r.Groups, c)
	}
	for i := range 200 {
		r.VMs = append(r.VMs, model.VMChange{ID: id.VM(1 + i), After: &model.VMFacts{Name: fmt.Sprint("v", i), Addr: policy.Addr(1 + i)}})
	}
	r.VMs[0].After.Floating, r.VMs[199].After.Floating = movedAddress, movedAddress
	return r
}

func withLargeRecords(t *testing.T, sealed bool) *Store {
	s := open(t, t.TempDir(), 1<<30)
	s.Add(2, []model.Record{largeRecord(1), largeRecord(2)})
	s.Flush()
	if sealed {
		must(0, s.sealOpen())
	}
	return s
}

func TestALargeRecordIsReadWholeOrAbridged(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		s := withLargeRecords(t, sealed)
		for _, key := range []Key{Tenant(1), rulesOf(1, 7), VM(1, 150), Address(movedAddress)} {
			if whole := recordsOf(s, Query{Keys: []Key{key}}); len(whole) != 2 || !reflect.DeepEqual(*whole[1], largeRecord(2)) {
				t.Errorf("%+v finds %d records, or not what was stored", key, len(whole))
			}
		}
		// The sizes are of its groups, its VMs and the addresses that it took.
		for key, want := range map[Key][3]int{Tenant(1): {0, 0, 1}, rulesOf(1, 7): {1, 0, 0}, VM(1, 150): {0, 64, 0}, Address(movedAddress): {0, 64 + 8, 1}} {
			for _, newestFirst := range []bool{false, true} {
				var got [][3]int
				for _, r := range recordsOf(s, Query{Keys: []Key{key}, Abridged: true, NewestFirst: newestFirst}) {
					got = append(got, [3]int{len(r.Groups), len(r.VMs), len(r.Taken)})
				}
				if !slices.Equal(got, [][3]int{want, want}) {
					t.Errorf("%+v finds records of the sizes %v, want two of %v", key, got, want)
				}
			}
		}
	}
}

func TestAGroupsPastReadsNoOtherGroupOfALargeChange(t *testing.T) {
	s := withLargeRecords(t, false)
	var scratch []byte
	flip(s.open.file.Name(), int64(s.open.lookUp(rulesOf(1, 3).hash(&scratch))[1])+20) // to read that group's part would fail
	st := state.New()
	st.Apply(&stateapply.Command{})
	st.Apply(&stateapply.Command{})
	past := Past{Store: s, Peek: func(read func(*store.View)) { read(st.View) }}
	if name, _, _ := past.Group(t.Context(), 1, 7); name != "g6" || past.Err != nil {
		t.Errorf("the group was %q: %v", name, past.Err)
	}
	past.Group(t.Context(), 1, 3)
	if !errors.Is(past.Err, ErrChanged) {
		t.Errorf("the damaged part gave %v", past.Err)
	}
}

func TestADamagedKindOfFrameHidesNoRecord(t *testing.T) {
	for _, abridged := range []bool{false, true} {
		for kind, record := range map[byte]model.Record{splitFrame: recordAt(2), partFrame: largeRecord(2)} {
			s := open(t, t.TempDir(), 1<<30)
			s.Add(2, []model.Record{record})
			s.Flush()
			must(s.open.file.WriteAt([]byte{kind}, frameHead))
			if found, _, err := scan(s, Query{Keys: []Key{Tenant(1)}, Through: id.Forever, Abridged: abridged}); !errors.Is(err, ErrChanged) {
				t.Errorf("a frame that passes for kind %d gives %v, %v", kind, found, err)
			}
		}
	}
}
