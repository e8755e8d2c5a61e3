package kernel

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

// shares deals the private ports to the tenants that have rooms. It decides only who may ask for a port:
// the gate checks who holds it, so a block can change hands at any time.
type shares struct {
	nat      *layout.NATMaps
	ticks    func() uint32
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

func (s *shares) open() error {
	s.byTenant = map[id.Tenant]layout.PortShare{}
	var k layout.TenantRef
	var held layout.PortShare
	dealt, each := map[uint16]bool{}, s.nat.Shares.Iterate()
	for each.Next(unsafe.Pointer(&k), unsafe.Pointer(&held)) {
		s.byTenant[k.Tenant] = held
		for _, first := range held.Blocks[:held.Count] {
			dealt[first] = true
		}
	}
	for i := 0; i < nat.PrivateCount; i += layout.BlockSize {
		if first := nat.Private.First + uint16(i); !dealt[first] && s.isForVMs(first) {
			s.free = append(s.free, first)
		}
	}
	return each.Err()
}

// isForVMs reports whether the host keeps no port of a block.
func (s *shares) isForVMs(first uint16) bool {
	return slices.ContainsFunc(s.nat.Ranges, func(r nat.Ports) bool { return r.Has(first) && r.Has(first+layout.BlockSize-1) })
}

// deal gives each tenant as many blocks as any other, and moves as few as it can.
func (s *shares) deal(rooms map[id.VM]room) error {
	records := map[id.Tenant]uint64{}
	for _, r := range rooms {
		records[r.Tenant] += uint64(r.Records)
	}
	due := uint32(min(max(dealtBlocks/max(len(records), 1), 1), len(layout.PortShare{}.Blocks)))
	for tenant, held := range s.byTenant {
		// The last agent may have dealt blocks that the host now keeps.
		usable := slices.DeleteFunc(held.Blocks[:held.Count], func(first uint16) bool { return !s.isForVMs(first) })
		keep := min(uint32(len(usable)), due)
		if records[tenant] == 0 {
			keep = 0
		}
		given := slices.Clone(usable[keep:])
		clear(held.Blocks[keep:])
		held.Count, held.Allowance = keep, restsPerRecord*records[tenant]
		if err := s.put(tenant, held); err != nil {
			return err
		}
		s.free = append(s.free, given...)
	}
	rests := new(layout.PortRests)
	if err := s.nat.Private.Lookup(uint32(0), unsafe.Pointer(rests)); err != nil {
		return err
	}
	for _, tenant := range slices.Sorted(maps.Keys(records)) {
		held, now := s.byTenant[tenant], s.ticks()
		if held.Count == due {
			continue
		}
		isUsable := func(first uint16) bool {
			return !slices.ContainsFunc(rests[first%nat.PrivateCount:][:layout.BlockSize], func(r layout.PortRest) bool {
				return r.Tenant != 0 && r.Tenant != tenant && !hasRested(r.Seen, now)
			})
		}
		free := slices.Clone(s.free)
		for held.Allowance = restsPerRecord * records[tenant]; held.Count < due && len(free) > 0; held.Count++ {
			i := max(slices.IndexFunc(free, isUsable), 0)
			held.Blocks[held.Count] = free[i]
			free = slices.Delete(free, i, i+1)
		}
		if err := s.put(tenant, held); err != nil {
			return err
		}
		s.free = free
	}
	return s.closeAccounts()
}

// put removes a share that has no allowance.
func (s *shares) put(tenant id.Tenant, to layout.PortShare) error {
	k := unsafe.Pointer(&layout.TenantRef{Bits: layout.TenantRefBits, Tenant: tenant})
	if s.byTenant[tenant] == to {
		return nil
	}
	if to.Allowance == 0 {
		err := s.nat.Shares.Delete(k)
		if err == nil {
			delete(s.byTenant, tenant)
		}
		return err
	}
	// A trie of Linux 6.1 overwrites a key that it is told to leave alone.
	var charged uint64
	err := s.nat.Charges.Lookup(k, &charged)
	if errors.Is(err, ebpf.ErrKeyNotExist) {
		err = s.nat.Charges.Put(k, charged)
	}
	if err == nil {
		err = s.nat.Shares.Put(k, unsafe.Pointer(&to))
	}
	if err != nil {
		return fmt.Errorf("giving tenant %d its share of the host's ports: %w", tenant, err)
	}
	s.byTenant[tenant] = to
	return nil
}

// closeAccounts forgets the tenants that have left, once nothing of theirs rests.
func (s *shares) closeAccounts() (err error) {
	var k layout.TenantRef
	var charged uint64
	closed, each := map[layout.TenantRef]bool{}, s.nat.Charges.Iterate()
	for each.Next(unsafe.Pointer(&k), &charged) {
		if _, present := s.byTenant[k.Tenant]; !present && charged == 0 {
			closed[k] = true
		}
	}
	for k := range closed {
		err = errors.Join(err, s.nat.Charges.Delete(unsafe.Pointer(&k)))
	}
	return errors.Join(err, each.Err())
}
