package bench

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// BenchmarkDriver sends Kestrel's changes to a server that confirms each at once.
// The times are then all the driver's, the Go client's and that server's own.
func BenchmarkDriver(b *testing.B) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(w, `{"version": 1, "stage": "enforced"}`)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	defer debug.SetGCPercent(debug.SetGCPercent(ClientsGCPercent))
	for _, rate := range []float64{2000, 30_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			for b.Loop() {
				r := idleRun(b, server, rate)
				var flying sync.WaitGroup
				r.start, r.valve.spec = fleet.Now(), r.spec
				r.sendChanges(b.Context(), b.Context(), &flying)
				flying.Wait()
				load := r.loadOf(r.log.outcomes.TakeAll(), func(o *outcome) bool { return o.due > r.start+second })
				b.ReportMetric(float64(load.EnforcedMs.All.P50), "p50-ms")
				b.ReportMetric(float64(load.EnforcedMs.All.P99), "p99-ms")
				b.ReportMetric(float64(load.Changes.SendLagP99Ms), "lag-p99-ms")
			}
		})
	}
}

func idleRun(b *testing.B, server *httptest.Server, rate float64) *run {
	spec, err := workload.Load("../../../workloads/kestrel-peak.json")
	if err != nil {
		b.Fatal(err)
	}
	spec.Phases[0].Seconds, spec.Phases[0].ChangesPerS, spec.Phases[0].VMChurnPerMin = 6, rate, 0
	w := workload.NewWorld(spec)
	r := &run{spec: spec, world: w, changes: workload.NewGenerator(w), prober: workload.NewProber(w)}
	r.names = names{groups: make([]client.GroupID, len(w.Groups)), vms: make([]client.VMID, len(w.VMs))}
	b.Cleanup(server.CloseClientConnections)
	r.clients, err = newTenantClients(client.Config{Endpoints: []string{server.URL}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig, Dial: new(net.Dialer).DialContext})
	if err != nil {
		b.Fatal(err)
	}
	for t := range workload.TenantIx(len(w.Tenants)) {
		r.names.tenants = append(r.names.tenants, r.clientOf(t).Tenant("tenant"))
	}
	return r
}
