package api

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// namedInMetrics is the most slow hosts that have series of their own.
const namedInMetrics = 100

func describeSlowness(st *state.State, h state.Host) *client.Slowness {
	joined := st.Ledger().Host(h.ID)
	if h.Slow.Delay == 0 || joined == nil {
		return nil
	}
	return &client.Slowness{Since: st.Calendar().Date(h.Slow.Since).Time(), DelayMS: h.Slow.Delay.Milliseconds(), Tenants: len(joined.Tenants())}
}

func slowHostProblems(st *state.State) (problems []string) {
	slow := st.SlowHosts()
	for _, found := range slow[:min(len(slow), namedInProblem)] {
		h, _ := st.Host(found.Host)
		problems = append(problems, fmt.Sprintf("host %s is slow, and has got no new VM since %s UTC: changes of the tenants on it (%d) wait about %v (check its load and network, or drain it)",
			h.Name, st.Calendar().Date(h.Slow.Since).Time().Format(time.DateTime), describeSlowness(st, h).Tenants, found.Delay))
	}
	if len(slow) > namedInProblem {
		problems = append(problems, fmt.Sprintf("further slow hosts, which `palisade host list` marks: %d", len(slow)-namedInProblem))
	}
	return problems
}

func slowHostGauges(st *state.State, gauge gaugeFunc) {
	slow := st.SlowHosts()
	for _, found := range slow[:min(len(slow), namedInMetrics)] {
		h, _ := st.Host(found.Host)
		labels := prometheus.Labels{"host": h.Name, "zone": h.Zone}
		gauge("slow_host_delay_seconds", "About how long a slow host makes its tenants' changes wait.", found.Delay.Seconds(), labels)
		gauge("slow_host_tenants", "Tenants that have a VM on a slow host.", float64(describeSlowness(st, h).Tenants), labels)
	}
}
