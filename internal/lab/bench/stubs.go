package bench

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// chooseKinds leaves real the kernel hosts, and as many of the first racks as hold RealHosts. As many as hold LiveHosts run.
func (r *run) chooseKinds() {
	f := &r.spec.Fleet
	racksFor := func(hosts int) int { return (cmp.Or(hosts, f.Hosts)*f.Racks + f.Hosts - 1) / f.Hosts }
	r.kinds = make([]fleet.HostKind, f.Hosts)
	unprobed := make([]bool, f.Hosts)
	r.live = f.Hosts
	for h := r.KernelHosts; h < f.Hosts; h++ {
		switch rack := r.spec.Rack(workload.HostIx(h)); {
		case rack >= racksFor(r.LiveHosts):
			r.kinds[h], unprobed[h] = fleet.Idle, true
			r.live--
		case rack >= racksFor(r.RealHosts):
			r.kinds[h], unprobed[h] = fleet.Stub, true
			r.stubs++
		}
	}
	if r.loadsCold() {
		r.world.SetStubs(unprobed)
	}
}

// liveHosts are those that run, in order.
func (r *run) liveHosts() (hosts []workload.HostIx) {
	for h, kind := range r.kinds {
		if kind != fleet.Idle {
			hosts = append(hosts, workload.HostIx(h))
		}
	}
	return hosts
}

// drawOrder shuffles the first n hosts, each of which also stands for its rack. A quarter of the real ones then
// move to the front, so that probes watch even a small fault. The idle ones are left out.
func (r *run) drawOrder(rng *rand.Rand, n int) []workload.HostIx {
	order, filtering := make([]workload.HostIx, n), 0
	for h := range order {
		order[h] = workload.HostIx(h)
		if r.kinds[h] == fleet.Real {
			filtering++
		}
	}
	var front, rest []workload.HostIx
	for _, h := range shuffled(rng, order) {
		if r.kinds[h] == fleet.Real && 4*len(front) < filtering {
			front = append(front, h)
		} else if r.kinds[h] != fleet.Idle {
			rest = append(rest, h)
		}
	}
	return slices.Concat(front, rest)
}
