package lease

import (
	"maps"
	"sort"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// readings dates events on hosts without trusting the rates of their clocks. A message that bears a reading
// left after everything that its host dates earlier, so all of that had happened by the time that it came.
type readings struct {
	// of has each filter's readings, in order. A filter's token never outlasts its machine's clock.
	of    map[id.Token][]reading
	swept time.Time
}

type reading struct {
	at   int64 // on the host's clock, in nanoseconds
	came time.Time
}

// add keeps enough to date what is within timing.Horizon. To forget a reading only makes events look later.
func (r *readings) add(now time.Time, token id.Token, at int64) {
	old := now.Add(-timing.Horizon)
	if r.of == nil {
		r.of = map[id.Token][]reading{}
	}
	if r.swept.Before(old) {
		r.swept = now
		maps.DeleteFunc(r.of, func(_ id.Token, list []reading) bool { return list[len(list)-1].came.Before(old) })
	}
	list := r.of[token]
	if len(list) > 0 && at <= list[len(list)-1].at {
		return
	}
	for len(list) > 1 && list[1].came.Before(old) {
		list = list[1:]
	}
	r.of[token] = append(list, reading{at, now})
}

// by returns a time by which a host's clock had surely shown a reading that is no later than one added.
func (r *readings) by(token id.Token, at int64) time.Time {
	list := r.of[token]
	return list[sort.Search(len(list)-1, func(i int) bool { return list[i].at >= at })].came
}
