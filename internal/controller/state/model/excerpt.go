package model

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Excerpt is as much of a tenant, at an earlier version, as it takes to judge one flow.
type Excerpt struct {
	Version  id.Version
	Tenant   Tenant
	Groups   map[id.Group]*Group
	VMs      []*VM
	Floating []policy.Addr
	Blocks   []*Block
	// Lists have only the entries that hold one of the flow's addresses.
	Lists   []*AddressList
	Domains []*Domain
	// Ends has the rules of each group that were to expire.
	Ends map[id.Group][]RuleEnd
}
