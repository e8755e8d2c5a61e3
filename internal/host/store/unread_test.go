package store

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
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

func TestAFolderThatCannotBeReadCostsOnlyItsOwnVM(t *testing.T) {
	for _, damage := range []string{"ln -sf /proc/self/mem disk.json; ln -sf /proc/self/mem disk.qcow2", "mkdir handover"} {
		m := newMachine(t, "true", 1, 2)
		m.want.Store.Census = 5
		dir := find(t, m.Store, 1).Dir
		shell(t, disktest.Writable(t, m.place), "cd guests/vm-0000000001; cp -a . ../../sound; "+damage)
		if said := reconcile.Decide(m.want, reconcile.Seen{Store: m.Survey(m.want)}, ""); said.Store.ID == 0 || said.Store.Census != 0 ||
			!strings.Contains(said.Store.Problem, "guests/vm-0000000001") || said.Disks[0].Condition != vm.DiskUnusable || strings.Contains(said.Disks[0].Reason, "guests") {
			t.Errorf("after %s, the host says %+v", damage, said.Report)
		}
		m.bootsNewest(2)
		attachNew(t, m.Store, vm.DiskSpec{ID: 3, Tenant: 1, VM: 3})
		if _, err := m.Stage(m.want.Disks[0]); err == nil || m.Delete(1) == nil || missing(dir) {
			t.Errorf("after %s, its disk is taken for absent, or deleted on a guess", damage)
		}
		shell(t, disktest.Writable(t, m.place), "rm -r guests/vm-0000000001; mv sound guests/vm-0000000001")
		m.bootsNewest(1)
	}
}
