package state

import (
	"github.com/tidwall/btree"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// tenancy holds the tenants and their records.
type tenancy struct {
	tenants   map[id.Tenant]*tenant
	vms       records[id.VM, VM]
	groups    records[id.Group, Group]
	floating  records[policy.Addr, Floating]
	followers map[id.Tenant][]id.Version // see Enforced; only appended to and cut from the front
	awaited   map[id.Tenant][]awaited    // in order

	// The rest is indexes.
	tenantNames btree.Map[string, id.Tenant]
	groupUses   map[id.Group]*groupUse
	holders     map[policy.Addr]id.VM // of own and floating addresses
	imageUses   map[string]int
	asked       *btree.BTreeG[askedVM]
	ruleCount   int
	atFlowLimit int // VMs
}

func newTenancy() tenancy {
	return tenancy{
		tenants:   map[id.Tenant]*tenant{},
		followers: map[id.Tenant][]id.Version{},
		awaited:   map[id.Tenant][]awaited{},
		groupUses: map[id.Group]*groupUse{},
		holders:   map[policy.Addr]id.VM{},
		imageUses: map[string]int{},
		asked:     btree.NewBTreeGOptions(askedVM.before, btree.Options{NoLocks: true}),
	}
}
