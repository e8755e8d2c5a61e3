package disks

import "testing"

func TestNoOldDiskBootsUnlessItIsAccepted(t *testing.T) {
	playSeeds(t, RunWithOldStores, *seeds/4, []string{"the operator goes back to a store", "asked: accept an old disk", "accept"})
}
