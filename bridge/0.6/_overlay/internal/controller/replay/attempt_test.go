package replay

import (
	"archive/zip"
	"encoding/json"
	"os"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// The log ends in a create that fits on host-2 only with that host's drift. The voters halted over it, so it has no check.
func TestAVoterWhoseReplayHasDriftedEndsAsOneThatHasLoadedSince(t *testing.T) {
	archive, dir := must(zip.OpenReader("../importer/testdata/folders/0.6.0-halted.zip")), t.TempDir()
	defer archive.Close()
	must(0, os.CopyFS(dir, archive))
	var settings struct{ Cluster pki.Cluster }
	must(0, json.Unmarshal(must(os.ReadFile(dir+"/ctl-1/controller.json")), &settings))
	log := Log{Replica: consensus.Config{Cluster: settings.Cluster.String(), Dir: dir + "/ctl-1/data"}}

	loaded := must(log.attempt(id.Forever, applyAsIs))
	drifted := must(log.attempt(id.Forever, func(r *Result, c *apply.Command) model.Result {
		if len(r.Steps) == 0 {
			r.State.Recount(map[string]model.Size{"host-2": {CPUs: -2}})
		}
		return applyAsIs(r, c)
	}))
	if loaded.Fault != nil || drifted.Fault != nil || loaded.State.Fingerprint() != drifted.State.Fingerprint() {
		t.Errorf("they have %+v and %+v, with the faults %v and %v", loaded.State.Counts(), drifted.State.Counts(), loaded.Fault, drifted.Fault)
	}
}
