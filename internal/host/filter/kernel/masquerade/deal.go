package masquerade

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// spareBlocks is how many of the blocks that nobody has used are dealt last. After a reboot, such blocks are all that a newcomer can have.
const spareBlocks = 32

// deal works out who is to have which blocks, each named by its first port.
type deal struct {
	hands map[id.Tenant][]uint16
	// free starts with the block that has been free longest.
	free []uint16
	// users may have used each block, and restsFor have ports at rest in it.
	users, restsFor BlockUsers
	// scarce says that the shared ports rest, so that a tenant has no port but those of its blocks.
	scarce bool
}

// topUp deals a block to each tenant in turn, until each has its due or can get no more.
func (d *deal) topUp(due int) {
	tenants := slices.Sorted(maps.Keys(d.hands))
	for round := range due {
		for _, tenant := range tenants {
			if len(d.hands[tenant]) != round {
				continue
			}
			block, found := d.takeFree(tenant)
			if !found && d.scarce {
				block, found = d.takeDealt(tenant, tenants)
			}
			if found {
				d.hands[tenant] = append(d.hands[tenant], block)
				addUser(d.users.of(block), tenant)
			}
		}
	}
}

func (d *deal) mayUse(tenant id.Tenant, block uint16) bool {
	rests := *d.restsFor.of(block)
	return rests == 0 || rests == tenant
}

func (d *deal) takeFree(tenant id.Tenant) (block uint16, found bool) {
	unused := 0
	for _, b := range d.free {
		if *d.users.of(b) == 0 {
			unused++
		}
	}
	isSpare := func(b uint16) bool { return *d.users.of(b) == 0 && unused <= spareBlocks }
	for _, suits := range []func(uint16) bool{
		func(b uint16) bool { return d.mayUse(tenant, b) && *d.users.of(b) == tenant },
		func(b uint16) bool { return d.mayUse(tenant, b) && !isSpare(b) },
		func(b uint16) bool { return d.mayUse(tenant, b) && (d.scarce || len(d.hands[tenant]) == 0) },
		// While ports are scarce, the others are all that their own tenants will have when those come back.
		func(b uint16) bool { return !d.scarce && !isSpare(b) },
		func(uint16) bool { return !d.scarce },
	} {
		if i := slices.IndexFunc(d.free, suits); i >= 0 {
			block = d.free[i]
			d.free = slices.Delete(d.free, i, i+1)
			return block, true
		}
	}
	return 0, false
}

// takeDealt takes a block from the tenant that has most, if that evens them out. Failing that, a tenant with none shares the block that fewest have.
func (d *deal) takeDealt(tenant id.Tenant, tenants []id.Tenant) (block uint16, found bool) {
	own, richest, holders := d.hands[tenant], tenant, map[uint16]int{}
	for _, other := range tenants {
		hand := d.hands[other]
		canSpare := len(hand) > max(len(own)+1, len(d.hands[richest]))
		for _, b := range hand {
			if (canSpare || len(own) == 0) && d.mayUse(tenant, b) && !slices.Contains(own, b) {
				holders[b]++
				if canSpare {
					richest, block = other, b
				}
			}
		}
	}
	if richest != tenant {
		d.hands[richest] = slices.DeleteFunc(d.hands[richest], func(b uint16) bool { return b == block })
		return block, true
	}
	for b, n := range holders {
		if !found || n < holders[block] {
			block, found = b, true
		}
	}
	return block, found
}
