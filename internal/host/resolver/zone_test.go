package resolver

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// numbered has the VM n at the address n.
type numbered struct{ Network }

func (numbered) VMAt(_ id.Tenant, a policy.Addr) (policy.VM, bool) {
	return policy.VM{ID: id.VM(a), Addr: a}, true
}

// The name has passed from the first VM to the second since it was saved, and a question takes 3 s.
func TestASavedNameWaitsForTheControllersOnlyWhileTheyAreHeard(t *testing.T) {
	const slow = 3 * time.Second
	for title, c := range map[string]struct {
		silentAfter, takes time.Duration
		gives              policy.Addr
	}{
		"a known outage":            {0, 0, 1},
		"an outage noticed later":   {time.Second, time.Second, 1},
		"controllers that are slow": {time.Hour, slow, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			db, began := names.Name{Text: "db"}, time.Now()
			s := New(Config{Network: numbered{}, File: filepath.Join(t.TempDir(), "names"), Log: slog.New(slog.DiscardHandler)})
			s.book.Restore(names.Saved{Entries: []names.SavedEntry{{Tenant: 1, Name: db, Target: names.Target{VM: 1, Addr: 1}}}})
			s.silent = func() bool { return time.Since(began) >= c.silentAfter }
			s.ask = func(context.Context, names.Question) (names.Answer, error) {
				time.Sleep(slow)
				return names.Answer{Target: names.Target{VM: 2, Addr: 2}}, nil
			}
			got := s.resolve(t.Context(), names.Asker{Tenant: 1, VM: 9}, db, 1).Addrs
			if took := time.Since(began); took != c.takes || !slices.Equal(got, []policy.Addr{c.gives}) {
				t.Errorf("with %s, the name gives %v after %v", title, got, took)
			}
			time.Sleep(2 * slow) // The question outlasts the query.
		})
	}
}
