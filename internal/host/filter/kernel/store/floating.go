package store

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// float notes the floating address of a VM that has just been put on this host, or put again.
func (t *tenant) float(v id.Version, vm *policy.VM) error {
	if k := layout.FloatingKey | layout.Key(vm.Addr); t.fact(k)[0] != uint64(vm.Floating) {
		return t.setFact(k, uint64(vm.Floating), uint64(v))
	}
	return nil
}

// leadTo lets the program find a VM of this host by its floating address, if it has one.
func (t *Tables) leadTo(owner id.Tenant, own policy.Addr) error {
	a := policy.Addr(t.tenants[owner].fact(layout.FloatingKey | layout.Key(own))[0])
	if a == 0 {
		return nil
	}
	t.floating[a] = struct{}{}
	return t.fleet.setFact(layout.LocalKey|layout.Key(a), uint64(owner), uint64(own))
}

// FloatingHere lists the addresses of this host's VMs at the head, and those of them that the program translates. It forgets those that have left.
func (t *Tables) FloatingHere() (all, inForce []policy.Addr) {
	for a := range t.floating {
		way := t.fleet.fact(layout.LocalKey | layout.Key(a))
		tenant, own := t.tenants[id.Tenant(way[0])], policy.Addr(way[1])
		if tenant == nil {
			delete(t.floating, a)
			continue
		}
		b, _ := tenant.binding(own)
		switch f := tenant.fact(layout.FloatingKey | layout.Key(own)); {
		case !b.On(tenant.host) || policy.Addr(f[0]) != a:
			delete(t.floating, a)
		case max(b.Since, id.Version(f[1])) <= tenant.floor:
			inForce = append(inForce, a)
		}
	}
	slices.Sort(inForce)
	return slices.Sorted(maps.Keys(t.floating)), inForce
}

// Attachment returns the VM that has one of the addresses that FloatingHere lists.
func (t *Tables) Attachment(floating policy.Addr) (policy.Attachment, layout.Binding) {
	way := t.fleet.fact(layout.LocalKey | layout.Key(floating))
	a := policy.Attachment{Tenant: id.Tenant(way[0]), Own: policy.Addr(way[1]), Floating: floating}
	b, _ := t.tenants[a.Tenant].binding(a.Own)
	return a, b
}

// Moving returns those of the addresses that FloatingHere lists whose VMs have two hosts.
func (t *Tables) Moving(addrs []policy.Addr) map[policy.Addr]bool {
	moving := map[policy.Addr]bool{}
	for _, floating := range addrs {
		if _, b := t.Attachment(floating); b.Second != 0 {
			moving[floating] = true
		}
	}
	return moving
}
