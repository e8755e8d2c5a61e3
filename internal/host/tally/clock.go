package tally

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The tally's clock goes on from one agent to the next, and follows no step of the time of day while one runs.
// Only the time between two agents is taken from the time of day. If that proves wrong, nothing before it can be dated.

// clockMark is how the tally's clock stood at a save.
type clockMark struct {
	At int64 `cbor:"1,keyasint,omitempty"`
	// Lead is how far it was ahead of the time of day.
	Lead time.Duration `cbor:"2,keyasint,omitempty"`
	// Shift is how many seconds it was behind the controllers at their last call, if they have made one.
	Shift *int64 `cbor:"3,keyasint,omitzero"`
}

func (t *Tally) clock() time.Time { return t.opened.Add(time.Since(t.opened) + t.lead).Round(0) }

func (t *Tally) now() int64 { return t.clock().Unix() }

func (t *Tally) markClock() { t.Clock.At, t.Clock.Lead = t.now(), time.Until(t.clock()) }

// resumeClock follows the load of a file.
func (t *Tally) resumeClock() {
	t.lead = t.Clock.Lead
	t.watched, t.WholeSince = t.Runs, min(t.WholeSince, t.now())
	if t.now() < t.Clock.At {
		t.watched = runs{}
		t.forgetEarlierAgents()
	}
}

// compareClock takes the controllers' time. Their call may have been on its way for a blink.
func (t *Tally) compareClock(theirs int64) {
	shift := theirs - t.now()
	if was := t.Clock.Shift; !t.compared && was != nil && max(shift-*was, *was-shift) > longestBlink {
		t.forgetEarlierAgents()
	}
	t.Clock.Shift, t.compared = &shift, true
}

// forgetEarlierAgents has all the time before this agent count as unwatched.
func (t *Tally) forgetEarlierAgents() {
	t.watching.Lock()
	defer t.watching.Unlock()
	began := t.opened.Add(t.lead).Unix()
	kept := runs{map[id.VM]vm.Run{}, []vm.Run{{VM: vm.Unlisted, From: min(t.WholeSince, began), To: began}}, t.watched.Looked}
	for _, run := range t.watched.Ended {
		if run.From = max(run.From, began); run.From < run.To {
			kept.Ended = append(kept.Ended, run)
		}
	}
	for v, run := range t.watched.Open {
		run.From = max(run.From, began)
		run.To = max(run.To, began)
		kept.Open[v] = run
	}
	t.watched, t.unsaved = kept, true
}
