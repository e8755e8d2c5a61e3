package history

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// storeOf numbers some records of tenant 1 from one, and dates each by its version.
func storeOf(t *testing.T, records ...state.Record) *Store {
	s := open(t, t.TempDir(), 1<<20)
	for i, r := range records {
		r.Version, r.At, r.Tenant = id.Version(i+1), state.Time(i+1), 1
		s.Add(r.Version, []state.Record{r})
	}
	s.Flush()
	return s
}

// Version 2 is a grant, which the revocations before and after it overtake.
func TestAPendingChangeIsFoundAmongConfirmedOnes(t *testing.T) {
	records := []state.Record{
		{Waits: true, Lag: 2}, {Waits: true, Lag: 3}, {Waits: true, Lag: 4}, {Lag: 5},
		{Confirms: []id.Version{1, 3}, Lag: 5}, {Confirms: []id.Version{2}, Lag: 1},
	}
	for _, release := range []string{"this release", "an earlier one"} {
		v := must(storeOf(t, records...).View(t.Context(), 6))
		for at, want := range map[state.Time]id.Version{4: 1, 5: 2, 6: 0} {
			if got, err := v.PendingAt(t.Context(), 1, 4, at); got != want || err != nil {
				t.Errorf("with the records of %s, version %d is pending at %d (%v), want %d", release, got, at, err, want)
			}
		}
		v.Close()
		for i := range records {
			records[i].Lag = 0
		}
	}
}

func TestARecordThatOnlyConcernsAVMLeavesItsPastAlone(t *testing.T) {
	s := storeOf(t, state.Record{Concerns: []id.VM{7}}, state.Record{VMs: []state.VMChange{{ID: 7, Before: &state.VMFacts{Name: "db"}}}})
	st := state.New()
	operator := st.Apply(&state.Command{Genesis: &state.Genesis{Epoch: 1, OperatorToken: state.HashToken("secret"), Revision: revision.Current}}).Token
	st.Apply(&state.Command{Actor: operator, CreateTenant: &state.CreateTenant{Name: "acme"}})
	past := Past{Store: s, Peek: func(read func(*state.State)) { read(st.View) }}
	if v := past.VM(t.Context(), 1, state.VMRef{ID: 7}); v == nil || v.Name != "db" {
		t.Errorf("got %+v, %v", v, past.Err)
	}
}
