package reconcile

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAHostKeepsADisksHeirForAsLongAsItMayMatter(t *testing.T) {
	for name, c := range map[string]struct {
		state             vm.DiskState
		census            id.Version
		told, noted, want id.Disk
	}{
		"the copy has only begun":  {state: vm.DiskReady, told: 3},
		"the copy is whole":        {state: vm.DiskReady, told: 3, noted: 3, want: 3},
		"the move is called off":   {state: vm.DiskReady, noted: 3},
		"the log is restored":      {state: vm.DiskReady, census: 9, noted: 3, want: 3},
		"the disk has become kept": {state: vm.DiskKept, told: 3, want: 3},
	} {
		want := vm.Assignment{Store: vm.StoreSpec{ID: 1, Census: c.census}, Disks: []vm.DiskSpec{{ID: 1, State: c.state, Heir: c.told}}}
		heir := c.noted
		for _, a := range Decide(&want, Seen{Store: &vm.Inventory{ID: 1, Folders: []vm.Folder{{Disk: 1, Heir: heir}}}}, "").Actions {
			if a.Task == NoteHeir {
				heir = a.For
			}
		}
		if heir != c.want {
			t.Errorf("if %s, the heir is %v, want %v", name, heir, c.want)
		}
	}
}
