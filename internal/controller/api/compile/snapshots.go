package compile

import (
	"cmp"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func SnapshotRef(ref client.SnapshotID) model.SnapshotRef {
	if s, ok := id.ParseSnapshot(string(ref)); ok {
		return model.SnapshotRef{ID: s}
	}
	return model.SnapshotRef{Name: cmp.Or(fold.Text(ref), string(ref))} // Blanks must not pass for no snapshot.
}
