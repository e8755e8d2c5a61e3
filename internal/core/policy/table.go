package policy

import (
	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Table holds one tenant's window: every fact that lives at any version from the floor on.
// It needs no head, since a fact that has not ended counts as living for ever.
// An edit, and a move of the floor, cost what they change, and seldom allocate.
//
// Every host of a tenant holds all its VMs, so it is packed: about 22 bytes a VM and 12 a rule. Only
// the few facts that start or end within the window have versions, and those wait in two queues.
type Table struct {
	floor       id.Version
	blocks      *blockList // nil for most tenants
	entries     *entries   // likewise
	domains     *domains   // likewise
	ranges      []rangeLife
	deadlines   Deadlines
	vms         flat.Map[Addr, packedVM]
	groups      flat.Map[id.Group, group]
	vmChanges   queue[vmChange]
	ruleChanges queue[ruleChange]
	// starts is nil unless a group has many changes. It then has the number of each that starts a life, among some that no longer do.
	starts map[groupRule]uint32

	aliased pool[id.Group] // by alias, less one
	sweepAt int            // how many aliases may be in use before sweepAliases
	wide    pool[wideVM]
}

// NewTable returns a table with no facts, which admits nothing.
func NewTable() *Table { return &Table{sweepAt: firstSweep} }

// Floor is the oldest version of the window.
func (t *Table) Floor() id.Version { return t.floor }

// Empty reports whether no fact lives at any version of the window.
func (t *Table) Empty() bool {
	if t.Len() > 0 || t.hasEntries() || t.HasDomains() || len(t.ranges) > 0 {
		return false
	}
	for range t.Blocks {
		return false
	}
	for range t.Groups() {
		return false
	}
	return true
}

// Apply makes one edit at a version no older than any before it. What an edit at or below the
// floor ends is forgotten at once. An edit that changes nothing, such as adding a rule twice, is ignored.
func (t *Table) Apply(v id.Version, op *Op) {
	switch op.Kind {
	case PutVM:
		t.rebind(v, op.VM.Addr, &op.VM)
	case DeleteVM:
		t.rebind(v, op.VM.Addr, nil)
	case AddRule, RemoveRule:
		t.setRule(v, op.Group, packRule(&op.Rule), op.Kind == AddRule)
	case ClearIngress:
		t.clearIngress(v, op.Group)
	case AddBlock, RemoveBlock:
		t.setBlock(v, op.Rule.Block(), op.Kind == AddBlock)
	case AddEntries:
		t.addEntries(v, op.Group, op.Entries)
	case RemoveEntries:
		t.removeEntries(v, op.Group, op.Entries)
	case AddDomain, RemoveDomain:
		t.setDomain(v, op)
	case AddRange, RemoveRange:
		t.setRange(v, op)
	}
	t.deadlines.Follow(op)
}

// Advance raises the floor, never lowers it, and forgets the facts that have left the window.
func (t *Table) Advance(floor id.Version) {
	t.floor = max(t.floor, floor)
	t.advanceVMs()
	t.advanceRules()
	t.advanceBlocks()
	t.advanceEntries()
	t.advanceDomains()
	t.advanceRanges()
}
