package replica

import (
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// linksPerHost leaves room for a clone beside the real host. One more ends the oldest.
const linksPerHost = 2

// links are the admitted links. They have their own lock, so that hosts that come and go do not hold up commands.
type links struct {
	mu     sync.Mutex
	bySlot [][linksPerHost]*Link // the newest first
	// resting is, by slot, whether a link may be idle. A large tenant changes many
	// times between two updates of a host, and only the first need touch the link.
	resting []bool

	restedMu sync.Mutex // taken after a Link's
	rested   []int32    // slots that are yet to be marked resting
}

// newest returns a host's latest link, or nil.
func (ls *links) newest(slot int32) *Link {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if int(slot) >= len(ls.bySlot) {
		return nil
	}
	return ls.bySlot[slot][0]
}

// rest notes that a link has become idle. The caller holds the state's lock, so the next change finds the note.
func (ls *links) rest(slot int32) {
	ls.restedMu.Lock()
	defer ls.restedMu.Unlock()
	ls.rested = append(ls.rested, slot)
}

// markResting needs the lock.
func (ls *links) markResting() {
	ls.restedMu.Lock()
	defer ls.restedMu.Unlock()
	for _, s := range ls.rested {
		ls.resting = grown(ls.resting, s)
		ls.resting[s] = true
	}
	ls.rested = ls.rested[:0]
}

// grown returns the slice, made long enough to have the slot.
func grown[T any](s []T, slot int32) []T {
	return append(s, make([]T, max(0, int(slot)+1-len(s)))...)
}

// add adds a link if start, which cannot run beside its removal, says so.
func (ls *links) add(slot int32, l *Link, start func() bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if !start() {
		return
	}
	ls.bySlot = grown(ls.bySlot, slot)
	held := &ls.bySlot[slot]
	if oldest := held[linksPerHost-1]; oldest != nil {
		oldest.fail(ErrStartOver)
	}
	copy(held[1:], held[:])
	held[0] = l
}

func (ls *links) remove(l *Link) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l.record != nil && int(l.record.Slot()) < len(ls.bySlot) {
		// What is deleted leaves nil at the end.
		_ = slices.DeleteFunc(ls.bySlot[l.record.Slot()][:], func(other *Link) bool { return other == l })
	}
}

func (ls *links) want(slots []int32, u urgency) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.markResting()
	for _, s := range slots {
		if int(s) < len(ls.resting) && ls.resting[s] {
			ls.resting[s] = false
		} else if u == paced {
			continue
		}
		if int(s) >= len(ls.bySlot) {
			continue
		}
		for _, l := range &ls.bySlot[s] {
			if l != nil {
				l.want(u)
			}
		}
	}
}

// each needs the lock.
func (ls *links) each(visit func(*Link)) {
	for i := range ls.bySlot {
		for _, l := range &ls.bySlot[i] {
			if l != nil {
				visit(l)
			}
		}
	}
}

func (ls *links) endAll() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.each(func(l *Link) { l.fail(ErrStartOver) })
	ls.bySlot = nil
}

// unshared returns the latest acknowledgements that it has not returned before.
func (ls *links) unshared() (acks []rollout.Ack) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.markResting() // or the notes would pile up while nothing changes
	ls.each(func(l *Link) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !l.shared && l.acked.Head != 0 {
			l.shared, acks = true, append(acks, l.acked)
		}
	})
	return acks
}
