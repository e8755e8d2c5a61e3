package rollout

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// darkness is a run of requests in which a host has said that its lease is over. A grant shows only that
// the host is heard: the answers may never reach it, or be of no use to it.
type darkness struct {
	first, last time.Time
	asked       int64 // the last request's time, on the host's clock
	newest      int64 // that of any request, dark or not
}

// HearDark takes any request. It reports whether it says so, and that is news for the other replicas.
// Like Hear, it does not read the ledger.
func (t *Tracker) HearDark(now time.Time, s int32, q *wire.Request) bool {
	v := t.Latest(s)
	if v == nil || v.ID != q.Session || v.FencedAt != 0 {
		return false
	}
	d := &v.dark
	// One from well before the newest may be a copy, from before the host had its lease back.
	d.newest = max(d.newest, v.Asked, q.ID.At)
	if !q.Dark || time.Duration(d.newest-q.ID.At) > timing.Renew {
		return false
	}
	if !d.last.IsZero() && time.Duration(q.ID.At-d.asked) < timing.Renew/2 {
		return false
	}
	if now.Sub(d.last) > timing.Late {
		d.first = now
	}
	d.last, d.asked = now, q.ID.At
	return true
}

// Dark is for how long the host has gone on saying that its lease is over, or zero once it has stopped.
func (v *View) Dark(now time.Time) time.Duration {
	if now.Sub(v.dark.last) > timing.Late {
		return 0
	}
	return v.dark.last.Sub(v.dark.first)
}
