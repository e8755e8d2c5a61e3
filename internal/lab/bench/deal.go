package bench

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// dealHosts gives each host a worker. A round takes as long as its slowest worker, so each gets as many of each kind.
func (r *run) dealHosts() {
	r.dealt = make([]int, len(r.kinds))
	packed := make([]int, 0, len(r.workers))
	for w := r.kernel; w < len(r.workers)-min(r.layout.witnesses, 1); w++ {
		packed = append(packed, w)
	}
	// Separate machines stand in zones, where their number allows. On one machine every worker has a part of each zone.
	zones := 1
	if r.Listener != nil && r.spec.Fleet.Zones > 0 && len(packed)%r.spec.Fleet.Zones == 0 {
		zones = r.spec.Fleet.Zones
	}
	for zone := range zones {
		workers := slices.DeleteFunc(slices.Clone(packed), func(w int) bool { return w%zones != zone })
		for _, kind := range []fleet.HostKind{fleet.Real, fleet.Stub, fleet.Idle} {
			r.dealRacks(r.racksOf(func(h workload.HostIx) bool {
				return int(h) >= r.kernel && r.kinds[h] == kind && r.spec.HostZone(h)%zones == zone
			}), workers)
			slices.Reverse(workers) // so that the odd hosts of each kind go to different ones
		}
	}
	for h := range r.kernel {
		r.dealt[h] = h
	}
	for h := range r.layout.witnesses {
		r.dealt[h] = len(r.workers) - 1
	}
}

// racksOf lists some hosts by rack, one zone after another.
func (r *run) racksOf(wanted func(workload.HostIx) bool) [][]workload.HostIx {
	racks := make([][]workload.HostIx, r.spec.Fleet.Racks)
	for h := range workload.HostIx(len(r.kinds)) {
		if wanted(h) {
			racks[r.spec.Rack(h)] = append(racks[r.spec.Rack(h)], h)
		}
	}
	racks = slices.DeleteFunc(racks, func(rack []workload.HostIx) bool { return len(rack) == 0 })
	slices.SortStableFunc(racks, func(a, b []workload.HostIx) int { return cmp.Compare(r.spec.HostZone(a[0]), r.spec.HostZone(b[0])) })
	return racks
}

// dealRacks keeps a rack on one worker, since its hosts are nearest to each other. It splits those that are too few to go round.
func (r *run) dealRacks(racks [][]workload.HostIx, workers []int) {
	if len(racks) == 0 {
		return
	}
	whole := len(racks) - len(racks)%len(workers)
	for i, rack := range racks[:whole] {
		for _, h := range rack {
			r.dealt[h] = workers[i%len(workers)]
		}
	}
	rest := slices.Concat(racks[whole:]...)
	for i, h := range rest {
		r.dealt[h] = workers[i*len(workers)/len(rest)]
	}
}

func (r *run) workerOf(h workload.HostIx) int { return r.dealt[h] }
