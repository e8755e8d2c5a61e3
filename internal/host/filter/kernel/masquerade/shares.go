package masquerade

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// Dealer deals the private ports to the tenants that have rooms. It decides only who may ask for a port:
// the gate checks who holds it, so a block can change hands at any time.
type Dealer struct {
	nat      *Table
	byTenant map[id.Tenant]layout.PortShare
	// free has the first ports of the other blocks, and starts with the one that has been free longest.
	free []uint16

	usersPath string
	// users is what the file has, and unsaved is why it could not last be written.
	users       BlockUsers
	unsaved     error
	dealtLately BlockUsers
}

const (
	// An eighth of the blocks stay free, so that a newcomer gets none that its neighbours have only just given up.
	dealtBlocks = nat.PrivateCount / layout.BlockSize * 7 / 8
	// restsPerRecord makes a tenant's allowance.
	restsPerRecord = 4
)

func (d *Dealer) open(t *Table, usersPath string, saved *BlockUsers) error {
	d.nat, d.usersPath, d.byTenant = t, usersPath, map[id.Tenant]layout.PortShare{}
	var k layout.TenantRef
	var held layout.PortShare
	dealt, each := map[uint16]bool{}, d.nat.Shares.Iterate()
	for each.Next(unsafe.Pointer(&k), unsafe.Pointer(&held)) {
		d.byTenant[k.Tenant] = held
		for _, first := range held.Blocks[:held.Count] {
			dealt[first] = true
		}
	}
	for i := 0; i < nat.PrivateCount; i += layout.BlockSize {
		if first := nat.Private.First + uint16(i); !dealt[first] && d.isForVMs(first) {
			d.free = append(d.free, first)
		}
	}
	if saved != nil {
		d.users = *saved
	} else if len(dealt) > 0 { // The file has been deleted.
		d.record(usedByAnyone())
	}
	return each.Err()
}

// isForVMs reports whether the host keeps no port of a block.
func (d *Dealer) isForVMs(first uint16) bool {
	return slices.ContainsFunc(d.nat.Ranges, func(r nat.Ports) bool { return r.Has(first) && r.Has(first+layout.BlockSize-1) })
}

// Deal gives each tenant as many blocks as any other, and moves as few as it can. It takes how many records each has in all its rooms.
func (d *Dealer) Deal(records map[id.Tenant]uint64) error {
	due := uint32(min(max(dealtBlocks/max(len(records), 1), 1), len(layout.PortShare{}.Blocks)))
	for tenant, held := range d.byTenant {
		// The last agent may have dealt blocks that the host now keeps.
		usable := slices.DeleteFunc(held.Blocks[:held.Count], func(first uint16) bool { return !d.isForVMs(first) })
		keep := min(uint32(len(usable)), due)
		if records[tenant] == 0 {
			keep = 0
		}
		given := slices.Clone(usable[keep:])
		clear(held.Blocks[keep:])
		held.Count, held.Allowance = keep, restsPerRecord*records[tenant]
		if err := d.put(tenant, held); err != nil {
			return err
		}
		d.free = append(d.free, given...)
	}
	return errors.Join(d.topUp(records, due), d.closeAccounts())
}

// topUp gives free blocks to the tenants that have fewer than are due. It gives none until the file says so.
func (d *Dealer) topUp(records map[id.Tenant]uint64, due uint32) error {
	rests := new(layout.PortRests)
	if err := d.nat.Private.Lookup(uint32(0), unsafe.Pointer(rests)); err != nil {
		return err
	}
	free, users, now := slices.Clone(d.free), d.users, d.nat.ticks()
	if d.nat.addressRests() {
		users = usedByAnyone()
	}
	shares := map[id.Tenant]layout.PortShare{}
	for _, tenant := range slices.Sorted(maps.Keys(records)) {
		isUsable := func(first uint16) bool {
			return !slices.ContainsFunc(rests[first%nat.PrivateCount:][:layout.BlockSize], func(r layout.PortRest) bool {
				return r.Tenant != 0 && r.Tenant != tenant && !hasRested(r.Seen, now)
			})
		}
		held := d.byTenant[tenant]
		held.Allowance = restsPerRecord * records[tenant]
		for ; held.Count < due && len(free) > 0; held.Count++ {
			i := slices.IndexFunc(free, func(first uint16) bool { return *users.of(first) == tenant && isUsable(first) })
			if i < 0 {
				i = slices.IndexFunc(free, isUsable)
			}
			if i < 0 && d.nat.now() < d.nat.Shared.SharedOpenAt {
				break // The others are all that their own tenants will have, when those come back.
			}
			i = max(i, 0)
			held.Blocks[held.Count] = free[i]
			addUser(users.of(free[i]), tenant)
			addUser(d.dealtLately.of(free[i]), tenant)
			free = slices.Delete(free, i, i+1)
		}
		shares[tenant] = held
	}
	if !d.record(users) {
		return nil
	}
	for tenant, held := range shares {
		if d.byTenant[tenant] == held {
			continue
		}
		if err := d.put(tenant, held); err != nil {
			return err
		}
		d.free = slices.DeleteFunc(d.free, func(first uint16) bool { return slices.Contains(held.Blocks[:], first) })
	}
	return nil
}

// record reports whether the file has these users.
func (d *Dealer) record(users BlockUsers) bool {
	if users != d.users || d.unsaved != nil {
		d.unsaved = users.write(d.usersPath)
	}
	if d.unsaved == nil {
		d.users = users
	}
	return d.unsaved == nil
}

// BeginReview reports whether the file names users that no longer have their blocks. If so, call Table.FindUsers, and then EndReview.
func (d *Dealer) BeginReview() bool {
	d.dealtLately = BlockUsers{}
	for tenant, held := range d.byTenant {
		for _, first := range held.Blocks[:held.Count] {
			*d.dealtLately.of(first) = tenant
		}
	}
	return d.dealtLately != d.users && !d.nat.addressRests()
}

// EndReview forgets the users that were not found, and have not been dealt their blocks since the review began.
func (d *Dealer) EndReview(found BlockUsers) {
	for i, tenant := range d.dealtLately {
		addUser(&found[i], tenant)
	}
	d.record(found)
}

// put removes a share that has no allowance.
func (d *Dealer) put(tenant id.Tenant, to layout.PortShare) error {
	k := unsafe.Pointer(&layout.TenantRef{Bits: layout.TenantRefBits, Tenant: tenant})
	if d.byTenant[tenant] == to {
		return nil
	}
	if to.Allowance == 0 {
		err := d.nat.Shares.Delete(k)
		if err == nil {
			delete(d.byTenant, tenant)
		}
		return err
	}
	// A trie of Linux 6.1 overwrites a key that it is told to leave alone.
	var charged uint64
	err := d.nat.Charges.Lookup(k, &charged)
	if errors.Is(err, ebpf.ErrKeyNotExist) {
		err = d.nat.Charges.Put(k, charged)
	}
	if err == nil {
		err = d.nat.Shares.Put(k, unsafe.Pointer(&to))
	}
	if err != nil {
		return fmt.Errorf("giving tenant %d its share of the host's ports: %w", tenant, err)
	}
	d.byTenant[tenant] = to
	return nil
}

// closeAccounts forgets the tenants that have left, once nothing of theirs rests.
func (d *Dealer) closeAccounts() (err error) {
	var k layout.TenantRef
	var charged uint64
	closed, each := map[layout.TenantRef]bool{}, d.nat.Charges.Iterate()
	for each.Next(unsafe.Pointer(&k), &charged) {
		if _, present := d.byTenant[k.Tenant]; !present && charged == 0 {
			closed[k] = true
		}
	}
	for k := range closed {
		err = errors.Join(err, d.nat.Charges.Delete(unsafe.Pointer(&k)))
	}
	return errors.Join(err, each.Err())
}
