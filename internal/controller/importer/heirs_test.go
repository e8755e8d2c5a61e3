package importer

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAnUpgradeReleasesNoHeldDiskAndNotesEarlierSwitches(t *testing.T) {
	held, noted := 0, 0
	for name, old := range bridgetest.States(t, "0.5.0") {
		if len(old.Disks) == 0 {
			continue
		}
		s := upgraded(t, old)
		for _, was := range old.Disks {
			for of, later := range map[id.Disk]id.Disk{id.Disk(was.ID): id.Disk(was.MissingHeir), id.Disk(was.Succeeds): id.Disk(was.ID)} {
				if d := s.Disk(of); d != nil && d.Doubted && later != 0 && vm.DiskState(was.State) != vm.DiskDeleting {
					if held++; !d.AwaitsCensus && !strings.Contains(d.Superseded, "may since have") || d.Later == nil {
						t.Errorf("%s: nothing holds %+v for %s", name, d, later)
					}
				}
			}
			if kept, v := s.Disk(id.Disk(was.ID)), s.FindVM(id.VM(was.VM)); kept.State == vm.DiskKept && v != nil && v.Tenant == kept.Tenant && v.Disk != 0 {
				if noted++; !s.Disk(v.Disk).Unnoted {
					t.Errorf("%s: the switch from %s is not to be noted", name, kept.ID)
				}
			}
		}
	}
	if held == 0 || noted == 0 {
		t.Errorf("the recorded states have %d held disks, and %d switches", held, noted)
	}
}
