package core

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestAHostSaysNothingAheadOfWhatItIsLoadingOrUnsureOf(t *testing.T) {
	const behind, shed, current = 1, 2, 3
	for name, c := range map[string]struct {
		core   Core
		covers bool
	}{
		"sound":          {Core{epoch: 1, profile: new(wire.Profile)}, true},
		"after an error": {Core{profile: new(wire.Profile)}, false},
		"restarted":      {Core{epoch: 1}, false},
	} {
		c.core.position = position{head: 9, complete: 5, behind: []lag{{tenant: behind, head: 5}}}
		a := c.core.ahead([]id.Tenant{shed})
		if a.Covers(current, 9) != c.covers || a.Covers(current, 10) || a.Covers(behind, 6) || a.Covers(shed, 6) || a.Covers(id.Fleet, 6) || a.Received {
			t.Errorf("%s: it acknowledges %+v", name, a)
		}
	}
}
