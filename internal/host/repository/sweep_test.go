package repository

import (
	"errors"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestASearchBlamesTheFirstMissingSnapshotAndDeletesNothing(t *testing.T) {
	r := open(t, vm.Location{Address: t.TempDir()})
	unlisted, _ := take(t, r, 1, vm.Object{}, someDisk())
	there, _ := take(t, r, 3, vm.Object{}, someDisk())
	kept := []vm.Object{{Writer: 4}, there, {Writer: 2}}
	for judged, want := range map[id.Version]error{0: vm.KeptDamagedError(2), 2: vm.KeptDamagedError(4), 4: nil} {
		if err := r.Sweep(t.Context(), vm.SnapshotOrder{SnapshotJob: vm.SnapshotJob{Task: vm.FindSnapshots}, Series: series, Writer: judged}, kept); !errors.Is(err, want) {
			t.Errorf("after %d it gave %v, and not %v", judged, err, want)
		}
	}
	_, err := restore(t, r, unlisted)
	must(t, err)
}
