package home

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func TestABackupOf040IsComparedWithItsHistoryAndKeepsItsSalvagesDoubts(t *testing.T) {
	s := state.New()
	operator := s.Apply(&state.Command{Genesis: &state.Genesis{Epoch: 1, OperatorToken: [32]byte{1}, Revision: revision.Release040}}).Token
	tenant, _ := s.Tenant(s.Apply(&state.Command{Actor: operator, CreateTenant: &state.CreateTenant{Name: "acme"}}).Tenant)
	h, err := history.Open(t.TempDir(), history.Retention{}, nil)
	check(t, err)
	defer h.Close()
	// The history has a change that the state took for refused, and then a gap.
	refused := func() id.Version { return s.Apply(new(state.Command)).Version }
	h.Loaded(s.Ledger().Version(), nil)
	told, now := refused(), state.TimeOf(time.Now())
	h.Add(told, []state.Record{{Version: told, At: now, Tenant: tenant.ID, Groups: []state.GroupChange{{ID: tenant.DefaultGroup, Name: "default"}}}})
	h.Loaded(refused(), nil)
	last := refused()
	h.Add(last, []state.Record{{Version: last, At: now, What: "something else"}})
	var saved, exported bytes.Buffer
	check(t, s.Snapshot()(&saved))
	check(t, h.Export(t.Context(), &exported, 0, id.Forever, 0, 1<<20))

	for doubt, old := range map[string]handover.Backup{
		"tenant acme had a change": {State: saved.Bytes(), History: exported.Bytes()},
		"what its salvage found":   {State: saved.Bytes(), Altered: []string{"what its salvage found"}},
	} {
		handed, err := HandOverBackup(t.Context(), old)
		check(t, err)
		if !slices.ContainsFunc(handed.Altered, func(found string) bool { return strings.Contains(found, doubt) }) {
			t.Errorf("the doubts lack %q: %q", doubt, handed.Altered)
		}
	}
}
