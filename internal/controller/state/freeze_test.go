package state

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/cow/cowtest"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// checkFrozen follows a command. The copy from before it must be as it was, and a new copy must show all that it did.
func checkFrozen(t testing.TB, guard *cowtest.Guard, s *Live) {
	t.Helper()
	if guard.Spent() {
		return
	}
	if err := guard.Next(s.Freeze()); err != nil {
		t.Fatalf("version %d: %v; store/freeze.go says how to write to the state", s.Ledger().Version(), err)
	}
	live, frozen := s.Ledger(), s.Freeze().Ledger()
	equal(t, "frozen hosts", len(slices.Collect(frozen.Hosts())), s.HostCount())
	for h := range live.Hosts() {
		if !reflect.DeepEqual(frozen.Host(h.ID), h.Clone()) {
			t.Fatalf("version %d: the ledger has changed %s without republishHost", live.Version(), h.ID)
		}
	}
	equal(t, "frozen tenants", slices.Equal(frozen.Tenants(), live.Tenants()), true)
	for _, tenant := range append(live.Tenants(), id.Fleet) {
		same := frozen.Floor(tenant) == live.Floor(tenant) && frozen.Oldest(tenant) == live.Oldest(tenant) &&
			frozen.Edits(tenant) == live.Edits(tenant) && frozen.Reach(tenant) == live.Reach(tenant)
		if !same || !bytes.Equal(frozen.Table(tenant).Encode(), live.Table(tenant).Encode()) {
			t.Fatalf("version %d: the frozen window of %s differs from the ledger's", live.Version(), tenant)
		}
	}
}

func TestTheFixtureCatchesAWriteToWhatAFrozenCopyShares(t *testing.T) {
	for field, write := range map[string]func(f *fixture){
		"tenants":    func(f *fixture) { f.TenantEntry(f.tenant).PolicyVersion++ },
		"hosts":      func(f *fixture) { f.HostEntry(f.hostIDs[0]).Cordoned = true },
		"in tenants": func(f *fixture) { f.TenantEntry(f.tenant).PackedVM(f.vm("a").ID)[9]++ },
	} {
		f := newFixture(t, 1, "10.0.0.0/24")
		f.change(createVM("a"))
		write(f)
		if err := f.guard.Next(f.Freeze()); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("a write to %s gave %v", field, err)
		}
	}
}
