package save

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// Load itself reads the snapshots and backups of release 0.6. A new field in a VM, a Group or a Made would make them unreadable.
func TestThePackedRecordsKeepTheLayoutOfFormat7(t *testing.T) {
	const layoutOfFormat7 = 0xfeaac90f
	if Heading != "palisade state, format 7\n" || model.PackedLayout != layoutOfFormat7 {
		t.Errorf("%q has the layout %#x; another format or layout needs a conversion of format 7", Heading, model.PackedLayout)
	}
}
