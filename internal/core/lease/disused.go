package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// disused says since when no host has sent under some secrets, or from some addresses. Each goes by a version.
type disused map[id.Version]time.Time

// drained takes all that are out of use now, and returns those whose last packets have arrived.
func (d disused) drained(now time.Time, all ...id.Version) (drained []id.Version) {
	maps.DeleteFunc(d, func(v id.Version, _ time.Time) bool { return !slices.Contains(all, v) })
	for _, v := range all {
		switch since, known := d[v]; {
		case !known:
			d[v] = now
		case now.Sub(since) >= timing.Outlast(timing.PacketLife):
			drained = append(drained, v)
		}
	}
	return drained
}
