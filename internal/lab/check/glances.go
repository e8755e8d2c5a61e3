package check

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// checkGlances checks that each answer is the state at a step that can have been the newest during its request.
// A page must be exactly that of the version that it names.
func (t *tenant) checkGlances() {
	inDoubt := slices.ContainsFunc(t.changes, func(c *record.Change) bool {
		return c.Outcome == record.Unknown && slices.ContainsFunc(c.Edits, func(e record.Edit) bool { return e.Op != record.MoveVM })
	})
	if len(t.glances) == 0 || inDoubt {
		return
	}
	lists := map[bool][]listed{true: inListOrder(t.vms), false: inListOrder(t.groups)}
	for _, g := range t.glances {
		first, last := t.oldest(g.Sent), t.newest(g.Answered)
		kind := map[bool]string{true: "VM", false: "group"}[g.OfVMs]
		if g.Version == 0 {
			if !t.showedAtSomeStep(g, first, last) {
				t.report(Linearizable, t.id, g.Answered, "a read of %s %d matches no state that it had during the request", kind, g.Object)
			}
			continue
		}
		k := t.lastWhere(func(s *stepInfo) bool { return s.change.Version <= g.Version })
		if k < first || k > last || t.sumOfPage(g, lists[g.OfVMs], k) != g.Sum {
			t.report(Linearizable, t.id, g.Answered, "a page of %ss is stale, or is not the state at its version, %d", kind, g.Version)
		}
	}
	t.update(func(r *Result) { r.ReadsChecked += len(t.glances) })
}

func (t *tenant) showedAtSomeStep(g *record.Glance, first, last step) bool {
	for k := first; k <= last; {
		sum, next := t.sumAt(g.OfVMs, g.Object, k)
		if sum == g.Sum {
			return true
		}
		k = next
	}
	return false
}

// sumAt also returns the next step that changes the object.
func (t *tenant) sumAt(ofVM bool, object uint64, k step) (sum uint64, next step) {
	if l := t.vms[record.VM(object)]; ofVM && l != nil {
		vm, next := l.at(k)
		return record.SumOf(vmFacts(record.VM(object), vm)), next
	}
	if l := t.groups[record.Group(object)]; !ofVM && l != nil {
		rules, next := l.at(k)
		return record.SumOf(ruleFacts(record.Group(object), rules)), next
	}
	return 0, never
}

func (t *tenant) sumOfPage(g *record.Glance, list []listed, k step) (total uint64) {
	end := strconv.FormatUint(g.Object, 10)
	for _, item := range list {
		if g.Object != 0 && item.name > end {
			break
		}
		sum, _ := t.sumAt(g.OfVMs, item.object, k)
		total += sum
	}
	return total
}

type listed struct {
	object uint64
	name   string
}

func inListOrder[K ~uint64, V any](objects map[K]V) []listed {
	list := make([]listed, 0, len(objects))
	for object := range objects {
		list = append(list, listed{uint64(object), strconv.FormatUint(uint64(object), 10)})
	}
	slices.SortFunc(list, func(a, b listed) int { return cmp.Compare(a.name, b.name) })
	return list
}
