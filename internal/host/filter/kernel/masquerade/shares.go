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
	// blocks has their first ports, and starts with the one that has been free longest.
	blocks []uint16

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
	dealt, each := false, d.nat.Shares.Iterate()
	for each.Next(unsafe.Pointer(&k), unsafe.Pointer(&held)) {
		d.byTenant[k.Tenant], dealt = held, dealt || held.Count > 0
	}
	for i := 0; i < nat.PrivateCount; i += layout.BlockSize {
		if first := nat.Private.First + uint16(i); d.isForVMs(first) {
			d.blocks = append(d.blocks, first)
		}
	}
	if saved != nil {
		d.users = *saved
	} else if dealt { // The file has been deleted.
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
	restsFor, err := d.nat.restingUsers()
	if err != nil {
		return err
	}
	next := deal{hands: map[id.Tenant][]uint16{}, users: d.users, restsFor: restsFor, scarce: d.nat.now() < d.nat.Shared.SharedOpenAt}
	if d.nat.addressRests() {
		next.users = usedByAnyone()
	}
	due, kept := min(max(dealtBlocks/max(len(records), 1), 1), len(layout.PortShare{}.Blocks)), map[uint16]bool{}
	for tenant := range records {
		held := d.byTenant[tenant]
		// The last agent may have dealt blocks that the host now keeps. A block is shared only while ports are scarce.
		hand := slices.DeleteFunc(held.Blocks[:held.Count], func(first uint16) bool { return !d.isForVMs(first) || kept[first] && !next.scarce })
		next.hands[tenant] = hand[:min(len(hand), due)]
		for _, first := range next.hands[tenant] {
			kept[first] = true
		}
	}
	next.free = slices.DeleteFunc(slices.Clone(d.blocks), func(first uint16) bool { return kept[first] })
	err = d.hand(&next, records)
	// No tenant gains a block until the file says so.
	if next.topUp(due); err == nil && d.record(next.users) {
		err = d.hand(&next, records)
	}
	return errors.Join(err, d.closeAccounts())
}

// hand makes a deal the kernel's.
func (d *Dealer) hand(next *deal, records map[id.Tenant]uint64) (err error) {
	for tenant := range d.byTenant {
		if records[tenant] == 0 {
			err = errors.Join(err, d.put(tenant, layout.PortShare{}))
		}
	}
	dealt := map[uint16]bool{}
	for tenant, hand := range next.hands {
		share := layout.PortShare{Allowance: restsPerRecord * records[tenant], Count: uint32(len(hand))}
		for i, first := range hand {
			share.Blocks[i], dealt[first] = first, true
			addUser(d.dealtLately.of(first), tenant)
		}
		err = errors.Join(err, d.put(tenant, share))
	}
	d.blocks = slices.Concat(next.free, slices.Sorted(maps.Keys(dealt)))
	return err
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
			addUser(d.dealtLately.of(first), tenant)
		}
	}
	return d.dealtLately != d.users && !d.nat.addressRests()
}

// EndReview forgets the users that were not found, and have not been dealt their blocks since the review began.
func (d *Dealer) EndReview(found BlockUsers) {
	found.add(&d.dealtLately)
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
