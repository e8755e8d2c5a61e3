package store

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAManifestThatCannotBeReadCostsOnlyItsOwnDisk(t *testing.T) {
	s, spec := newStore(t), vm.DiskSpec{ID: 7, Tenant: 1, VM: 2}
	attachNew(t, s, vm.DiskSpec{ID: 9, Tenant: 3, VM: 4})
	shell(t, attachNew(t, s, spec).Dir, "mv disk.json sound; mkdir disk.json")
	if found := s.Survey(assigned(s)); found.Unreadable != "" || find(t, s, 9).Damage != "" {
		t.Fatalf("the store has %+v", found)
	}
	if d := find(t, s, 7); d.Advance() == nil || strings.Contains(d.Damage, "/") {
		t.Errorf("the disk could boot, or its damage names a path: %q", d.Damage)
	}
	must(t, s.Detach(7))
	if s.Attach(spec) == nil {
		t.Error("it was given a new manifest")
	}
	shell(t, find(t, s, 7).Dir, "test -f sound")
	must(t, s.Delete(7))
	if left := s.Survey(assigned(s)).Folders; len(left) != 1 {
		t.Errorf("its deletion left %+v", left)
	}
}
