package state

import (
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// tenancy holds the tenants and their records.
type tenancy struct {
	gen cow.Generation // see State

	tenants    cow.Map[id.Tenant, *tenant]
	vms        cow.Map[id.VM, *VM]
	groups     cow.Map[id.Group, *Group]
	floating   cow.Map[policy.Addr, *Floating]
	followers  cow.Map[id.Tenant, []id.Version] // see Enforced; only appended to and cut from the front
	awaited    cow.Map[id.Tenant, []awaited]    // in order; only appended to, or replaced
	operations operations
	snapshots  diskSnapshots

	// The rest is indexes.
	tenantNames    cow.Sorted[string, id.Tenant]
	groupUses      cow.Map[id.Group, *groupUse]
	holders        cow.Map[policy.Addr, id.VM] // of own and floating addresses
	imageUses      cow.Map[string, int]
	seconded       cow.Set[tenantVM] // the VMs whose Second is not zero
	spreads        spreadGroups
	powerSweeps    cow.Sorted[id.Tenant, *PowerSweep]
	expiringGroups cow.Set[expiringGroup]
	blocksBySet    cow.Set[blockInSet]
	groupAgenda    agenda[expiringGroup]
	// blockAgenda has the blocks that end at a time, and datedBlocks has those that end at a date, by that date.
	blockAgenda, datedBlocks agenda[*Block]
	owingBlocks              cow.Set[owingBlock]
	ruleCount                int
	troubles                 troubles
}
