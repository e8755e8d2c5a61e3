package history

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	stateapply "github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// storeOf numbers some records of tenant 1 from one, and dates each by its version.
func storeOf(t *testing.T, records ...model.Record) *Store {
	s := open(t, t.TempDir(), 1<<20)
	for i, r := range records {
		r.Version, r.At, r.Tenant = id.Version(i+1), model.Time(i+1), 1
		s.Add(r.Version, []model.Record{r})
	}
	s.Flush()
	return s
}

// Version 2 is a grant, which the revocations before and after it overtake.
func TestAPendingChangeIsFoundAmongConfirmedOnes(t *testing.T) {
	records := []model.Record{
		{Waits: true, Lag: 2}, {Waits: true, Lag: 3}, {Waits: true, Lag: 4}, {Lag: 5},
		{Confirms: []id.Version{1, 3}, Lag: 5}, {Confirms: []id.Version{2}, Lag: 1},
	}
	for _, release := range []string{"this release", "an earlier one"} {
		v := must(storeOf(t, records...).View(t.Context(), 6))
		for at, want := range map[model.Time]id.Version{4: 1, 5: 2, 6: 0} {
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
	s := storeOf(t, model.Record{Concerns: []id.VM{7}}, model.Record{VMs: []model.VMChange{{ID: 7, Before: &model.VMFacts{Name: "db"}}}})
	st := state.New()
	operator := st.Apply(&stateapply.Command{Genesis: &stateapply.Genesis{Epoch: 1, OperatorToken: model.HashToken("secret"), Revision: revision.Current}}).Token
	st.Apply(&stateapply.Command{Actor: operator, CreateTenant: &stateapply.CreateTenant{Name: "acme"}})
	past := Past{Store: s, Peek: func(read func(*store.View)) { read(st.View) }}
	if v := past.VM(t.Context(), 1, model.VMRef{ID: 7}); v == nil || v.Name != "db" {
		t.Errorf("got %+v, %v", v, past.Err)
	}
}
