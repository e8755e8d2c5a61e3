package status

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// namedInMetrics is the most slow hosts that have series of their own.
const namedInMetrics = 100

func slowHostProblems(st *store.View) (problems []string) {
	slow := st.SlowHosts()
	for _, found := range slow[:min(len(slow), view.NamedInProblem)] {
		h, _ := st.Host(found.Host)
		problems = append(problems, fmt.Sprintf("host %s is slow, and has got no new VM since %s UTC: changes of the tenants on it (%d) wait about %v (check its load and network, or drain it)",
			h.Name, st.Calendar().Date(h.Slow.Since).Time().Format(time.DateTime), view.Slowness(st, h).Tenants, found.Delay))
	}
	if len(slow) > view.NamedInProblem {
		problems = append(problems, fmt.Sprintf("further slow hosts, which `palisade host list` marks: %d", len(slow)-view.NamedInProblem))
	}
	return problems
}

func slowHostGauges(st *store.View, gauge view.GaugeFunc) {
	slow := st.SlowHosts()
	for _, found := range slow[:min(len(slow), namedInMetrics)] {
		h, _ := st.Host(found.Host)
		labels := prometheus.Labels{"host": h.Name, "zone": h.Zone}
		gauge("slow_host_delay_seconds", "About how long a slow host makes its tenants' changes wait.", found.Delay.Seconds(), labels)
		gauge("slow_host_tenants", "Tenants that have a VM on a slow host.", float64(view.Slowness(st, h).Tenants), labels)
	}
}
