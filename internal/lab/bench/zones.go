package bench

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// zoneName is empty in a workload that has no zones.
func (r *run) zoneName(zone int) string {
	if r.spec.Fleet.Zones == 0 {
		return ""
	}
	return fmt.Sprint("zone-", zone+1)
}

// zones is the map by which parts delay what passes between zones. It is nil if they are no distance apart.
func (r *run) zones() *fault.Zones {
	if r.spec.Fleet.ZoneRTTMs == 0 {
		return nil
	}
	z := &fault.Zones{
		RTT:    workload.Seconds(r.spec.Fleet.ZoneRTTMs / 1000),
		OfHost: map[record.Host]fault.Zone{}, OfSocket: map[netip.AddrPort]fault.Zone{}, OfController: map[int]fault.Zone{},
	}
	for _, h := range r.liveHosts() {
		host := r.hosts[h]
		zone := fault.Zone(1 + r.spec.HostZone(h))
		z.OfHost[hostNumber(h)], z.OfSocket[host.Tunnel], z.OfSocket[host.Witness] = zone, zone, zone
	}
	for i := range r.keepers {
		z.OfController[i] = fault.Zone(1 + r.spec.ControllerZone(i))
	}
	return z
}

// drawZones returns all that stands in the zones of a fault.
func (r *run) drawZones(rng *rand.Rand, f *injected, leader int) (hosts []workload.HostIx, controllers []int) {
	leaders := r.spec.ControllerZone(leader)
	zones := slices.DeleteFunc(rng.Perm(r.spec.Fleet.Zones), func(z int) bool { return z == leaders })
	zones = firstOf(len(zones), zones, func(z int) bool {
		return slices.ContainsFunc(r.faults, func(other injected) bool {
			return other.active && slices.ContainsFunc(other.hosts, func(h workload.HostIx) bool { return r.spec.HostZone(h) == z })
		})
	})
	if f.Target == workload.Zones {
		zones = slices.Insert(zones, 0, leaders)
	}
	zones = zones[:f.Count]
	for _, h := range r.liveHosts() {
		if slices.Contains(zones, r.spec.HostZone(h)) {
			hosts = append(hosts, h)
		}
	}
	for i := range r.keepers {
		if slices.Contains(zones, r.spec.ControllerZone(i)) {
			controllers = append(controllers, i)
		}
	}
	return hosts, controllers
}
