package resolver

import (
	"testing"
	"testing/synctest"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The host is sent a whole tenant that has had a rename, and the controllers are gone before it can ask for its names again.
func TestKnownNamesFailInAnOutageJustAfterAMissedRename(t *testing.T) {
	var got string
	synctest.Test(t, func(t *testing.T) {
		h := start(t, "")
		h.gives(t, app, "db.internal", "0.0.0.1")
		synctest.Wait()
		h.vms = nil
		_ = h.Follow(&policy.Update{Epoch: 1, To: 2, Loads: []policy.Load{{Tenant: 1, RenamedAt: 2}}}, nil, func(names.Serial) error { return nil })
		got = must(h.lookUp(t, app, "db.internal"))
	})
	known.Issue(t, got == "SERVFAIL")
}
