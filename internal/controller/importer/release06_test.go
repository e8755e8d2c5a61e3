package importer

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// That release's states need no importer. Its bridge's own tests show that its logs lead to these snapshots.
func TestEverySnapshotOfRelease06LoadsAndIsRaised(t *testing.T) {
	_, logs := bridgetest.Recorded(t, "0.6.0")
	withSnapshots := 0
	for _, log := range logs {
		s, err := state.Load(bytes.NewReader(log.Snapshot))
		if err == nil {
			err = s.CheckLoaded()
		}
		if err != nil {
			t.Fatalf("%s: %v", log.Name, err)
		}
		if s.Ledger().Revision() != revision.Release060 || s.Ledger().Epoch() == 0 {
			continue
		}
		was := s.Freeze()
		if result := s.Apply(&apply.Command{Revision: revision.Current}); result.Err != nil || !result.Upgraded || !s.Ledger().Serves() {
			t.Fatalf("%s: the upgrade gives %+v", log.Name, result)
		}
		if len(was.AllSnapshots()) > 0 {
			withSnapshots++
		}
		plainBefore, _ := was.PlainSeries()
		if plain, _ := s.PlainSeries(); plain != plainBefore {
			t.Errorf("%s: %d series count as unencrypted, where %d did", log.Name, plain, plainBefore)
		}
		if a, b := was.Counts(), s.Counts(); a.Tenants != b.Tenants || a.Hosts != b.Hosts || a.VMs != b.VMs {
			t.Errorf("%s: %+v has become %+v", log.Name, a, b)
		}
		for _, d := range was.AllDisks() {
			if now := s.Disk(d.ID); d.InUse() && (now == nil || now.Host != d.Host || now.Snapshot != d.Snapshot || now.Unnoted != d.Unnoted || now.Since != d.Since) {
				t.Errorf("%s: %+v has become %+v", log.Name, d, now)
			}
		}
		if a, b := was.Network(), s.Network(); !reflect.DeepEqual(a, b) {
			t.Errorf("%s: %+v has become %+v", log.Name, a, b)
		}
		saved := snapshot(s)
		if loaded := must(state.Load(bytes.NewReader(saved))); loaded.CheckLoaded() != nil || !bytes.Equal(snapshot(loaded), saved) {
			t.Errorf("%s: the upgraded state does not load whole", log.Name)
		}
	}
	if withSnapshots == 0 {
		t.Fatal("no recorded state has a disk's snapshot")
	}
}
