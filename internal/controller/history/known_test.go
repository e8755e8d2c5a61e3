package history

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

// Bug 65.
func TestKnownAClockThatIsSetBackShowsInTheTrail(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	dated(s, 1000, 900)
	v := must(s.View(t.Context(), 0))
	defer v.Close()
	var times []state.Time
	must(0, v.Scan(t.Context(), Query{Keys: []Key{Tenant(1)}, Through: id.Forever}, func(r *state.Record) bool { times = append(times, r.At); return true }))
	known.Issue(t, times[1] < times[0])
}
