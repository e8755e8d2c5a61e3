package importer

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
)

func TestAnOldClusterIsAskedForItsZonesOnlyIfItHasResolvers(t *testing.T) {
	seen := map[bool]bool{}
	for name, old := range bridgetest.States(t, "0.5.0") {
		if has := len(old.Network.Resolvers) > 0; !seen[has] && len(old.Hosts) > 0 {
			seen[has] = true
			if asked := upgraded(t, old).ZonesUnnamed(); asked != has {
				t.Errorf("%s has resolvers: %v, and is asked: %v", name, has, asked)
			}
		}
	}
	if len(seen) < 2 {
		t.Fatal("the recorded states are all alike")
	}
}
