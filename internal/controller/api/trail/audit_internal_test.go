package trail

import (
	"context"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestAPageThatIsSlowToReadEndsEarly(t *testing.T) {
	const newest = 3
	store, err := history.Open(t.TempDir(), history.Retention{Bytes: 1 << 18}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	for v := id.Version(1); v <= newest; v++ {
		store.Add(v, []model.Record{{Version: v, Tenant: 1, VMs: make([]model.VMChange, 1)}})
	}
	view, err := store.View(t.Context(), newest)
	if err != nil {
		t.Fatal(err)
	}
	defer view.Close()
	ctx := context.WithValue(t.Context(), frame.CallerKey{}, &frame.Caller{Charged: frame.MostCharged})
	slowly := func(*model.Record) bool { time.Sleep(historyTime / 3); return true }
	records, next, err := readPage(ctx, view, history.Query{Keys: []history.Key{history.Tenant(1)}, Through: newest}, slowly, place{}, 100)
	if err != nil || len(records) != 1 || next.version != 2 {
		t.Errorf("got %d records, the cursor %v and the error %v; want the first record, and a cursor to the second", len(records), next, err)
	}
}
