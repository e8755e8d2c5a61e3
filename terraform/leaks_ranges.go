package main

import (
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A range hides the outside at its addresses. So a flow with the outside needs each range that has its address to be gone, or yet to come.

// layRanges does not let one resource keep what another removes, since the cluster knows no owners of ranges.
func (t *timeline) layRanges() {
	until := map[policy.Prefix]condition{}
	for i, s := range t.steps {
		if s.Range == nil {
			continue
		}
		until[s.Range.From] = condition{phase: beforeStep, step: i}
		if s.Range.ToUnknown {
			for _, block := range policy.PrivateBlocks {
				t.ranges = append(t.ranges, held[policy.Prefix]{block, condition{phase: afterStep, step: i, unsure: true}})
			}
		} else if s.Range.To != (policy.Prefix{}) {
			t.ranges = append(t.ranges, held[policy.Prefix]{s.Range.To, condition{phase: afterStep, step: i}})
		}
	}
	for _, r := range t.start.ranges {
		t.ranges = append(t.ranges, held[policy.Prefix]{r, until[r]})
	}
}

// lastsFor reports whether a range is there for all of a VM's life. A new VM is taken to depend on the new ranges, and no range can go before its VMs.
func (t *timeline) lastsFor(r held[policy.Prefix], e *endpoint) bool {
	switch r.phase {
	case afterStep:
		return e.isNew && !r.unsure
	case beforeStep:
		next := t.steps[r.step].Range
		return !e.made && r.key.Contains(e.address) && !next.ToUnknown && (next.To == policy.Prefix{} || !next.To.Contains(e.address))
	}
	return true
}

// outsideOf returns the addresses that can be the outside to a VM, each stretch with what must hold for that.
func (t *timeline) outsideOf(e *endpoint) (all []way) {
	lasts := []uint32{math.MaxUint32}
	for _, r := range t.ranges {
		lasts = append(lasts, uint32(r.key.Addr)-1, uint32(r.key.Last()))
	}
	slices.Sort(lasts)
	first := uint32(0)
	for _, last := range slices.Compact(lasts) {
		if needs, can := t.uncover(policy.Addr(last), e); can {
			all = append(all, way{flows{allFlows[0], allFlows[1], {first, last}, allFlows[3]}, needs})
		}
		first = last + 1
	}
	return all
}

// uncover returns the conditions under which no range has an address.
func (t *timeline) uncover(a policy.Addr, e *endpoint) (needs []condition, can bool) {
	for _, r := range t.ranges {
		switch {
		case !r.key.Contains(a):
		case t.lastsFor(r, e):
			return nil, false
		case r.phase == beforeStep:
			needs = append(needs, condition{phase: afterStep, step: r.step, unsure: t.steps[r.step].Range.ToUnknown})
		case r.unsure && (e.isNew || t.steps[r.step].Range.From.Bits > 0 && t.steps[r.step].Range.From.Contains(a)):
			// A range that is not known yet may leave the address out, and that is the worse case here.
		default:
			needs = append(needs, condition{phase: beforeStep, step: r.step})
		}
	}
	return needs, true
}
