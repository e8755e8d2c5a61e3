package main

import (
	"cmp"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/client"
)

// history is a tenant's accepted changes in the order of their versions.
// Step k is the policy after k of them.
type history struct {
	changes []*change
	steps   []policy

	// Each holds, at k-1, the earliest instant at which step k met the condition
	// in its name. So each is sorted.
	allAsked, allConfirmed, laterAnswered, laterConfirmed timeline
}

type timeline []instant

// step is the newest step that met the timeline's condition before t.
func (l timeline) step(t instant) int {
	k, _ := slices.BinarySearch(l, t)
	return k
}

// allOf gives the instants by which each change, and all before it, had an event.
func allOf(changes []*change, event func(*change) instant) timeline {
	l, t := make(timeline, len(changes)), instant(0)
	for i, c := range changes {
		t = max(t, cmp.Or(event(c), forever))
		l[i] = t
	}
	return l
}

// anyLater gives the instants by which each change, or any after it, had an event.
func anyLater(changes []*change, event func(*change) instant) timeline {
	l, t := make(timeline, len(changes)), forever
	for i, c := range slices.Backward(changes) {
		t = min(t, cmp.Or(event(c), forever))
		l[i] = t
	}
	return l
}

func asked(c *change) instant     { return c.Asked }
func answered(c *change) instant  { return c.Answered }
func confirmed(c *change) instant { return c.Confirmed }

func acceptedInOrder(changes []*change) []*change {
	accepted := slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return c.Version == 0 })
	slices.SortStableFunc(accepted, func(a, b *change) int { return cmp.Compare(a.Version, b.Version) })
	return accepted
}

func newHistory(accepted []*change, tenant int) *history {
	h := &history{steps: []policy{newTenantPolicy()}}
	for _, c := range accepted {
		if c.Tenant == tenant {
			next, _ := h.steps[len(h.changes)].apply(c)
			h.changes, h.steps = append(h.changes, c), append(h.steps, next)
		}
	}
	h.allAsked, h.allConfirmed = allOf(h.changes, asked), allOf(h.changes, confirmed)
	h.laterAnswered, h.laterConfirmed = anyLater(h.changes, answered), anyLater(h.changes, confirmed)
	return h
}

func (h *history) stepAt(v client.Version) int {
	return sort.Search(len(h.changes), func(i int) bool { return h.changes[i].Version > v })
}

func (h *history) version(step int) client.Version {
	if step == 0 {
		return 0
	}
	return h.changes[step-1].Version
}

// find returns the first step from low to high that satisfies f, or -1.
func (h *history) find(low, high int, f func(policy) bool) int {
	for k := low; k <= high; k++ {
		if f(h.steps[k]) {
			return k
		}
	}
	return -1
}
