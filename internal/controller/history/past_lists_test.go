package history

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	stateapply "github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// The history is given false records from some point on, which change the answer if they are read.
func TestAListsPastIsFoundWithoutReadingAllItsLaterSwaps(t *testing.T) {
	const swaps, honest, asked = 60, 30, 10
	s, st := open(t, t.TempDir(), 1<<24), state.New()
	never := policy.Prefix{Addr: 9 << 24, Bits: 8}
	lies := false
	do := func(c stateapply.Command) model.Result {
		r := st.Apply(&c)
		if lies {
			r.Records[0].Lists[0].Removed = policy.NetworksOf(never)
		}
		s.Add(r.Version, r.Records)
		return r
	}
	operator := do(stateapply.Command{Genesis: &stateapply.Genesis{Epoch: 1, OperatorToken: model.HashToken("secret"), Revision: revision.Current}}).Token
	tenant := do(stateapply.Command{Actor: operator, CreateTenant: &stateapply.CreateTenant{Name: "acme"}}).Tenant
	held := map[id.Version]policy.Prefix{}
	for n := range swaps {
		var entries []policy.Prefix
		for i := range 100 {
			entries = append(entries, policy.Prefix{Addr: policy.Addr((20+n%3)<<24 + i), Bits: 32})
		}
		lies = n >= honest
		put := change.Edit{PutList: &change.PutList{Name: "feed", Entries: policy.NetworksOf(entries...)}}
		if version := do(stateapply.Command{Actor: operator, Change: &change.Change{Tenant: tenant, Edits: []change.Edit{put}}}).Version; n < asked {
			held[version] = entries[0]
		}
	}
	s.Flush()
	for version, want := range held {
		past := Past{Store: s, Version: version, Peek: func(read func(*store.View)) { read(st.View) }}
		got := past.Entries(t.Context(), tenant, st.List(tenant, "feed").ID, []policy.Addr{never.Addr, 20 << 24, 21 << 24, 22 << 24})
		if !slices.Equal(got, policy.NetworksOf(want)) || past.Err != nil {
			t.Errorf("at version %d the list held %v (%v), want %v", version, slices.Collect(got.All), past.Err, want)
		}
	}
}
