package client

import (
	"context"
	"iter"
	"slices"
	"time"
)

// outcomeTime is how long a followed entry is held back, so that it can say when it was enforced.
const outcomeTime = 250 * time.Millisecond

// entriesOf gives the changes among some events as the trail would show them a moment later. open must end with its context.
func entriesOf(ctx context.Context, open func(context.Context) iter.Seq2[Event, error]) iter.Seq2[AuditEntry, error] {
	return func(yield func(AuditEntry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		events := make(chan Event)
		var failure error
		go func() {
			defer close(events)
			for e, err := range open(ctx) {
				if failure = err; err != nil {
					return
				}
				select {
				case events <- e:
				case <-ctx.Done():
				}
			}
		}()
		var held heldEntries
		for more := true; more; {
			var due <-chan time.Time
			if len(held) > 0 {
				due = time.After(time.Until(held[0].due))
			}
			var e Event
			select {
			case e, more = <-events:
				held.hear(&e)
			case <-due:
			}
			for ; len(held) > 0 && (!more || !held[0].Pending || !time.Now().Before(held[0].due)); held = held[1:] {
				if !yield(held[0].AuditEntry, nil) {
					return
				}
			}
		}
		if failure != nil {
			yield(AuditEntry{}, failure)
		}
	}
}

// heldEntries are in the order of their versions.
type heldEntries []heldEntry

type heldEntry struct {
	EventChange
	due time.Time
}

func (held *heldEntries) hear(e *Event) {
	for _, c := range e.Changes {
		*held = append(*held, heldEntry{c, time.Now().Add(outcomeTime)})
	}
	for _, o := range e.Outcomes {
		i, found := slices.BinarySearchFunc(*held, o.Version, func(h heldEntry, v Version) int { return int(int64(h.Version - v)) })
		if found {
			(*held)[i].settle(o, e.At)
		}
	}
}

func (h *heldEntry) settle(o Outcome, at time.Time) {
	if h.Awaits = slices.DeleteFunc(h.Awaits, func(s Step) bool { return s == o.Step }); o.Failure != "" {
		h.Failure = o.Failure
	}
	if h.Pending = len(h.Awaits) > 0; !h.Pending && h.Failure == "" {
		h.EnforcedAt = &at
	} else if o.Step == StepRollout {
		h.RolledOutAt = &at
	}
}
