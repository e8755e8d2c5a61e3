package frame

import (
	"testing"
)

func TestAnUnfinishedChangeIsNoOtherTenantsOrEpochs(t *testing.T) {
	u := new(unfinished)
	u.add(OwnChange{1, 2, 3})
	for change, want := range map[OwnChange]bool{{1, 2, 3}: true, {9, 2, 3}: false, {1, 9, 3}: false, {1, 2, 3 + 1<<16}: false, {}: false} {
		if u.Has(change) != want {
			t.Errorf("whether it has %v is not %v", change, want)
		}
	}
}
