package admission

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// hogFloor is how much of the peak a floor keeps for a hog.
const hogFloor = 0.25

// hog is a tenant that sends more changes than all should at the peak. A floor is there for the
// designed load, and may be more than a small machine can do, so a hog has little part in it.
//
// A client that waits for its answers asks only as fast as it is served. On such a machine it fills the
// processors long before it counts as a runaway.
type hog struct {
	who    id.Tenant
	seenAt time.Time
	others meter // the cost that all other tenants ask for
}

func (h *hog) present(now time.Time) bool { return now.Sub(h.seenAt) < standing }

// note takes in a change as it arrives. A hog stays one while it is held back, since that alone slows its sending.
func (h *hog) note(now time.Time, who id.Tenant, a *account, cost int) {
	if who == h.who && h.present(now) {
		if a.sent > peakChanges || a.queued() > 0 {
			h.seenAt = now
		}
		return
	}
	h.others.add(cost)
	if a.sent > peakChanges && !h.present(now) {
		h.who, h.seenAt, h.others = who, now, max(h.others-a.asked, 0)
	}
}

// lowered cuts a regime's floors down to what the others need, if there is a hog. They bind only while work queues.
func (t *Throttle) lowered(now time.Time, aim regime, signal Signal) regime {
	if t.hog.present(now) {
		need := headroom * float64(t.hog.others) / signal.peak()
		longer := max(float64(t.window.trip)/float64(floorTrip), 1) // a floor stops growing with the trip, but their need does not
		aim.floor, aim.least = min(aim.floor, hogFloor+need*longer), min(aim.least, hogFloor+need)
	}
	return aim
}
