package workload

import "slices"

// reach indexes the VMs that probes can use, in a world with stub hosts.
type reach struct {
	stub     []bool // by host
	all      []VMIx
	byTenant [][]VMIx
	byGroup  [][]VMIx
	// beyond says, of each address that a VM in reach has left, whether it has since gone to a VM on a stub.
	beyond map[uint32]bool
}

// SetStubs keeps probes away from some hosts, which carry no packets. It must come before the first change.
func (w *World) SetStubs(stub []bool) {
	w.reach = &reach{stub: stub, byTenant: make([][]VMIx, len(w.Tenants)), byGroup: make([][]VMIx, len(w.Groups)), beyond: map[uint32]bool{}}
	for i := range w.VMs {
		v, vm := VMIx(i), &w.VMs[i]
		w.reach.list(v, vm)
		for _, g := range vm.Groups() {
			w.reach.join(v, vm, g)
		}
	}
}

// indexes is false of every VM in a world with no stubs, whose own lists serve.
func (r *reach) indexes(vm *VM) bool { return r != nil && vm.Host != None && !r.stub[vm.Host] }

func (r *reach) list(v VMIx, vm *VM) {
	if r == nil {
		return
	}
	if _, left := r.beyond[vm.Addr]; left {
		r.beyond[vm.Addr] = !r.indexes(vm)
	}
	if r.indexes(vm) {
		r.all, r.byTenant[vm.Tenant] = append(r.all, v), append(r.byTenant[vm.Tenant], v)
	}
}

func (r *reach) unlist(v VMIx, vm *VM) {
	if r.indexes(vm) {
		r.all, r.byTenant[vm.Tenant] = without(r.all, v), without(r.byTenant[vm.Tenant], v)
		r.beyond[vm.Addr] = false
	}
}

func (r *reach) join(v VMIx, vm *VM, g GroupIx) {
	if r.indexes(vm) {
		r.byGroup[g] = append(r.byGroup[g], v)
	}
}

func (r *reach) leave(v VMIx, vm *VM, g GroupIx) {
	if r.indexes(vm) {
		r.byGroup[g] = without(r.byGroup[g], v)
	}
}

func without(list []VMIx, v VMIx) []VMIx {
	last := len(list) - 1
	list[slices.Index(list, v)] = list[last]
	return list[:last]
}

func (w *World) inReach(v VMIx) bool { return w.reach == nil || w.reach.indexes(&w.VMs[v]) }

// seesBothEnds tells whether filters would judge a probe at its sender and at the present owner of its address.
func (w *World) seesBothEnds(p Probe) bool {
	return w.reach == nil || w.inReach(p.From) && w.inReach(p.To) && !w.reach.beyond[w.VMs[p.To].Addr]
}

// VMsInReach returns those of a tenant's VMs that a filter judges.
func (w *World) VMsInReach(t TenantIx) []VMIx {
	if w.reach == nil {
		return w.Tenants[t].VMs
	}
	return w.reach.byTenant[t]
}

func (w *World) membersInReach(g GroupIx) []VMIx {
	if w.reach == nil {
		return w.Groups[g].members
	}
	return w.reach.byGroup[g]
}
