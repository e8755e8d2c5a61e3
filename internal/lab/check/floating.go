package check

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// takeFloating ends, at a step, the hold that any other VM has on the address of a Float. It returns who had it.
func (h *history) takeFloating(k step, e *record.Edit) record.VM {
	old := h.floaters[e.Addr]
	h.floaters[e.Addr] = e.VM
	if old == 0 {
		return 0
	}
	v, _ := h.vms[old].at(k)
	if v.floating != e.Addr {
		return 0
	}
	if old != e.VM {
		v.floating = 0
		h.vms[old].edit(k, func(vmState) vmState { return v })
	}
	return old
}

// checkFloating checks that a floating address passes between tenants only after its detachment.
// The next attachment claims that this has cleared, so it bounds that step as a confirmation would.
func (c *checker) checkFloating() {
	type attachment struct {
		*tenant
		*record.Edit
		at step
	}
	var all []attachment
	for _, t := range c.tenants {
		for k := step(1); k <= t.last(); k++ {
			for i := range t.steps[k].change.Edits {
				if e := &t.steps[k].change.Edits[i]; e.Op == record.Float && e.VM != 0 {
					all = append(all, attachment{t, e, k})
				}
			}
		}
	}
	change := func(a attachment) *record.Change { return a.steps[a.at].change }
	slices.SortStableFunc(all, func(a, b attachment) int {
		return cmp.Or(cmp.Compare(a.Addr, b.Addr), cmp.Compare(change(a).Version, change(b).Version))
	})
	for i := 1; i < len(all); i++ {
		old, next := all[i-1], change(all[i])
		if old.Addr != all[i].Addr || old.tenant == all[i].tenant {
			continue
		}
		c.result.FloatingReusedAcrossTenants++
		detached := old.at
		for detached != never {
			v, changes := old.vms[old.VM].at(detached)
			if v.floating != old.Addr {
				break
			}
			detached = changes
		}
		if detached == never || old.steps[detached].change.Version >= next.Version {
			c.report(CleanReuse, old.id, next.Answered, "%s, while VM %d of another tenant had the address", describe(next), old.VM)
			continue
		}
		for k := detached; k > 0 && old.steps[k].latest > next.Answered; k-- {
			old.steps[k].latest = next.Answered
		}
	}
}
