package bench

import (
	"net"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

func dealtRun(f workload.Fleet, o Options, workers int) *run {
	r := &run{Options: o, spec: &workload.Spec{Fleet: f}, world: &workload.World{}, parts: parts{workers: make([]*fleet.Remote, workers)}}
	r.chooseKinds()
	r.dealHosts()
	return r
}

func TestEveryWorkerGetsAsManyHostsOfEachKind(t *testing.T) {
	for name, r := range map[string]*run{
		"six racks on five workers": dealtRun(workload.Fleet{Hosts: 180, Racks: 6}, Options{}, 5),
		"fewer racks than workers":  dealtRun(workload.Fleet{Hosts: 300, Racks: 10}, Options{}, 16),
		"a region":                  dealtRun(workload.Fleet{Hosts: 12000, Racks: 300, Zones: 3}, Options{RealHosts: 500, LiveHosts: 3000}, 14),
	} {
		counts := map[fleet.HostKind][]int{}
		for h, kind := range r.kinds {
			if counts[kind] == nil {
				counts[kind] = make([]int, len(r.workers))
			}
			counts[kind][r.dealt[h]]++
		}
		for kind, n := range counts {
			if slices.Max(n)-slices.Min(n) > 1 {
				t.Errorf("%s: the workers have %v hosts of kind %d", name, n, kind)
			}
		}
	}
}

func TestSeparateMachinesStandInZones(t *testing.T) {
	r := dealtRun(workload.Fleet{Hosts: 1200, Racks: 32, Zones: 3}, Options{RealHosts: 100, Listener: new(net.TCPListener)}, 6)
	for h, w := range r.dealt {
		if zone := r.spec.HostZone(workload.HostIx(h)); w%3 != zone {
			t.Fatalf("host %d of zone %d is on worker %d", h, zone, w)
		}
	}
}
