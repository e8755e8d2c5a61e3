package flow

import (
	"weak"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// notedEffort is the effort from which a verdict is worth keeping, well before its VM would pay for it.
const notedEffort = freeEffort / 16

// allowed has the heads at which a table last allowed some costly flows. No edit changes a version
// up to the head, so a flow pays for a long window once, and not for each packet or connection.
type allowed struct {
	table  weak.Pointer[policy.Table]
	heads  *simplelru.LRU[policy.Flow, id.Version]
	newest id.Version
}

// upTo is a version up to which the table's window allows the flow, or zero.
func (a *allowed) upTo(table *policy.Table, f policy.Flow) id.Version {
	if a.heads == nil {
		return 0
	}
	if table == nil || table != a.table.Value() || table.Floor() >= a.newest {
		*a = allowed{}
		return 0
	}
	if head, _ := a.heads.Peek(f); head > table.Floor() {
		return head
	}
	return 0
}

// note follows upTo, for the same table.
func (a *allowed) note(table *policy.Table, f policy.Flow, head id.Version, most int) {
	if a.heads == nil {
		a.table = weak.Make(table)
		a.heads, _ = simplelru.NewLRU[policy.Flow, id.Version](max(most, 1), nil) // fails only for a size below 1
	}
	a.heads.Add(f, head)
	a.newest = head
}
