package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestNoBackupFromBeforeARestoreMatchesAHostAfterIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	restored := f.must(Command{Restore: &Restore{Epoch: 9}}).Version
	f.must(Command{Rollout: &rollout.Command{Resume: true}})
	equal(t, "its addresses date from the new epoch", f.hosts[f.hostIDs[0]].UnboundAt > restored, true)
}
