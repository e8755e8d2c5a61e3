package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Indexes into a World. They are never reused.
type (
	TenantIx int32
	GroupIx  int32
	VMIx     int32
	HostIx   int32
)

// None stands for no index.
const None = -1

// Stream names one of a seed's independent random streams, so that timing,
// which decides how many draws one part makes, does not shift another's.
type Stream uint64

// The streams of a seed.
const (
	worldStream Stream = iota
	arrivalStream
	changeStream
	probeStream
	FaultStream
	readStream
)

// Rand returns the start of one of the seed's streams.
func (s *Spec) Rand(stream Stream) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(s.Seed), uint64(stream)))
}

// World is the tenants and their policy as the load has asked for them. It is
// not safe for concurrent use, nor are a Generator and a Prober that share it.
type World struct {
	Spec    *Spec
	Tenants []Tenant
	Groups  []Group
	VMs     []VM

	large  []GroupIx
	bySize weighted // draws a tenant in proportion to its first size
	reach  *reach   // nil if no host is a stub
}

// Tenant is one tenant of a World.
type Tenant struct {
	Size   int       // VMs at the first load
	VMs    []VMIx    // those that exist now
	Groups []GroupIx // ordinary groups
	Large  GroupIx   // or None
	blocks []heldBlock
}

// Group is one security group of a World.
type Group struct {
	Tenant     TenantIx
	restricted bool
	rules      []heldRule
	members    []VMIx
}

// Rules lists the group's rules.
func (g *Group) Rules() []Rule {
	rules := make([]Rule, len(g.rules))
	for i, r := range g.rules {
		rules[i] = r.Rule
	}
	return rules
}

// VM is one VM of a World. It holds no pointers, to keep collections short.
type VM struct {
	Tenant TenantIx
	Host   HostIx // None until a VM that the cluster places exists
	Addr   uint32 // 0 until the VM exists

	slot   int32 // index in its tenant's VMs, or None
	busy   bool  // a change in flight touches it
	count  uint8
	groups [maxGroups]GroupIx
	slots  [maxGroups]int32 // index in each group's members
}

// Groups lists the groups that the VM is in, until the World next changes.
func (v *VM) Groups() []GroupIx { return v.groups[:v.count] }

func (v *VM) in(g GroupIx) bool { return slices.Contains(v.Groups(), g) }

// NewWorld draws the first load of a workload.
func NewWorld(spec *Spec) *World {
	w := &World{Spec: spec}
	rng := spec.Rand(worldStream)
	sizes := tenantSizes(spec.Tenants)
	w.bySize = newWeighted(len(sizes), func(i int) float64 { return float64(sizes[i]) })
	placement := rng.Perm(spec.Tenants.VMs)
	for i, size := range sizes {
		t := TenantIx(i)
		w.Tenants = append(w.Tenants, Tenant{Size: size, Large: None})
		tenant := &w.Tenants[t]
		for range max(2, size/spec.Groups.VMsPerGroup) {
			tenant.Groups = append(tenant.Groups, w.newGroup(rng, t))
		}
		if i < len(spec.Groups.Large) {
			tenant.Large = w.newGroup(rng, t)
			w.large = append(w.large, tenant.Large)
		}
		for range size {
			v := w.newVM(t)
			w.VMs[v].Host = HostIx(placement[v] % spec.Fleet.Hosts)
			w.list(v)
			for _, g := range w.drawGroups(rng, tenant) {
				w.join(v, g)
			}
		}
		if tenant.Large != None {
			for _, n := range rng.Perm(size)[:spec.Groups.Large[i]] {
				w.join(tenant.VMs[n], tenant.Large)
			}
		}
	}
	for g := range w.Groups {
		w.drawFirstRules(rng, GroupIx(g))
	}
	return w
}

// Rack says which rack a host stands in.
func (s *Spec) Rack(h HostIx) int { return int(h) % s.Fleet.Racks }

// HostZone says which zone a host stands in.
func (s *Spec) HostZone(h HostIx) int { return s.Rack(h) % max(1, s.Fleet.Zones) }

// ControllerZone says which zone the controller with an index stands in.
func (s *Spec) ControllerZone(i int) int { return i % max(1, s.Fleet.Zones) }

// tenantSizes gives the largest tenants their sizes, and shares the other VMs
// by rank: the greatest c for which the sizes c/rank^zipf, held between 1 and
// size_max, do not exceed the total.
func tenantSizes(t Tenants) []int {
	tenants, vms := t.others()
	sizes, decay := make([]int, tenants), make([]float64, tenants)
	for i := range decay {
		decay[i] = math.Pow(float64(i+1), -t.SizeZipf)
	}
	fill := func(logC float64) (sum int) {
		c := math.Exp(logC)
		for i := range sizes {
			sizes[i] = int(min(max(c*decay[i], 1), float64(t.SizeMax)))
			sum += sizes[i]
		}
		return sum
	}
	lo, hi := 0.0, 300.0
	for range 60 {
		if mid := (lo + hi) / 2; fill(mid) <= vms {
			lo = mid
		} else {
			hi = mid
		}
	}
	for i, left := 0, vms-fill(lo); left > 0; i = (i + 1) % tenants {
		if sizes[i] < t.SizeMax {
			sizes[i]++
			left--
		}
	}
	return slices.Concat(t.Largest, sizes)
}

func (w *World) newGroup(rng *rand.Rand, t TenantIx) GroupIx {
	w.Groups = append(w.Groups, Group{Tenant: t, restricted: rng.Float64() < w.Spec.Groups.RestrictedEgressShare})
	return GroupIx(len(w.Groups) - 1)
}

func (w *World) newVM(t TenantIx) VMIx {
	w.VMs = append(w.VMs, VM{Tenant: t, Host: None, slot: None})
	return VMIx(len(w.VMs) - 1)
}

// drawGroups draws a new VM's ordinary groups, leaving room for a large one.
func (w *World) drawGroups(rng *rand.Rand, t *Tenant) []GroupIx {
	room := maxGroups
	if t.Large != None {
		room--
	}
	var groups []GroupIx
	for n := min(between(rng, w.Spec.Groups.PerVM), len(t.Groups), room); len(groups) < n; {
		if g := pick(rng, t.Groups); !slices.Contains(groups, g) {
			groups = append(groups, g)
		}
	}
	return groups
}

// list makes a VM one of its tenant's.
func (w *World) list(v VMIx) {
	t := &w.Tenants[w.VMs[v].Tenant]
	w.VMs[v].slot = int32(len(t.VMs))
	t.VMs = append(t.VMs, v)
	w.reach.list(v, &w.VMs[v])
}

// unlist takes a VM out of its tenant and its groups. It keeps its address,
// for probes aimed at what it left behind.
func (w *World) unlist(v VMIx) {
	vm := &w.VMs[v]
	for vm.count > 0 {
		w.leave(v, vm.groups[0])
	}
	t := &w.Tenants[vm.Tenant]
	last := t.VMs[len(t.VMs)-1]
	t.VMs[vm.slot], w.VMs[last].slot = last, vm.slot
	t.VMs, vm.slot = t.VMs[:len(t.VMs)-1], None
	w.reach.unlist(v, vm)
}

func (w *World) join(v VMIx, g GroupIx) {
	vm, group := &w.VMs[v], &w.Groups[g]
	vm.groups[vm.count], vm.slots[vm.count] = g, int32(len(group.members))
	vm.count++
	group.members = append(group.members, v)
	w.reach.join(v, vm, g)
}

func (w *World) leave(v VMIx, g GroupIx) {
	vm, group := &w.VMs[v], &w.Groups[g]
	i := slices.Index(vm.Groups(), g)
	last := group.members[len(group.members)-1]
	group.members[vm.slots[i]] = last
	w.VMs[last].slots[slices.Index(w.VMs[last].Groups(), g)] = vm.slots[i]
	group.members = group.members[:len(group.members)-1]
	w.reach.leave(v, vm, g)
	vm.count--
	vm.groups[i], vm.slots[i] = vm.groups[vm.count], vm.slots[vm.count]
}
