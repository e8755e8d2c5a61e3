package sim

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/lab/check"
)

// In the first seed a host loads tenants slowly, and is fenced while a controller stutters. In the second it pulls slowly,
// and an outage follows a change of leader. A seed replays only on its own commit, so a later one may not show it.
func TestKnownASlowHostCanLoseItsLeaseWhileControllersFail(t *testing.T) {
	violations := append(Run(20322819, nil).Violations, Run(20414427, nil).Violations...)
	for _, v := range violations {
		if v.Promise != check.NoNeedlessDrop {
			t.Fatal(v)
		}
		t.Log(v)
	}
	known.Race(t, len(violations) > 0)
}
