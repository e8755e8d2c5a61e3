package bench

import (
	"math/rand/v2"
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// chooseStubs leaves real the kernel hosts, and as many of the first racks as hold RealHosts.
func (r *run) chooseStubs() {
	fleet := &r.spec.Fleet
	r.stub = make([]bool, fleet.Hosts)
	if r.RealHosts == 0 {
		return
	}
	realRacks := (r.RealHosts*fleet.Racks + fleet.Hosts - 1) / fleet.Hosts
	for h := r.KernelHosts; h < fleet.Hosts; h++ {
		if r.spec.Rack(workload.HostIx(h)) >= realRacks {
			r.stub[h] = true
			r.stubs++
		}
	}
	if r.stubs > 0 {
		r.world.SetStubs(r.stub)
	}
}

// drawOrder shuffles the first n hosts, each of which also stands for its rack. A quarter of the real ones then
// move to the front, so that probes watch even a small fault.
func (r *run) drawOrder(rng *rand.Rand, n int) []workload.HostIx {
	order, filtering := make([]workload.HostIx, n), 0
	for h := range order {
		order[h] = workload.HostIx(h)
		if !r.stub[h] {
			filtering++
		}
	}
	var front, rest []workload.HostIx
	for _, h := range shuffled(rng, order) {
		if !r.stub[h] && 4*len(front) < filtering {
			front = append(front, h)
		} else {
			rest = append(rest, h)
		}
	}
	return slices.Concat(front, rest)
}
