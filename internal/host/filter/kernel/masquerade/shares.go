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
}

const (
	// An eighth of the blocks stay free, so that a newcomer gets none that its neighbours have only just given up.
	dealtBlocks = nat.PrivateCount / layout.BlockSize * 7 / 8
	// restsPerRecord makes a tenant's allowance.
	restsPerRecord = 4
)

func (d *Dealer) open(t *Table) error {
	d.nat, d.byTenant = t, map[id.Tenant]layout.PortShare{}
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
	rests := new(layout.PortRests)
	if err := d.nat.Private.Lookup(uint32(0), unsafe.Pointer(rests)); err != nil {
		return err
	}
	for _, tenant := range slices.Sorted(maps.Keys(records)) {
		held, now := d.byTenant[tenant], d.nat.ticks()
		if held.Count == due {
			continue
		}
		isUsable := func(first uint16) bool {
			return !slices.ContainsFunc(rests[first%nat.PrivateCount:][:layout.BlockSize], func(r layout.PortRest) bool {
				return r.Tenant != 0 && r.Tenant != tenant && !hasRested(r.Seen, now)
			})
		}
		free := slices.Clone(d.free)
		for held.Allowance = restsPerRecord * records[tenant]; held.Count < due && len(free) > 0; held.Count++ {
			i := max(slices.IndexFunc(free, isUsable), 0)
			held.Blocks[held.Count] = free[i]
			free = slices.Delete(free, i, i+1)
		}
		if err := d.put(tenant, held); err != nil {
			return err
		}
		d.free = free
	}
	return d.closeAccounts()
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
