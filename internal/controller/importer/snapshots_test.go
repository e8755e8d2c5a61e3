package importer

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
)

func TestEverySeriesOfOldSnapshotsIsToBeEncrypted(t *testing.T) {
	var total int
	for name, old := range bridgetest.States(t, "0.5.0") {
		series := map[handover.SnapshotID]bool{}
		for _, s := range old.Snapshots {
			series[s.Series] = true
		}
		if total += len(series); len(series) == 0 {
			continue
		}
		if plain, _ := upgraded(t, old).PlainSeries(); plain != len(series) {
			t.Errorf("%s has %d series, and %d are to be encrypted", name, len(series), plain)
		}
	}
	if total == 0 {
		t.Fatal("no recorded state has a snapshot")
	}
}
