package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
)

func compileSafeguards(g client.Safeguards) *change.SafeguardsPatch {
	if g == (client.Safeguards{}) {
		return nil
	}
	return &change.SafeguardsPatch{SnapshotEvery: g.SnapshotEverySeconds, Keep: g.SnapshotKeep, Protected: g.Protect, RecoverAfter: g.RecoverAfterSeconds, Life: g.TTLSeconds}
}
