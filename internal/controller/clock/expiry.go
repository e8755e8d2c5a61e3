package clock

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// A token stops working by the agreed time, but all clocks may be wrong together, as a lone controller's is.
// So it also stops once its time has run out on the steady clock, and only then does it go for good.

// HearPassed takes a time that Agreed.Passed knows. It follows Due, and was read before that.
func (d *Deadlines) HearPassed(passed, steady time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.passed = state.TimeOf(passed)
	if last := &d.settings[len(d.settings)-1]; !last.Common && passed.Sub(last.at(steady)).Abs() <= Spread {
		last.Common, d.unsaved = true, true
	}
}

// Outlived reports whether a token that expires has ended for good, whatever the time of day says or comes to say.
func (d *Deadlines) Outlived(token *state.Token, agreed, steady time.Time) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	t := term{token.Made, token.Created.Time(), token.Expires.Time()}
	settings := d.since(t.set)
	if len(settings) == 0 {
		return false
	}
	if token.Made == 0 {
		settings = fromLastThatShowed(settings, t.from)
		t.set = settings[0].UpTo
	}
	counted := settings[0].showed(t.from)
	if t.mayBeOfSecond(settings) {
		settings, counted = settings[1:], true
	}
	first := settings[0]
	switch {
	case counted && first.at(steady).Sub(t.to) > 2*tolerance, steady.Sub(first.Ended) > t.life():
		return true
	case !agreed.Before(t.to):
		return !steady.Before(d.steadyEnd(t))
	}
	// If the clock has been set back from beyond the end, only an unbroken count can show that it was wrong then, and not now.
	// After a break, the count goes on from the first time of day that most clocks have shown.
	for _, s := range settings {
		counted = counted && (s == first || !s.AfterReboot)
		if !counted && s.Common && !s.Agreed.Before(t.to) {
			return true
		}
		counted = counted || s.Common
	}
	return false
}

// fromLastThatShowed places a token whose release recorded no version for it. If no setting showed its making, only the latest surely follows that.
func fromLastThatShowed(settings []Setting, made time.Time) []Setting {
	for i, s := range slices.Backward(settings) {
		if s.showed(made) {
			return settings[i:]
		}
	}
	return settings[len(settings)-1:]
}

// showed reports whether a leader's clock may have given this time within the setting.
func (s Setting) showed(t time.Time) bool {
	return s.Agreed.Sub(t) <= 2*tolerance && t.Sub(s.at(s.Ended)) <= 2*tolerance
}

// beganNear reports whether a leader may have given this time under the setting, before this controller had come to it.
func (s Setting) beganNear(t time.Time) bool {
	return s.Agreed.Sub(t) <= stepLag && t.Sub(s.Agreed) <= 2*tolerance
}
