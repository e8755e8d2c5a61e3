package history

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestAnEntryIsFoundByTheVMThatItConcerns(t *testing.T) {
	entry := &model.Record{Tenant: 1, What: "take a snapshot", Concerns: []id.VM{2}}
	if !Matches(entry, []Key{VM(1, 2)}) || Matches(entry, []Key{VM(1, 3)}) {
		t.Error("it is not found by that VM alone")
	}
}
