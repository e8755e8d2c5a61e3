package apitest

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
)

// CorrectDate moves the date as a leader does whose voters' time of day has stepped.
func (b *Backend) CorrectDate(by time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	k := b.state.Clock()
	b.apply(&apply.Command{SetClock: &apply.SetClock{After: k.Set, Steady: k.Steady, Offset: k.Calendar.Offset() + by}})
	b.calendar.Store(b.state.Calendar())
}
