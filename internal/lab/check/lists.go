package check

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// listed reports whether an address list holds an end at a step. It holds neither a VM nor a masqueraded caller.
func (v *view) listed(list record.Group, e end, k step) (held bool, next step) {
	if e.vm != 0 || e.masqueraded {
		return false, never
	}
	entries, next := v.rules(list, k)
	return slices.ContainsFunc(entries, func(entry *record.Rule) bool { return entry.CIDR.Contains(e.addr) }), next
}
