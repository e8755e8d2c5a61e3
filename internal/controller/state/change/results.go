package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// EditResult is what one edit made. Each kind of edit sets only the fields that are its own.
type EditResult struct {
	Group id.Group
	Rule  id.Rule
	// VMs are those that it created, or the one that it handled. Addrs are those of the created, and zero for one that the same change deleted.
	VMs   []id.VM
	Addrs []policy.Addr
	// Floating is the address that it took, and Taken when.
	Floating policy.Addr
	Taken    model.Time
	Blocks   model.BlockCounts
	List     *model.ListCounts
}

// Results gives each edit its part of what the change made, and returns what is left, which should be nothing.
// Made is a list for each kind of thing, since a receipt must keep it in few bytes.
func (c *Change) Results(made model.Made) (_ []EditResult, left model.Made) {
	results := make([]EditResult, len(c.Edits))
	for i := range c.Edits {
		e, r := &c.Edits[i], &results[i]
		switch e.kinds().traits &^ (inScope | forcible) {
		case newGroup:
			r.Group = pop(&made.Groups, 1)[0]
		case newRule:
			r.Rule = pop(&made.Rules, 1)[0]
		case newVMs:
			n := max(e.CreateVM.Count, 1)
			r.VMs, r.Addrs = pop(&made.VMs, n), pop(&made.Addrs, n)
		case handledVM:
			r.VMs = pop(&made.Handled, 1)
		case newFloating:
			r.Floating, r.Taken = pop(&made.Floating, 1)[0], made.Taken
		case blockCounts:
			r.Blocks = pop(&made.Blocks, 1)[0]
		case listCounts:
			r.List = &pop(&made.Lists, 1)[0]
		}
	}
	return results, made
}

func pop[T any](list *[]T, n int) (first []T) {
	first, *list = (*list)[:n:n], (*list)[n:]
	return first
}
