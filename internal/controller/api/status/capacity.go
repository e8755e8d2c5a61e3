package status

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

func capacityGauges(st *store.View, now model.Time, gauge view.GaugeFunc) {
	const mib = 1 << 20
	const states = " VMs have taken what is used, a new VM can have what is free, and the rest is on hosts that take no new VM."
	for zone, c := range st.Capacities() {
		for state, load := range map[string]store.Load{"used": c.Used, "free": c.Free, "unavailable": c.Unavailable} {
			labels := prometheus.Labels{"zone": zone, "state": state}
			gauge("zone_cpus", "The CPUs that each zone's hosts offer."+states, float64(load.CPUs), labels)
			gauge("zone_memory_bytes", "The memory that each zone's hosts offer."+states, float64(load.MemoryMiB)*mib, labels)
			gauge("zone_disk_bytes", "The room that each zone's stores offer."+states, float64(load.DiskMiB)*mib, labels)
		}
	}
	var used, free, resting int
	for _, p := range st.Pools() {
		if p.Floating {
			rests := st.Resting(p, now)
			used, free, resting = used+p.Size()-p.Free(), free+p.Free()-rests, resting+rests
		}
	}
	for state, n := range map[string]int{"used": used, "free": free, "resting": resting} {
		gauge("floating_addresses", "Floating addresses, which serve every zone. A resting one cannot yet go to another tenant.", float64(n), prometheus.Labels{"state": state})
	}
}
